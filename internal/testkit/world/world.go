// Package world runs the real relay, gateway and node on a simulated network, for tests.
//
// It starts each role through its public constructor, from a config and files as an operator would give
// them, and then meets it only on the wire. So a role can be rewritten, and the same tests will judge it.
// The log, the controller, the ledger, the issuers and the nodes' platform are stand-ins in memory, which
// speak the real protocols. A hostile server is a Tap in front of a real one.
//
// Inside a testing/synctest bubble, which Simulate makes, everything runs on the simulated clock.
package world

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/ohttp"
)

// TokenKey is the issuers' key. Every World shares it, since making one is slow.
var TokenKey = sync.OnceValue(func() *signer.Key { return must(signer.Derive([32]byte{}, 1)) })

// Config says what a World holds. The zero value is one relay, one gateway and one seat.
type Config struct {
	// Seed decides the network's losses and delays. Keys, draws and the order of goroutines stay random.
	Seed uint64
	// Relay i and gateway i are in zone i.
	Relays, Gateways, Seats int
	// Regions, if set, take the place of Seats. Each has so many Relays and Gateways of its own.
	Regions []Region
	// Node is the nodes' measured configuration, in JSON.
	Node string
	// Hardware, unless it is zero, gives each seat a simulated chip, whose report the trust root demands.
	Hardware evidence.Kind
	// GatewayTap and NodeTap, if set, stand in front of each gateway and each node. A tap answers the probes
	// of links by itself, so leave it out of a test of how servers notice silence.
	GatewayTap, NodeTap Tap
	// OnDemand is for stories with thousands of seats or months of time. A node starts at the first Reach of its seat,
	// and a server's periodic work is rarer, and stops unless a caller of Wake or Reach needs it. It takes a NodeTap.
	OnDemand bool
}

// Once the servers are ready, their periodic work becomes so many times rarer. On the real clock they share the test's
// processors, and would rightly take one that waits for a processor for dead. On demand, ticks would be most of a long answer's cost.
const (
	realClockSlack = 100
	onDemandSlack  = 10
)

// An Engine answers a question at a seat, as a node.Engine does.
type Engine func(ctx context.Context, seat attest.Seat, q *node.Question, a node.Answer) error

// Echo answers with the question.
func Echo(_ context.Context, _ attest.Seat, q *node.Question, a node.Answer) error {
	return a.Finish(q.Body)
}

// A World is one fleet and its network.
type World struct {
	// Fleet has the trust root, the log and every private key. Servers see a change to the log within half a second.
	*viewtest.Fleet
	Net *simnet.Network
	// Ledger is the first region's.
	Ledger           *Ledger
	Ledgers          []*Ledger
	Relays, Gateways []*Server
	// GatewaySeed gives the gateways' key for each epoch, and GatewayKey is that of the first.
	GatewaySeed [32]byte
	GatewayKey  *ohttp.PrivateKey

	t        testing.TB
	config   Config
	dir      string
	rootFile config.Path
	party    party
	quorum   int             // of witnesses
	life     context.Context // ends at Close
	end      context.CancelFunc
	running  sync.WaitGroup

	// mu guards the rest, and what can change in each Server, Node and tap.
	mu      sync.Mutex
	changed sync.Cond
	engine  Engine
	started int
	nodes   map[attest.Seat]*Node
	moved   map[attest.Seat]string // the machines of seats that have left their first
	servers map[netip.Addr]*Server // the relays and gateways
	log     logState
	// logStale is set by SetLogStale, and hearReport by OnReport.
	logStale   bool
	hearReport func(*Server, api.Report)
}

// Simulate plays a story on a new World and a simulated clock, in parallel with other tests.
func Simulate(t *testing.T, config Config, story func(*testing.T, *World)) {
	t.Parallel()
	TokenKey()
	known.Simulate(t, func(t *testing.T) { story(t, New(t, config)) })
}

// New returns a World whose servers are ready. It ends with the test.
func New(t testing.TB, config Config) *World {
	t.Helper()
	config.Relays, config.Gateways, config.Seats = cmp.Or(config.Relays, 1), cmp.Or(config.Gateways, 1), cmp.Or(config.Seats, 1)
	config.countSeats()
	w := &World{
		Fleet: viewtest.NewFleet(config.Seats, time.Now()), Net: simnet.New(config.Seed), GatewaySeed: viewtest.Seed(),
		t: t, config: config, dir: tempDir(t), engine: Echo, nodes: map[attest.Seat]*Node{}, moved: map[attest.Seat]string{},
	}
	if config.Hardware != 0 {
		w.DemandHardware(config.Hardware)
	}
	w.changed.L = &w.mu
	w.life, w.end = context.WithCancel(context.Background())
	t.Cleanup(w.Close)
	w.party, w.quorum, w.servers = newParty(w), w.Root.WitnessQuorum, map[netip.Addr]*Server{}
	w.GatewayKey = must(ohttp.DeriveKey(w.GatewaySeed, 1))
	w.Log.Update(func(m *manifest.Manifest) {
		m.Gateway.Config, m.Token.Key = w.GatewayKey.Config().Bytes(), TokenKey().Public().Bytes()
		m.Gateway.KeepUntil = time.Now().AddDate(1, 0, 0) // as if the controller renewed the promise
	})
	w.Root.TLSRoots = string(w.party.CertPEM)
	w.layOutRegions()
	w.rootFile = w.file("root.json", must(json.Marshal(w.Root)))
	w.startIssuers()
	w.startLog()
	for region := range w.regions() {
		w.Ledgers = append(w.Ledgers, newLedger(w, region))
	}
	w.Ledger = w.Ledgers[0]
	w.startRoles()
	return w
}

