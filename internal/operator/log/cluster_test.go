package log

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	logformat "github.com/transparency-dev/formats/log"
	cosig "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/verify/tiles"
)

const (
	testOrigin = "log.example/test"
	patience   = 60 * time.Second // for things that should take about a second
)

func TestMain(m *testing.M) { simhost.Main(m) }

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// A mockWitness follows c2sp.org/tlog-witness, and can be made to misbehave.
type mockWitness struct {
	Witness
	signer note.Signer

	mu       sync.Mutex
	tree     tlog.Tree
	fault    http.HandlerFunc    // replaces the honest answer
	signed   map[int64]tlog.Hash // every checkpoint that the log showed it
	conflict bool                // two of those differed at one size
	// expectsFork is set by a test in which the log signs one.
	expectsFork bool
}

func newMockWitness(t testing.TB, name string) *mockWitness {
	skey, vkey, err := note.GenerateKey(rand.Reader, name)
	ok(t, err)
	w := &mockWitness{signed: map[int64]tlog.Hash{}}
	w.signer, err = cosig.NewSignerForCosignatureV1(skey)
	ok(t, err)
	w.Key, err = cosig.VKeyToCosignatureV1(vkey)
	ok(t, err)
	server := simhost.NewServer(t, w)
	w.URL = server.URL
	t.Cleanup(func() {
		server.Close()
		if w.conflict && !w.expectsFork {
			t.Errorf("%s was shown a fork", name)
		}
	})
	return w
}

func (w *mockWitness) set(fault http.HandlerFunc) { w.mu.Lock(); w.fault = fault; w.mu.Unlock() }
func (w *mockWitness) size() int64                { w.mu.Lock(); defer w.mu.Unlock(); return w.tree.N }

func (w *mockWitness) ServeHTTP(rw http.ResponseWriter, r *http.Request) {
	if r.URL.Path != "/add-checkpoint" {
		http.NotFound(rw, r)
		return
	}
	body, _ := io.ReadAll(r.Body)
	w.mu.Lock()
	if fault := w.fault; fault != nil {
		w.mu.Unlock()
		fault(rw, r)
		return
	}
	defer w.mu.Unlock()
	parts := strings.Split(string(body), "\n\n")
	lines := strings.Split(parts[0], "\n")
	old, _ := strconv.ParseInt(strings.TrimPrefix(lines[0], "old "), 10, 64)
	var proof tlog.TreeProof
	for _, line := range lines[1:] {
		hash, _ := tlog.ParseHash(line)
		proof = append(proof, hash)
	}
	tree := parseTree([]byte(parts[1] + "\n"))
	if hash, seen := w.signed[tree.N]; seen && hash != tree.Hash {
		w.conflict = true
	}
	w.signed[tree.N] = tree.Hash
	switch {
	case old > tree.N:
		rw.WriteHeader(http.StatusBadRequest)
	case old != w.tree.N:
		rw.WriteHeader(http.StatusConflict)
		fmt.Fprintln(rw, w.tree.N)
	case old > 0 && tlog.CheckTree(proof, tree.N, tree.Hash, old, w.tree.Hash) != nil:
		w.conflict = true
		rw.WriteHeader(http.StatusUnprocessableEntity)
	default:
		w.tree = tree
		signed, _ := note.Sign(&note.Note{Text: parts[1] + "\n"}, w.signer)
		rw.Write(signed[len(parts[1])+2:])
	}
}

func parseTree(checkpoint []byte) tlog.Tree {
	var c logformat.Checkpoint
	if _, err := c.Unmarshal(checkpoint); err != nil {
		return tlog.Tree{}
	}
	return tlog.Tree{N: int64(c.Size), Hash: tlog.Hash(c.Hash)}
}

// A cluster is three or five replicas in this process, with seven witnesses. It is also their App.
// Under simhost.Run its clock and network are simulated. Its disks are always real.
type cluster struct {
	// ahead is how fast the clocks of its real witnesses are.
	ahead atomic.Int64

	http.Handler
	t         testing.TB
	party     *mtlstest.Party
	client    *http.Client
	configs   []Config
	running   []*process
	witnesses []*mockWitness
	logKey    note.Verifier
	acked     [][]byte // the entries that the log must hold
	readers   *Readers // if any

	mu     sync.Mutex
	term   Term
	leader int
}

