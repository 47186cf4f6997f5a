package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

var errHung = errors.New("a write to the disk has hung")

// Status is what a replica tells an operator.
type Status struct {
	Name       string `json:"name"`
	Shard      uint16 `json:"shard"`
	Generation uint16 `json:"generation"`
	// Peers names the shard's other replicas.
	Peers []string `json:"peers,omitempty"`
	// Spenders names the gateways and issuers that it hears just now, in order.
	Spenders []string `json:"spenders,omitempty"`
	Voting   bool     `json:"voting"`
	// Index is the replica's place in its shard. Runs has the run of each place, as its votes name them. The last release gives neither.
	Index int          `json:"index"`
	Runs  []core.RunID `json:"runs,omitempty"`
	// Problem says why the replica can accept no spend just now, unless it is only copying its peers.
	Problem string `json:"problem,omitempty"`
	// Disk is "sound", "damaged" or "undiagnosed".
	Disk string `json:"disk"`
	// WaitingFor names the peers that a starting replica has yet to copy.
	WaitingFor []string      `json:"waiting_for,omitempty"`
	Epochs     []EpochStatus `json:"epochs"`
	// Token epochs below ClosedBelow are refused. Those below VoidBelow were
	// closed early, because most disks were damaged.
	ClosedBelow uint32 `json:"closed_below"`
	VoidBelow   uint32 `json:"void_below,omitempty"`
}

// EpochStatus describes an open epoch.
type EpochStatus struct {
	// Kind is "tokens" or "quota".
	Kind   string `json:"kind"`
	Number uint32 `json:"number"`
	Spends int    `json:"spends"`
}

// Spends returns the number of spends held, over all open epochs.
func (s Status) Spends() (n int) {
	for _, e := range s.Epochs {
		n += e.Spends
	}
	return n
}

// Awaited says which peers a starting replica has yet to copy. In a shard of five it can do without any one of them.
func (s Status) Awaited() string {
	if len(s.Peers) == 4 && len(s.WaitingFor) > 1 {
		return fmt.Sprintf("%d of %s", len(s.WaitingFor)-1, strings.Join(s.WaitingFor, ", "))
	}
	return strings.Join(s.WaitingFor, " and ")
}

// CanAccept reports whether these voters of one shard could accept a spend by themselves: a quorum of them knows each other's runs.
//
// Voters of the last release do not tell their runs. Each has met all its peers, or in a shard of five all but one, so there they need a fourth voter.
func CanAccept(voters []*Status) bool {
	var tally core.Tally
	for _, voter := range voters {
		tally.Shape = core.ShapeOf(len(voter.Peers) + 1)
		var runs core.Runs
		if copy(runs[:], voter.Runs) > voter.Index {
			tally.Add(voter.Index, core.Yes, runs)
		}
	}
	allTold := tally.Count(core.Yes) == len(voters)
	return tally.Accepted() || !allTold && len(voters) >= tally.Shape.Replicas()-1
}

func (s *server) status() Status {
	status := Status{Name: s.cfg.Name, Shard: s.cfg.Shard.ID, Generation: s.cfg.Generation, Index: s.index}
	s.store.with(func(r *core.Replica) {
		state, runs := r.State(), r.Runs()
		status.Runs = runs[:len(s.cfg.Shard.Replicas)]
		status.Voting, status.Disk = r.Voting(), r.Health().String()
		status.ClosedBelow, status.VoidBelow = state.Floors[core.Tokens], state.VoidBelow
		for i, peer := range s.cfg.Shard.Replicas {
			if i != s.index {
				status.Peers = append(status.Peers, peer.Name)
			}
			if r.Awaits(i) {
				status.WaitingFor = append(status.WaitingFor, peer.Name)
			}
		}
		for _, t := range state.Open {
			status.Epochs = append(status.Epochs, EpochStatus{t.Epoch.Kind.String(), t.Epoch.Number, r.Held(t.Epoch)})
		}
	})
	return status
}

