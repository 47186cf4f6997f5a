package log

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

const (
	standingPath = "/v1/peer/standing"

	// A replica whose loop has not turned for hungAfter, at a prompt pace, waits for its disk.
	hungAfter = 3 * time.Second
	// A leader whose watchdog has not run for pausedAfter was paused, and the log may have been restored meanwhile.
	pausedAfter = 3 * time.Second
	// A leader commits something at least every idleCommit, so a replica that has applied nothing
	// for behindAfter is not being kept up to date.
	idleCommit, behindAfter = 12 * time.Second, 30 * time.Second
	// callerMemory outlasts the time between any platform's heartbeats.
	callerMemory = 12 * time.Second
	// reportMemory outlasts several of a gateway's reports.
	reportMemory = 3 * servertiming.GatewayReport
	// The watchdog looks every watchEvery. It asks its peers how they stand every compareEvery.
	watchEvery, compareEvery = 250 * time.Millisecond, 2 * time.Second
	// outheardRounds is how often in a row a peer must hear more before the leader gives way.
	outheardRounds = 3
)

// vitals say when a replica last did each part of its job. They are read without its loop, which may hang.
type vitals struct {
	turned, applied atomic.Pointer[time.Time]
	// misfit is why the last leader that fitted the trust root found that this replica does not, or empty.
	misfit atomic.Pointer[string]
	// audience has this replica's own count as of its last standing, for which the leader asks every compareEvery.
	audience audience
	// issuersReached is the App's. It is set before the replica runs.
	issuersReached func() Share

	mu      sync.Mutex
	callers map[mtls.Peer]time.Time // of the App, whether or not this replica led
}

func newVitals() *vitals {
	v := &vitals{callers: map[mtls.Peer]time.Time{}, issuersReached: func() Share { return None }}
	mark(&v.turned)
	mark(&v.applied)
	v.misfit.Store(new(string))
	return v
}

func mark(at *atomic.Pointer[time.Time]) { at.Store(new(time.Now())) }

// countCallers returns h, with each caller noted.
func (v *vitals) countCallers(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		v.noteCaller(mtls.Caller(req))
		h.ServeHTTP(w, req)
	})
}

// A countedListener is countCallers for a session's notices.
type countedListener struct {
	session.Listener
	vitals *vitals
	caller mtls.Peer
}

func (l countedListener) Hear(notice []byte) error {
	l.vitals.noteCaller(l.caller)
	return l.Listener.Hear(notice)
}

func (v *vitals) noteCaller(caller mtls.Peer) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.callers[caller] = time.Now()
}

func (r *replica) hung() bool { return time.Since(*r.vitals.turned.Load()) > r.pace.stretch(hungAfter) }

// sickness says why a replica that Raft finds nothing wrong with cannot be relied on.
func (r *replica) sickness() error {
	if r.hung() {
		return errors.New("its disk hangs")
	}
	if idle := time.Since(*r.vitals.applied.Load()); idle > behindAfter {
		return fmt.Errorf("it is behind: it has applied nothing for %v", idle.Round(time.Second))
	}
	return nil
}

// A standing is how well a replica would lead.
type standing struct {
	// Gateways, Ledgers and Platforms count those that have called lately.
	Gateways  int `json:"gateways"`
	Ledgers   int `json:"ledgers"`
	Platforms int `json:"platforms"`
	// Issuers is the App's IssuersReached.
	Issuers Share `json:"issuers"`
	// Reporting counts the gateways that have called just now.
	Reporting int `json:"reporting,omitempty"`
	// Witnessed says that a quorum of witnesses cosigns for it.
	Witnessed bool     `json:"witnessed"`
	Signing   *Signing `json:"signing,omitempty"`
	// Cosigners gives their places in Signing.
	Cosigners []int `json:"cosigners,omitempty"`
	// Empty says that it has applied no entry, and so has nothing to ask the witnesses about.
	Empty bool `json:"empty,omitempty"`
	// WasConfirmed is its view's.
	WasConfirmed bool `json:"was_confirmed,omitempty"`
	// Misfit is what a leader last gave as the query "misfit".
	Misfit string `json:"misfit,omitempty"`
}