type process struct {
	env    serve.Env
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

// newCluster creates a log and starts none of it.
func newCluster(t testing.TB) *cluster { return newClusterOf(t, 3) }

func newClusterOf(t testing.TB, replicas int) *cluster {
	c := &cluster{configs: make([]Config, replicas), running: make([]*process, replicas), Handler: http.NotFoundHandler(), t: t, party: mtlstest.New(t)}
	// The test's own requests are not retried, so they must not take a slow replica for a dead one.
	transport := c.party.Identity(mtls.Operator, "operator").Transport(mtls.Peer{Role: mtls.Log})
	transport.HTTP2, transport.TLSHandshakeTimeout, transport.DialContext = nil, 0, simhost.Dialer(t)
	c.client = &http.Client{Transport: transport, Timeout: patience}
	cfg := Config{Origin: testOrigin, Quorum: 5}
	cfg.SigningKeys, c.logKey = newSigningKey(t)
	for i := range 7 {
		c.witnesses = append(c.witnesses, newMockWitness(t, fmt.Sprint("witness.example/", i)))
		cfg.Witnesses = append(cfg.Witnesses, c.witnesses[i].Witness)
	}
	for i := range c.configs {
		cfg.Peers = append(cfg.Peers, serve.Endpoint{Name: fmt.Sprint("log-", i), Addr: mtlstest.FreeAddr(t)})
	}
	for i, p := range cfg.Peers {
		cfg.Config = serve.Config{Name: p.Name, Listen: p.Addr, DataDir: config.Path(t.TempDir()), TLS: c.party.Files(mtls.Log, p.Name)}
		c.configs[i] = cfg
		ok(t, Create(cfg))
	}
	t.Cleanup(func() { c.stop([]int{0, 1, 2, 3, 4}[:replicas]...) })
	return c
}

func startCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.start(0, 1, 2)
	return c
}

func newSigningKey(t testing.TB) ([]config.Path, note.Verifier) {
	skey, vkey, err := note.GenerateKey(rand.Reader, testOrigin)
	ok(t, err)
	path := filepath.Join(t.TempDir(), "log.key")
	ok(t, os.WriteFile(path, []byte(skey+"\r\n"), 0o600))
	verifier, err := note.NewVerifier(vkey)
	ok(t, err)
	return []config.Path{config.Path(path)}, verifier
}

type member struct {
	*cluster
	index int
}

func (member) Rebuilder([]byte) Rebuilder { return new(counter) }

// replicasMark parts an entry's own content from the Term's Replicas.
var replicasMark = []byte(" written by ")

func (member) IssuersReached() Share { return Most }

func (member) Attend(*session.Caller) session.Listener { return nil }

func (member) ReplicasIn(entry []byte) []byte {
	_, replicas, _ := bytes.Cut(entry, replicasMark)
	return replicas
}

func (m member) Lead(ctx context.Context, t Term) {
	if m.readers != nil {
		t.Require(*m.readers)
	}
	m.mu.Lock()
	m.term, m.leader = t, m.index
	m.mu.Unlock()
	<-ctx.Done()
	m.mu.Lock()
	if m.term == t {
		m.term = nil
	}
	m.mu.Unlock()
}

func (c *cluster) run(cfg Config, index int) *process {
	env := simhost.NewEnv(c.t, cfg.Name)
	ctx, cancel := context.WithCancel(env.Background())
	p := &process{cancel: cancel, done: make(chan struct{})}
	env.Log = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("name", cfg.Name)
	if _, quiet := c.t.(*testing.B); quiet {
		env.Log = slog.New(slog.DiscardHandler)
	}
	p.env = env
	go func() { p.err = Run(ctx, cfg, env, member{c, index}); close(p.done) }()
	return p
}

func (c *cluster) start(replicas ...int) {
	for _, i := range replicas {
		c.running[i] = c.run(c.configs[i], i)
	}
}

func (c *cluster) stop(replicas ...int) {
	c.client.CloseIdleConnections()
	for _, i := range replicas {
		if p := c.running[i]; p != nil {
			p.cancel()
			defer func() {
				if <-p.done; p.err != nil {
					c.t.Errorf("replica %d: %v", i, p.err)
				}
			}()
		}
		c.running[i] = nil
	}
}

func (c *cluster) dir(i int) string { return string(c.configs[i].DataDir) }

