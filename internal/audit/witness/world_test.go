package witness

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
)

// hostile is the witness that gives a receipt for every deposit, and always reports an empty log.
const hostile = 6

// twin is the place of the second machine of witness 0.
const twin = 7

// A world is the real witnesses' code on a simulated network, disks and clock. It must be
// made inside a synctest bubble. Each delay is a hash of the seed and the moment, so the
// order in which goroutines run does not change a schedule.
type world struct {
	t     *testing.T
	seed  uint64
	trunk *viewtest.Log
	// weaken may change each witness as it starts.
	weaken func(*witness)
	tasks  sync.WaitGroup

	mu sync.Mutex
	// members has an eighth machine, with the key of witness 0, in a world with twins.
	members []*member
	// reaches says which of the twins the peers' requests go to.
	reaches int
	// route returns how long a request is under way, or false if it is lost.
	route func(from, to int, body []byte) (time.Duration, bool)
}

type member struct {
	cfg    Config
	secret [32]byte
	// disks is all that its disk has ever held. The last is what it holds now.
	disks [][]byte
	// cosigned is every log that it has cosigned.
	cosigned []*viewtest.Log
	// sync is the least time that a write takes.
	sync time.Duration
	// noDeposits makes it answer 404 to a deposit. Its reports stay sound, so that nothing else keeps a peer from cosigning.
	noDeposits bool

	// running is nil while it is down. Its run ends with ctx.
	running *witness
	ctx     context.Context
	kill    context.CancelFunc
}

func newWorld(t *testing.T, seed uint64, weaken func(*witness)) *world {
	fleet := viewtest.NewFleet(1, time.Now())
	fleet.Log.Witnesses = nil
	w := &world{t: t, seed: seed, trunk: fleet.Log, weaken: weaken, route: promptly, members: make([]*member, 7)}
	var peers []Peer
	for i := range w.members {
		m := &member{secret: viewtest.Seed(), disks: [][]byte{state{Heads: make([]head, 1)}.encode()}}
		m.cfg = Config{Origin: fleet.Log.Origin, LogKeys: fleet.Root.Log.Keys}
		m.cfg.Name, m.cfg.DataDir = strconv.Itoa(i), config.Path(t.TempDir())
		w.members[i] = m
		peers = append(peers, Peer{"https://" + m.cfg.Name, notesign.NewWitnessSigner(m.cfg.Name, m.secret).Key()})
	}
	quorum := Quorum{Size: 5}
	for _, p := range peers {
		quorum.Witnesses = append(quorum.Witnesses, p.Key)
	}
	for i, m := range w.members {
		m.cfg.Peers, m.cfg.Quorum = peers, quorum
		w.start(i)
	}
	t.Cleanup(func() {
		for i := range w.members {
			w.crash(i)
		}
		time.Sleep(time.Hour) // what is still under way arrives at nobody
		w.tasks.Wait()
	})
	time.Sleep(time.Second)
	return w
}

// addTwin starts a second machine with the key of witness 0, on an empty disk.
func (w *world) addTwin() {
	w.mu.Lock()
	w.members = append(w.members, &member{cfg: w.members[0].cfg, secret: w.members[0].secret, disks: [][]byte{nil}})
	w.members[twin].cfg.DataDir = config.Path(w.t.TempDir())
	w.mu.Unlock()
	w.start(twin)
}

func promptly(int, int, []byte) (time.Duration, bool) { return time.Millisecond, true }

func (w *world) setRoute(route func(from, to int, body []byte) (time.Duration, bool)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.route = route
}

// chance returns a generator that follows from the seed, the moment and what it is for.
func (w *world) chance(purpose ...any) *rand.Rand {
	sum := sha256.Sum256(fmt.Append(nil, purpose, time.Now().UnixNano()))
	return rand.New(rand.NewPCG(w.seed, binary.BigEndian.Uint64(sum[:])))
}

func (w *world) start(i int) {
	w.mu.Lock()
	m := w.members[i]
	m.ctx, m.kill = context.WithCancel(context.Background())
	run := process{w, i, m.ctx}
	w.mu.Unlock()
	env := serve.Env{Now: time.Now, Log: slog.New(slog.DiscardHandler)}
	running := newWitness(m.cfg, env, m.secret, run, &http.Client{Transport: run})
	running.step = func() uint64 { return 1 + uint64(w.chance("step", i).Uint32()) }
	w.weaken(running)
	running.load()
	w.mu.Lock()
	m.running = running
	w.mu.Unlock()
	w.tasks.Go(func() { running.catchUp(run.ctx) })
}

func (w *world) crash(i int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.members[i].kill()
	w.members[i].running = nil
}