func (v *vitals) standing() (s standing) {
	s.Issuers = v.issuersReached()
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.callers, func(_ mtls.Peer, at time.Time) bool { return time.Since(at) > callerMemory })
	for caller, at := range v.callers {
		switch caller.Role {
		case mtls.Gateway:
			s.Gateways++
			if time.Since(at) <= reportMemory {
				s.Reporting++
			}
		case mtls.Ledger:
			s.Ledgers++
		case mtls.Platform:
			s.Platforms++
		}
	}
	v.audience.own.Store(int64(s.Platforms))
	return s
}

// outhears reports whether s hears more of some role than other, and no less of any role before it. The order is fixed, so that
// replicas which each miss one role do not take turns: gateways, then the ledger, then issuers, then platforms.
// Without either of the middle two a leader cannot answer a break, which stops questions. Without platforms only rollouts wait.
func (s standing) outhears(other standing) bool {
	switch {
	case clearlyMore(s.Gateways, other.Gateways):
		return true
	case s.Gateways < other.Gateways:
		return false
	case s.Ledgers != other.Ledgers:
		return s.Ledgers > other.Ledgers
	case s.Issuers != other.Issuers:
		return s.Issuers > other.Issuers
	}
	return s.Platforms > 2*other.Platforms
}

// clearlyMore compares two counts of gateways. Among hundreds, some few are always late for one replica and not for another.
func clearlyMore(a, b int) bool { return 20*a > 21*b }

// A streak counts the rounds in a row in which a peer has heard more than the leader.
type streak struct {
	rounds int
	last   standing // the peer's
	own    int      // the platforms that the leader heard then
}

// next starts again whenever the leader has caught up with the peer's last count. While
// callers are arriving, a peer that is asked a moment later always hears a few more. So it does while platforms
// are still connecting to the leader, which has the least time for their handshakes.
func (s streak) next(peer, own standing) streak {
	switch {
	case !peer.outhears(own):
		return streak{}
	case !s.last.outhears(own), !clearlyMore(peer.Gateways, own.Gateways) && own.Platforms > s.own:
		return streak{1, peer, own.Platforms}
	}
	return streak{s.rounds + 1, peer, own.Platforms}
}

// serveStanding answers a leader's watchdog. With the query "witnesses" it has the witnesses cosign
// what this replica has applied, since nothing less shows that they would.
func (r *replica) serveStanding(running context.Context, w http.ResponseWriter, req *http.Request) error {
	if err := r.readiness(); err != nil {
		return err
	}
	s, n := r.vitals.standing(), r.latest.Load()
	if query := req.URL.Query(); query.Has("misfit") {
		r.vitals.misfit.Store(new(query.Get("misfit")))
	}
	s.Signing, s.Misfit, s.WasConfirmed = r.signing(n), *r.vitals.misfit.Load(), r.view.Load().wasConfirmed
	if m := r.view.Load().machine; req.URL.Query().Has("witnesses") {
		if s.Empty = m.tree.Size() == 0; !s.Empty {
			s.Cosigners = r.trials.cosigners(running, n, r.store, m)
			s.Witnessed = n.isQuorum(s.Cosigners)
		}
	}
	return json.NewEncoder(w).Encode(s)
}

// watch is a leader's one watchdog. It hands the lead to a peer that can do the job better, and
// returns after a pause or if the disk hangs, which peers notice by themselves, or if the witnesses change.
func (l *leadership) watch(ctx context.Context) {
	var comparing sync.WaitGroup
	defer comparing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	comparing.Go(func() { l.compare(ctx) })
	for sleep.For(ctx, watchEvery) == nil && l.latest.Load() == l.notary {
		now, last := time.Now(), l.looked.Load()
		if l.wasPaused() {
			l.env.Log.Warn("this replica was paused, so it leads again only if its peers and the witnesses agree")
			return
		}
		l.looked.CompareAndSwap(last, &now)
		if l.hung() {
			l.env.Log.Error("the disk hangs, so this replica stops leading")
			return
		}
	}
}

// wasPaused is true from the first instant after a pause until the leadership ends. Raft takes seconds to notice one. A witness that was
// offered this leader's last entries in that time could be left on a dead branch. The monotonic clock stands still while a machine is suspended.
func (l *leadership) wasPaused() bool {
	looked := *l.looked.Load()
	return max(time.Since(looked), time.Since(looked.Round(0))) > pausedAfter
}

