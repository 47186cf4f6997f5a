package log

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/renewal"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	longPoll    = time.Second
	staleHeader = "Blindlot-Stale"
	// leadsHeader is set by the leader, so that platforms' mirrors leave it to its other work.
	leadsHeader = "Blindlot-Leads"
	// pendingHeader is set while the replica holds entries beyond its checkpoint.
	pendingHeader = "Blindlot-Pending"
	// unconfirmedHeader is set beside staleHeader if the replica has a leader, and lacks only the witnesses' word.
	unconfirmedHeader = "Blindlot-Unconfirmed"
)

// listen takes HTTP and sessions until ctx ends.
func (r *replica) listen(ctx context.Context, id *mtls.Identity, app App, depot *renewal.Depot) error {
	config, h := PaceHandshakes(id.ServerConfig()), r.handler(ctx, app, depot)
	config.NextProtos = []string{session.Protocol}
	depot.Offer(config)
	sessions := &session.Server{Admit: config.VerifyConnection, Handler: h, Yield: true, Attend: func(caller *session.Caller) session.Listener {
		return countedListener{app.Attend(caller), r.vitals, mtls.PeerOf(*caller.TLS())}
	}}
	l, err := sock.Listen(ctx, r.cfg.Listen)
	if err != nil {
		return err
	}
	return serve.LinksOn(ctx, &yielding{Listener: l}, config, h, func(conn *tls.Conn) {
		if conn.ConnectionState().NegotiatedProtocol == renewal.Protocol {
			go depot.Answer(conn) // LinksOn would close it for an expired certificate, while this function runs
		} else {
			sessions.Accept(ctx, conn)
		}
	})
}

// handler returns the replica's HTTP interface. Its requests end with ctx.
func (r *replica) handler(ctx context.Context, app App, depot *renewal.Depot) http.Handler {
	mux := http.NewServeMux()
	depot.Route(mux)
	mux.Handle("GET /log/checkpoint", fallible(r.serveCheckpoint))
	mux.Handle("GET /log/tile/", fallible(r.serveTile))
	mux.Handle("GET /log/entry/{index}", fallible(r.serveEntry))
	mux.Handle("POST "+messagesPath, mtls.Allow(fallible(r.receive), mtls.Log))
	mux.Handle("GET "+peerTiles+"tile/", mtls.Allow(fallible(r.serveCopy), mtls.Log))
	mux.Handle("GET /v1/status", mtls.Allow(fallible(func(w http.ResponseWriter, _ *http.Request) error {
		w.Header().Set("Content-Type", "application/json")
		return json.NewEncoder(w).Encode(r.status(r.latest.Load()))
	}), mtls.Operator))
	mux.Handle("GET "+standingPath, mtls.Allow(fallible(func(w http.ResponseWriter, req *http.Request) error {
		return r.serveStanding(ctx, w, req)
	}), mtls.Log))
	mux.Handle("GET "+horizonPath, mtls.Allow(fallible(r.serveHorizon), mtls.Log))
	mux.Handle("/v1/control/", r.vitals.countCallers(app))
	return endingWith(ctx, mux)
}

// endingWith returns h with requests that end when ctx does.
func endingWith(ctx context.Context, h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		reqCtx, cancel := context.WithCancel(req.Context())
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		h.ServeHTTP(w, req.WithContext(reqCtx))
	})
}

// fallible is a handler whose error becomes the response.
type fallible func(http.ResponseWriter, *http.Request) error

func (f fallible) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if err := f(w, req); err != nil {
		w.Header().Set("Cache-Control", "no-store") // a tile that is missing now may exist in a moment
		respond.Problem(w, err)
	}
}

func etag(checkpoint []byte) string {
	sum := sha256.Sum256(checkpoint)
	return hex.EncodeToString(sum[:12])
}

func (r *replica) serveCheckpoint(w http.ResponseWriter, req *http.Request) error {
	v := r.view.Load()
	if known := strings.Trim(req.URL.Query().Get("wait"), `"`); known != "" && v.Current {
		ctx, cancel := context.WithTimeout(req.Context(), longPoll)
		defer cancel()
		v, _ = r.await(ctx, func(v *view) bool { return v.cosigned > 0 && etag(v.checkpoint) != known })
	}
	switch {
	case !v.Current:
		return problem.New(problem.Unavailable, "this log replica is catching up")
	case v.cosigned == 0:
		return problem.New(problem.Unavailable, "the log has no cosigned checkpoint yet")
	case v.Leader == 0 || r.sickness() != nil:
		w.Header().Set(staleHeader, "1")
	case !v.confirmed():
		w.Header().Set(staleHeader, "1")
		w.Header().Set(unconfirmedHeader, "1")
	}
	if v.Leader == r.id {
		w.Header().Set(leadsHeader, "1")
	}
	if v.tree.Size() > v.cosigned {
		w.Header().Set(pendingHeader, "1")
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("ETag", `"`+etag(v.checkpoint)+`"`)
	_, _ = w.Write(v.checkpoint)
	return nil
}

func (r *replica) serveTile(w http.ResponseWriter, req *http.Request) error {
	tile, err := tiles.ParsePath(strings.TrimPrefix(req.URL.Path, "/log/"))
	if err != nil {
		return problem.New(problem.NotFound, "%v", err)
	}
	data, err := r.store.Tile(req.Context(), r.tree(), tile)
	if errors.Is(err, merkle.ErrNoTile) {
		return problem.New(problem.NotFound, "%v", err)
	} else if err != nil {
		return problem.New(problem.Unavailable, "this replica cannot read %s", tiles.Path(tile))
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
	_, _ = w.Write(data)
	return nil
}

// serveEntry saves a mirror from fetching a whole bundle for each manifest.
func (r *replica) serveEntry(w http.ResponseWriter, req *http.Request) error {
	tree := r.tree()
	index, err := strconv.ParseUint(req.PathValue("index"), 10, 64)
	if err != nil || index >= uint64(tree.Size()) {
		return problem.New(problem.NotFound, "no such entry")
	}
	data, err := r.store.Entry(req.Context(), tree, index)
	if err != nil {
		return problem.New(problem.Unavailable, "this replica cannot read entry %d", index)
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(data)
	return nil
}

// serveCopy gives a peer a full tile's file, which the peer checks.
func (r *replica) serveCopy(w http.ResponseWriter, req *http.Request) error {
	tile, err := tiles.ParsePath(strings.TrimPrefix(req.URL.Path, peerTiles))
	var data []byte
	if err == nil {
		data, err = r.store.Unchecked(tile)
	}
	if err != nil {
		return problem.New(problem.NotFound, "this replica has no such tile")
	}
	_, _ = w.Write(data)
	return nil
}