func (s *server) serveStatus(w http.ResponseWriter, _ *http.Request) {
	status := s.status()
	status.Spenders = s.heardSpenders()
	var problem error
	if s.store.hung() {
		problem = errHung
	}
	if problem = cmp.Or(problem, s.servesEpochs(), s.awaitsOnlySpenders()); problem != nil {
		status.Problem = problem.Error()
	}
	writeJSON(w, status)
}

// awaitsOnlySpenders says whose word the replica lacks, if it lacks nothing else.
func (s *server) awaitsOnlySpenders() error {
	var awaits bool
	s.store.with(func(r *core.Replica) { awaits = r.AwaitsOnlySpenders() })
	if lacking := s.vouchers.lacking(); awaits && lacking != "" {
		return fmt.Errorf("waiting to hear from %s", lacking)
	}
	return nil
}

func (s *server) ready() error {
	status := s.status()
	for i, peer := range s.cfg.Shard.Replicas {
		if !status.Voting && s.otherKey[i].Load() {
			return fmt.Errorf("%s and this replica have different digest key files", peer.Name)
		}
	}
	var awaitsSpenders bool
	var unlisted error
	m, _ := s.manifests.Latest()
	s.store.with(func(r *core.Replica) { awaitsSpenders, unlisted = r.AwaitsSpenders(), s.checkListed(r, m) })
	lacking, unvouched := s.vouchers.lacking(), s.awaitsOnlySpenders()
	switch {
	case s.store.hung():
		return errHung
	case unvouched != nil:
		return unvouched
	case len(status.WaitingFor) > 0 && awaitsSpenders && lacking != "":
		return fmt.Errorf("waiting to copy %s, and to hear from %s", status.Awaited(), lacking)
	case len(status.WaitingFor) > 0:
		return fmt.Errorf("waiting to copy %s", status.Awaited())
	case !status.Voting && unlisted != nil:
		return unlisted
	case !status.Voting:
		return errors.New("the shard is new, or most of its disks were damaged; waiting for the log, to learn whether to void epochs")
	case len(status.Epochs) == 0 && status.ClosedBelow == 0:
		return errors.New("waiting for a manifest")
	}
	return nil
}

type metrics struct {
	votes [core.Verdicts]prometheus.Counter
}

func (s *server) observe() {
	votes := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "blindlot_ledger_votes_total", Help: "Votes on spends, by verdict.",
	}, []string{"verdict"})
	for v := core.Yes; v < core.Verdicts; v++ {
		s.metrics.votes[v] = votes.WithLabelValues(v.String())
	}
	s.store.syncTime = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "blindlot_ledger_commit_seconds", Help: "Time to write and sync one group commit.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 14),
	})
	s.env.Metrics.MustRegister(votes, s.store.syncTime)
	gauge := func(name, help string, holds func(Status) bool) {
		s.env.Gauge(name, help, func() float64 {
			if holds(s.status()) {
				return 1
			}
			return 0
		})
	}
	gauge("blindlot_ledger_voting", "1 if the replica has caught up and votes.", func(s Status) bool { return s.Voting })
	gauge("blindlot_ledger_damaged", "1 while the replica refills an empty, old or corrupt disk.",
		func(s Status) bool { return s.Disk == core.Damaged.String() })
	gauge("blindlot_ledger_void", "1 from the voiding of token epochs until the log closes a later one.",
		func(s Status) bool { return s.VoidBelow > 0 && s.VoidBelow == s.ClosedBelow })
	gauge("blindlot_ledger_mending", "1 while the replica writes its journal again, because part of it has gone bad.",
		func(Status) bool { return s.store.journal.Mending() })
	s.env.Gauge("blindlot_ledger_spends_held", "Spends held, over all open epochs.", func() float64 { return float64(s.status().Spends()) })
	s.env.Ready("ledger", s.ready)
}
