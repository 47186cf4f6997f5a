// Package hostile plays a relay, gateways, an issuer and a controller that
// collude against chosen devices.
//
// It stands between those devices and the real deployment, with all that the
// adversary may hold: the operator's keys, one witness's key, and the root keys
// of the compromised seats. The other witnesses are the real ones. It records a
// Breach whenever the wire shows that a device took its bait, whatever the
// client says of itself. Some attacks need other parties to play along as they
// honestly would, and a stage stands in for those.
package hostile

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/token"
)

// Options say whom to attack, and with what.
type Options struct {
	Plan       *workload.Plan
	ShareIndex int       // each share of the load has an adversary for its own targets
	Start      time.Time // the end of warm-up
	History    *record.Writer
	Folder     provision.Folder
	Root       *trustroot.Root
	// HTTP reaches the relays, and ReadLog returns every entry of the real log.
	HTTP    *http.Client
	ReadLog func(context.Context) ([][]byte, error)
	// Kept reaches the relays too, over connections that outlast a cancelled request.
	Kept *http.Client
}

// An Adversary plays a workload's misbehave events.
type Adversary struct {
	Options
	*loot
	attacks []*attack // by event; nil for any other event

	// smallest is the real log when its fleet was at the smallest seen so far.
	smallest atomic.Pointer[sighting]
	// latest is the last that was seen, and looking is set while it is being brought up to date.
	latest  atomic.Pointer[sighting]
	looking atomic.Bool
}

// An attack is one misbehave event.
type attack struct {
	*Adversary
	workload.Event
	ready  chan struct{} // closed once tactic is set
	tactic tactic
	// seen counts the targets' requests, and meddled those that were not passed on untouched.
	seen, meddled atomic.Int64

	mu      sync.Mutex
	targets []uint64 // in the order in which they came
}

// A tactic is one mode's way with each kind of request. A nil one passes the
// request on, as does one that returns nil.
type tactic struct {
	view   func(device uint64, size uint64) []byte
	bundle func(*opened) reply
	ask    func(*opened) reply
	tokens func(device uint64, signatures []byte) bool
	undo   func(context.Context) error
	// passive says that the attack counts as played even if it meddles with nothing.
	passive bool
}

// meddles reports whether the tactic has a way with views or with a gateway's replies.
func (t tactic) meddles() bool { return t.view != nil || t.bundle != nil || t.ask != nil }

// New gathers the adversary's keys.
func New(opts Options) (*Adversary, error) {
	l, err := steal(opts.Folder, opts.Root, opts.Plan.Compromised())
	if err != nil {
		return nil, fmt.Errorf("arming the adversary: %w", err)
	}
	a := &Adversary{Options: opts, loot: l, attacks: make([]*attack, len(opts.Plan.Events))}
	for i, e := range opts.Plan.Events {
		if e.Do == workload.Misbehave {
			a.attacks[i] = &attack{Adversary: a, Event: e, ready: make(chan struct{})}
		}
	}
	return a, nil
}

// Run prepares each attack at its time, and returns when the last is over.
func (a *Adversary) Run(ctx context.Context) {
	var attacks sync.WaitGroup
	defer attacks.Wait()
	_, _ = a.look(ctx) // an attack that needs it looks again
	if seen := a.latest.Load(); seen != nil {
		a.gatewayKey(uint8(seen.log.Manifest().Gateway.Epoch)) // so that no target waits for it
	}
	attacks.Go(func() { a.connect(ctx) })
	for i, k := range a.attacks {
		if k != nil {
			attacks.Go(func() { k.run(ctx, i) })
		}
	}
}

func (k *attack) run(ctx context.Context, index int) {
	r := &record.Event{Index: index, At: k.AtS.Duration()}
	err := timing.Sleep(ctx, k.Start.Add(r.At))
	if err == nil {
		k.tactic, err = k.prepare(ctx)
	}
	close(k.ready)
	if err == nil {
		err = timing.Sleep(ctx, k.Start.Add(min(k.During()[1], k.Plan.DurationS).Duration()))
	}
	if err == nil && k.tactic.undo != nil {
		err = k.tactic.undo(ctx)
	}
	r.Done = time.Since(k.Start)
	r.Target = fmt.Sprintf("meddled with %d of one share's targets' %d requests", k.meddled.Load(), k.seen.Load())
	if err != nil {
		r.Error = err.Error()
	} else if k.seen.Load() == 0 || k.meddled.Load() == 0 && !k.tactic.passive {
		r.Error = "the attack found nothing to act on"
	}
	if k.ShareIndex == 0 {
		k.History.Add(r)
	} else if r.Error != "" {
		k.History.Add(&record.Trouble{What: fmt.Sprintf("%s in share %d: %s", k.Mode, k.ShareIndex, r.Error)})
	}
}

