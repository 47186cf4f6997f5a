package mirror

import (
	"net/http"
	"strconv"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/problem"
)

var errNoView = problem.New(problem.Unavailable, "this server has not heard from the log yet")

// Handler serves /v1/view for phones, and /log/ as C2SP tiles for monitors.
func (m *Mirror) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/view", m.serveView)
	mux.HandleFunc("GET /log/checkpoint", m.serveCheckpoint)
	mux.HandleFunc("GET /log/tile/{rest...}", m.serveTile)
	return mux
}

// View returns the encoded view for a phone with that tree size and root version.
// A phone that is ahead gets the newest there is, which it refuses as
// view.Behind before it tries another relay. Callers must not change the bytes.
// It may wait for viewPatience, if the phone has been away so long that its proof needs a tile that is not in memory.
func (m *Mirror) View(size uint64, rootVersion uint32) ([]byte, error) {
	return m.view(size, rootVersion, func(e edge) reader { return m.onDemand(e, &m.forPhones, viewPatience) })
}

// HeldView is View from memory alone. It never waits.
func (m *Mirror) HeldView(size uint64, rootVersion uint32) ([]byte, error) {
	return m.view(size, rootVersion, func(e edge) reader {
		return m.from(e, func(tlog.Tile) ([]byte, error) { return nil, errNoTile })
	})
}

func (m *Mirror) view(size uint64, rootVersion uint32, hashes func(edge) reader) ([]byte, error) {
	s := m.state.Load()
	if s.snapshot == nil {
		return nil, errNoView
	}
	slot := &s.replies[size%uint64(len(s.replies))]
	if r := slot.Load(); r != nil && r.size == size && r.rootVersion == rootVersion {
		return r.body, nil
	}
	v, err := prover.Since(s.brief, size, rootVersion, s.snapshot.Root().Version, hashes(s.edge))
	if err != nil {
		return nil, err
	}
	body := prover.Marshal(v)
	slot.Store(&reply{size, rootVersion, body})
	return body, nil
}

func (m *Mirror) serveView(w http.ResponseWriter, r *http.Request) {
	if err := m.writeView(w, r, m.View); err != nil {
		respond.Problem(w, err)
	}
}

// ServeHeldView answers a request for /v1/view if HeldView can, and reports whether it did.
func (m *Mirror) ServeHeldView(w http.ResponseWriter, r *http.Request) bool {
	return m.writeView(w, r, m.HeldView) == nil
}

func (m *Mirror) writeView(w http.ResponseWriter, r *http.Request, get func(uint64, uint32) ([]byte, error)) error {
	query := r.URL.Query()
	size, sizeErr := strconv.ParseUint(query.Get("size"), 10, 64)
	root, rootErr := strconv.ParseUint(query.Get("root"), 10, 32)
	if sizeErr != nil || rootErr != nil {
		return problem.New(problem.Malformed, "want /v1/view?size=TREE_SIZE&root=TRUST_ROOT_VERSION")
	}
	age := m.Age() // before the view, so that it is never younger than the truth
	body, err := get(size, uint32(root))
	if err != nil {
		return err
	}
	// A CDN may keep a view for a second, which is well within the time that a seat drains for. A phone's own cache may not.
	writeCurrent(w, view.ContentType, "max-age=0, s-maxage=1", age, body)
	return nil
}

func (m *Mirror) serveCheckpoint(w http.ResponseWriter, _ *http.Request) {
	age, s := m.Age(), m.Latest()
	if s == nil {
		respond.Problem(w, errNoView)
		return
	}
	m.tellIfLogIsDown(w.Header())
	writeCurrent(w, "text/plain; charset=utf-8", "no-store", age, s.Root().Note(s.Checkpoint()))
}

func writeCurrent(w http.ResponseWriter, contentType, cacheControl string, age time.Duration, body []byte) {
	w.Header().Set("Age", strconv.Itoa(int(age/time.Second)))
	write(w, contentType, cacheControl, body)
}

func write(w http.ResponseWriter, contentType, cacheControl string, body []byte) {
	h := w.Header()
	h.Set("Content-Type", contentType)
	h.Set("Content-Length", strconv.Itoa(len(body)))
	h.Set("Cache-Control", cacheControl)
	_, _ = w.Write(body)
}

func (m *Mirror) serveTile(w http.ResponseWriter, r *http.Request) {
	// A tile that is missing now may exist in a moment. A cache that kept the refusal would
	// make an honest log seem to withhold it.
	w.Header().Set("Cache-Control", "no-store")
	s := m.state.Load()
	t, err := tiles.ParsePath("tile/" + r.PathValue("rest"))
	if err != nil || !tiles.Exists(t, s.edge.Size) {
		respond.Problem(w, problem.New(problem.NotFound, "no such tile"))
		return
	}
	body, err := m.tile(t, m.onDemand(s.edge, &m.forMonitors, fetchTime))
	if err != nil {
		respond.Problem(w, err)
		return
	}
	write(w, "application/octet-stream", "public, max-age=31536000, immutable", body)
}

func (m *Mirror) tile(t tlog.Tile, hashes reader) ([]byte, error) {
	if t.L == tiles.Entries {
		return m.bundle(t, hashes)
	}
	held, err := hashes.tile(t.L, t.N)
	if err != nil {
		return nil, err
	}
	return tileData(held, t.W), nil
}