// restart crashes a witness, and starts it on the disk that choose picks from all that it has had.
func (w *world) restart(i int, choose func(disks [][]byte) []byte) {
	w.crash(i)
	w.mu.Lock()
	m := w.members[i]
	m.disks = append(m.disks, choose(m.disks))
	w.mu.Unlock()
	w.start(i)
}

func sameDisk(disks [][]byte) []byte { return disks[len(disks)-1] }
func emptyDisk([][]byte) []byte      { return nil }

func (w *world) find(i int) (*witness, context.Context) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.members[i].running, w.members[i].ctx
}

func (w *world) caughtUp(i int) bool {
	running, _ := w.find(i)
	return running != nil && running.gauge(func() bool { return running.caughtUp })() == 1
}

// offer asks a witness to cosign, as a log does, and reports whether a cosignature left it.
func (w *world) offer(i int, log *viewtest.Log) bool {
	running, ctx := w.find(i)
	for old, try := uint64(0), 0; running != nil && try < 12 && old <= log.Size(); try++ {
		status, reply := running.addCheckpoint(ctx, []byte(addRequest(log, old)))
		if status == http.StatusOK && ctx.Err() == nil {
			w.mu.Lock()
			defer w.mu.Unlock()
			key := w.members[i%twin]
			key.cosigned = append(key.cosigned, log)
			return true
		}
		if status != http.StatusConflict {
			break
		}
		old, _ = strconv.ParseUint(strings.TrimSpace(reply), 10, 64)
	}
	return false
}

// conflict returns an error if a witness has cosigned two logs of which neither extends the other.
func (w *world) conflict() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, m := range w.members {
		for j, a := range m.cosigned {
			for _, b := range m.cosigned[:j] {
				_, ha := a.Contents()
				_, hb := b.Contents()
				if size := min(a.Size(), b.Size()); ha.Tree(size) != hb.Tree(size) {
					return fmt.Errorf("witness %d cosigned conflicting checkpoints of %d and %d entries", i, b.Size(), a.Size())
				}
			}
		}
	}
	return nil
}

// A process is the disk and the network of one run. Both fail once it has crashed.
type process struct {
	*world
	index int
	ctx   context.Context
}

func (p process) read() ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return sameDisk(p.members[p.index].disks), nil
}

func (p process) write(data []byte) error {
	p.mu.Lock()
	least := p.members[p.index].sync
	p.mu.Unlock()
	_ = sleep.For(p.ctx, least+time.Duration(p.chance("write", p.index).Int64N(int64(5*time.Millisecond))))
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() == nil {
		p.members[p.index].disks = append(p.members[p.index].disks, data)
	}
	return p.ctx.Err()
}

// RoundTrip delivers a request when its route says, even if its sender has given up or crashed by then.
func (p process) RoundTrip(req *http.Request) (*http.Response, error) {
	to, _ := strconv.Atoi(req.URL.Host)
	var body []byte
	if req.Body != nil {
		body, _ = io.ReadAll(req.Body)
	}
	p.mu.Lock()
	delay, arrives := p.route(p.index, to, body)
	if to == 0 {
		to = p.reaches
	}
	p.mu.Unlock()
	delay += time.Duration(p.chance("jitter", p.index, to).Int64N(int64(time.Millisecond)))
	replies := make(chan *http.Response, 1)
	if arrives && p.ctx.Err() == nil {
		time.AfterFunc(delay, func() { replies <- p.deliver(to, req, body) })
	}
	select {
	case <-req.Context().Done():
		return nil, req.Context().Err()
	case reply := <-replies:
		if reply == nil {
			return nil, errors.New("connection refused or reset")
		}
		return reply, nil
	}
}

func (w *world) deliver(to int, sent *http.Request, body []byte) *http.Response {
	running, ctx := w.find(to)
	if running == nil {
		return nil
	}
	reply, nonce := httptest.NewRecorder(), sent.URL.Query().Get("nonce")
	report := func(content []byte) {
		signature := running.reporter.Sign(running.cfg.Origin, append([]byte(nonce), content...))
		reply.Write(slices.Concat(signature[:], content))
	}
	w.mu.Lock()
	noDeposits := w.members[to].noDeposits
	w.mu.Unlock()
	switch {
	case noDeposits && nonce == "":
		reply.WriteHeader(http.StatusNotFound)
	case to == hostile && nonce == "":
		var request depositRequest
		json.Unmarshal(body, &request)
		signature := running.receipter.Sign(running.cfg.Origin, receiptFor(request, running.run))
		reply.Write(append(signature[:], running.run...))
	case to == hostile:
		report([]byte(`{"heads": [""]}`))
	default:
		running.handler().ServeHTTP(reply, httptest.NewRequestWithContext(ctx, sent.Method, sent.URL.String(), bytes.NewReader(body)))
	}
	if ctx.Err() != nil {
		return nil
	}
	return reply.Result()
}