func (k *attack) prepare(ctx context.Context) (tactic, error) {
	if fault, ok := hardwareFaults[k.Mode]; ok {
		return k.faultyHardware(ctx, fault)
	}
	switch k.Mode {
	case workload.SelectiveFailure:
		return tactic{ask: k.failSelectively}, nil
	case workload.WithheldBundles:
		return tactic{bundle: k.failHonest}, nil
	case workload.EvictAfterDraw:
		return k.evictAfterDraw(ctx)
	case workload.DuplicateIdentities:
		return k.duplicateIdentities(ctx)
	case workload.CrossedAnswers:
		return tactic{ask: (&crosser{}).cross}, nil
	case workload.NarrowedList:
		return k.narrowedList(ctx)
	case workload.MarkedKeys:
		return k.markedKeys(ctx)
	case workload.SplitLog:
		return k.splitLog(ctx)
	case workload.FrozenView:
		return k.frozenView(ctx)
	case workload.LentSeats:
		return k.lentSeats(ctx)
	case workload.ForgedApprovals:
		return k.forgedApprovals(ctx)
	case workload.ShrunkenFleet:
		return k.shrunkenFleet(ctx)
	case workload.VetoedDraws:
		return k.vetoedDraws(ctx)
	case workload.ForgedResumes:
		return tactic{ask: cutting(forgeResumes)}, nil
	case workload.ReplayedResumes:
		return tactic{ask: cutting(new(replayer).replay)}, nil
	case workload.CrossedResumes:
		return tactic{ask: cutting(new(resumeCrosser).cross)}, nil
	case workload.ReplayedFlights:
		return k.replayedFlights(ctx)
	case workload.HiddenRevocation:
		return k.hiddenRevocation(ctx)
	}
	// Attractive nodes are the engine's doing. Biased routing is always on, and
	// has nothing to choose: a request names the one seat that can open it.
	return tactic{passive: true}, nil
}

// Intercept returns a target's transport. A target stays under its own attack
// for as long as that lasts.
func (a *Adversary) Intercept(device uint64, honest http.RoundTripper) http.RoundTripper {
	if event := a.Plan.AttackOn(device); event >= 0 {
		if a.attacks[event].ushers(device) {
			honest = usher{a.attacks[event], honest}
		}
		return &middle{attack: a.attacks[event], device: device, honest: honest}
	}
	return honest
}

// A middle is the adversary as one target sees it.
type middle struct {
	*attack
	device uint64
	honest http.RoundTripper
}

func (m *middle) RoundTrip(req *http.Request) (*http.Response, error) {
	// A target may prepare its first question before its attack begins.
	var t tactic
	if now := m.now(); now >= m.AtS && now < m.During()[1] {
		<-m.ready
		m.seen.Add(1)
		t = m.tactic
	} else if now < m.AtS && m.Mode == workload.FrozenView && m.device%2 == 0 {
		// A target that has seen today's manifest refuses the old one. These can be held on it.
		return nil, syscall.ECONNRESET
	}
	switch {
	case strings.HasSuffix(req.URL.Path, token.RequestPath):
		return m.issue(req, t)
	case req.URL.Path == token.KeyListPath:
		return m.honest.RoundTrip(req)
	case req.Method != http.MethodPost:
		return m.relay(req, t)
	case req.Header.Get(joint.Field) != "" && t.meddles():
		return m.viewAndGateway(req, t)
	default:
		return m.gateway(req, t, false)
	}
}

func (a *Adversary) now() workload.Seconds { return workload.Seconds(time.Since(a.Start).Seconds()) }

func (a *Adversary) breach(promise record.Promise, format string, args ...any) {
	a.History.Add(&record.Breach{Promise: promise, What: fmt.Sprintf(format, args...)})
}