// tempDir prefers memory, since servers sync what they store, and a simulated clock waits for the real disk.
func tempDir(t testing.TB) string {
	dir, err := os.MkdirTemp("/dev/shm", "world")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func (w *World) startRoles() {
	if !w.config.OnDemand {
		for seat := range w.config.Seats {
			w.Node(attest.Seat(seat))
		}
	}
	for i := range w.regions() * w.config.Gateways {
		w.Gateways = append(w.Gateways, w.newGateway(i))
	}
	for _, s := range w.Gateways {
		defer s.use()()
		s.Start()
	}
	w.AddRelays(w.regions() * w.config.Relays)
	if w.config.OnDemand {
		w.holdDials(0) // A relay is ready only once a gateway has tried every seat.
	} else {
		for _, s := range w.Gateways {
			w.Eventually(s.Name+" was ready", s.Ready)
		}
	}
	switch {
	case !simulated():
		w.Net.SlowTimers(realClockSlack)
	case w.config.OnDemand:
		w.Net.SlowTimers(onDemandSlack)
	}
}

// AddRelays starts more relays, and returns once they are ready. It does not change the trust root.
func (w *World) AddRelays(n int) {
	for range n {
		s := w.newRelay(len(w.Relays))
		w.Relays = append(w.Relays, s)
		defer s.use()()
		s.Start()
	}
	for _, s := range w.Relays[len(w.Relays)-n:] {
		w.Eventually(s.Name+" was ready", s.Ready)
	}
	time.Sleep(200 * time.Millisecond) // for the links that they dialled before a gateway listened
}

// Close ends every server, and waits for the engines to return.
func (w *World) Close() {
	if w.life.Err() != nil {
		return
	}
	w.change(w.end)
	w.Net.Close()
	w.running.Wait()
	if simulated() {
		time.Sleep(time.Minute) // A bubble must not end before the goroutines that are asleep in it.
	}
}

// simulated reports whether the caller is on a simulated clock, which alone has no monotonic reading.
func simulated() bool {
	now := time.Now()
	return now == now.Round(0) //nolint:staticcheck // Equal would ignore that reading.
}

// DeviceConfig returns a phone's device.json.
func (w *World) DeviceConfig() []byte {
	root := must(json.Marshal(w.Root))
	return fmt.Appendf(root[:len(root)-1], `,"account_token":%q}`, Account)
}

// SetSeats logs a manifest in which the seats have a state.
func (w *World) SetSeats(state manifest.State, seats ...uint32) {
	w.Log.Update(func(m *manifest.Manifest) {
		for _, seat := range seats {
			m.Seats[seat].State = state
			if state == manifest.Out {
				m.Seats[seat].Release = 0
			}
		}
	})
}

// ConfigureNodes sets the measured configuration of the nodes that start from now on.
func (w *World) ConfigureNodes(config string) { w.change(func() { w.config.Node = config }) }

// AnswerWith sets the engine of every node. The first is Echo.
func (w *World) AnswerWith(e Engine) { w.change(func() { w.engine = e }) }

// Started returns how many inferences have begun.
func (w *World) Started() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.started
}

// patience is how long the World waits for something that should happen.
const patience = time.Minute

// Eventually returns once ok does, and ends the test if that takes a minute.
func (w *World) Eventually(what string, ok func() bool) {
	w.t.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.t.Fatal("never saw that " + what)
		}
	}
}

// change runs do under the lock, and wakes all that wait.
func (w *World) change(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
	w.changed.Broadcast()
}

// waitFor reports whether ok held within d. Unlike Eventually, it lets no simulated time pass once ok holds. It needs w.mu.
func (w *World) waitFor(d time.Duration, ok func() bool) bool {
	if ok() {
		return true
	}
	late := false
	defer time.AfterFunc(d, func() { w.change(func() { late = true }) }).Stop()
	for !late && w.life.Err() == nil && !ok() {
		w.changed.Wait()
	}
	return ok()
}

// expect is waitFor for something that must happen.
func (w *World) expect(what string, ok func() bool) {
	if !w.waitFor(patience, ok) && w.life.Err() == nil {
		w.t.Error("never saw that " + what)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