// lead waits for a leader.
func (c *cluster) lead() (t Term, leader int) {
	c.t.Helper()
	eventually(c.t, "a replica leads", func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		t, leader = c.term, c.leader
		return t != nil
	})
	return t, leader
}

// add appends n new entries, with their count as the state, across failovers.
func (c *cluster) add(n int) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(simhost.Context(c.t), patience)
	defer cancel()
	for n > 0 {
		var entries [][]byte
		for range min(n, MaxEntries) {
			entries = append(entries, bytes.Repeat([]byte(rand.Text()), 80))
		}
		size := uint64(len(c.acked) + len(entries))
		for t, _ := c.lead(); t.Size() < size; t, _ = c.lead() {
			if t.Size() < uint64(len(c.acked)) {
				c.t.Fatalf("the leader has %d of %d acknowledged entries", t.Size(), len(c.acked))
			}
			if t.Append(ctx, entries, fmt.Append(nil, size)) == nil {
				break
			}
			ok(c.t, ctx.Err())
			eventually(c.t, "the failed term ends", func() bool { next, _ := c.lead(); return next != t })
		}
		c.acked, n = append(c.acked, entries...), n-len(entries)
	}
}

// get returns a zero status if the replica does not answer.
func (c *cluster) get(i int, path string) (status int, body []byte, header http.Header) {
	resp, err := c.client.Get("https://" + c.configs[i].Listen + path)
	if err != nil {
		return 0, nil, nil
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(resp.Body); err != nil {
		return 0, nil, nil
	}
	return resp.StatusCode, body, resp.Header
}

func (c *cluster) status(i int) (s Status) {
	_, body, _ := c.get(i, "/v1/status")
	json.Unmarshal(body, &s)
	return s
}

// tileReader lets x/mod's client check a replica's tiles.
type tileReader member

func (tileReader) Height() int                     { return tiles.Height }
func (tileReader) SaveTiles([]tlog.Tile, [][]byte) {}
func (r tileReader) ReadTiles(wanted []tlog.Tile) (data [][]byte, err error) {
	for _, tile := range wanted {
		status, body, _ := r.get(r.index, "/log/"+tiles.Path(tile))
		if status != http.StatusOK {
			return nil, fmt.Errorf("%s: %d %s", tiles.Path(tile), status, body)
		}
		data = append(data, body)
	}
	return data, nil
}

// audit checks that each replica comes to serve exactly the acknowledged
// entries, under a checkpoint that the log and a quorum have signed.
func (c *cluster) audit(replicas ...int) {
	c.t.Helper()
	verifiers := []note.Verifier{c.logKey}
	for _, w := range c.witnesses {
		v, err := cosig.NewVerifierForCosignatureV1(w.Key)
		ok(c.t, err)
		verifiers = append(verifiers, v)
	}
	for _, i := range replicas {
		var checkpoint []byte
		eventually(c.t, fmt.Sprint("replica ", i, " serves every entry"), func() bool {
			_, checkpoint, _ = c.get(i, "/log/checkpoint")
			return parseTree(checkpoint).N == int64(len(c.acked))
		})
		signed, err := note.Open(checkpoint, note.VerifierList(verifiers...))
		ok(c.t, err)
		if len(signed.Sigs) < 6 || signed.Sigs[0].Hash != c.logKey.KeyHash() {
			c.t.Fatalf("too few signatures:\n%s", checkpoint)
		}
		tree, reader := parseTree(checkpoint), tileReader{c, i}
		for start := 0; start < len(c.acked); start += tiles.Width {
			want := c.acked[start:min(start+tiles.Width, len(c.acked))]
			bundle, err := reader.ReadTiles([]tlog.Tile{{H: tiles.Height, L: tiles.Entries, N: int64(start / tiles.Width), W: len(want)}})
			ok(c.t, err)
			got, err := tiles.SplitBundle(bundle[0])
			ok(c.t, err)
			var indexes []int64
			for j := range want {
				indexes = append(indexes, tlog.StoredHashIndex(0, int64(start+j)))
			}
			hashes, err := tlog.TileHashReader(tree, reader).ReadHashes(indexes)
			ok(c.t, err)
			for j := range want {
				if len(got) != len(want) || !bytes.Equal(got[j], want[j]) || hashes[j] != tlog.RecordHash(want[j]) {
					c.t.Fatalf("replica %d has a wrong entry %d", i, start+j)
				}
			}
		}
	}
}