func (l *leadership) compare(ctx context.Context) {
	began, outheard := time.Now(), map[*link]streak{}
	for sleep.For(ctx, compareEvery) == nil {
		if time.Since(*l.vitals.applied.Load()) > idleCommit {
			_ = l.commit(ctx, l.term, nil) // it fails only when the leadership ends
		}
		// In a new term no replica is confirmed, and the leader asks what the witnesses have seen.
		if l.view.Load().confirmed() && l.notary.outrun() {
			l.env.Log.Error("the witnesses have cosigned entries that this leader did not write, so it resigns")
			l.resign(ctx)
			continue
		}
		own, published := l.vitals.standing(), l.view.Load().checkpoint
		own.Witnessed = l.enough(l.notary.answering())
		misfit := l.misfit(l.signing(l.notary))
		if misfit != nil {
			l.env.Log.Error("phones refuse this replica's checkpoints: restart it with a config that fits the trust root", "error", misfit)
		} else if l.required.Load() != nil {
			l.vitals.misfit.Store(new(string))
		}
		hearsAll := true
		for _, peer := range l.links {
			s, err := peer.standingBeside(ctx, own, !own.Witnessed || misfit != nil)
			if clearlyMore(s.Reporting, l.vitals.standing().Reporting) {
				hearsAll = false
				l.outheard.Store(true) // at once, since the next peer may be silent
			}
			if err == nil && misfit == nil {
				l.tellMisfit(ctx, peer, s)
			}
			if l.misfit(s.Signing) != nil && (misfit == nil || own.Witnessed) {
				continue
			}
			// Callers take a while to find a new leader.
			if outheard[peer] = outheard[peer].next(s, own); err != nil || time.Since(began) < callerMemory {
				delete(outheard, peer)
			}
			if own.Witnessed && outheard[peer].rounds >= outheardRounds {
				s, _ = peer.standing(ctx, true) // no answer leaves it unwitnessed
			}
			// An empty peer of a log that has entries is merely behind.
			if s.Empty && l.view.Load().tree.Size() == 0 || s.Witnessed && l.suffice(s.Signing, s.Cosigners) {
				if misfit == nil && !own.Witnessed && l.recovers(ctx, published) {
					break
				}
				l.env.Log.Warn("a peer can lead better", "peer", peer.Name, "its", s, "own", own)
				l.handovers.Add(1)
				_ = l.call(ctx, func() error { l.core.HandOver(peer.id); return nil }) // as above
				break
			}
		}
		l.outheard.Store(!hearsAll)
	}
}

// recovers reports whether the witnesses, who have just cosigned for a peer, do so for this leader at its next try. They were then only slow.
func (l *leadership) recovers(ctx context.Context, published []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*maxWitnessRetry)
	defer cancel()
	_, err := l.await(ctx, func(v *view) bool { return !bytes.Equal(v.checkpoint, published) })
	return err == nil || l.enough(l.notary.answering())
}

func (l *link) standing(ctx context.Context, witnesses bool) (standing, error) {
	return l.standingBeside(ctx, standing{}, witnesses)
}

// standingBeside takes a peer of v0.7, which counts neither the ledger nor the issuers, to hear them as well as own does.
func (l *link) standingBeside(ctx context.Context, own standing, witnesses bool) (s standing, err error) {
	path := standingPath
	if witnesses {
		path += "?witnesses"
	}
	reply, err := l.do(ctx, http.MethodGet, path, nil, 8<<10)
	if err == nil {
		s.Ledgers, s.Issuers = own.Ledgers, own.Issuers
		err = json.Unmarshal(reply, &s)
	}
	return s, err
}

// answering returns the witnesses whose last answer to this leader was a cosignature, or that it has yet to hear from.
func (n *notary) answering() (witnesses []int) {
	for i, w := range n.all() {
		if w.lastStatus().Error == "" {
			witnesses = append(witnesses, i)
		}
	}
	return witnesses
}

func (n *notary) failing() int {
	return len(slices.DeleteFunc(slices.Clone(n.witnesses), func(w *witness) bool { return w.lastStatus().Error == "" }))
}
