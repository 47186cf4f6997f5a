package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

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
	// State and Life are as the replica tells the controller. Release 3c689641 gives neither.
	State founding.State `json:"state,omitempty"`
	Life  uint32         `json:"life"`
	// Index is the replica's place in its shard. Runs has the run of each place, as its votes name them.
	Index int          `json:"index"`
	Runs  []core.RunID `json:"runs,omitempty"`
	// Problem says what is wrong with the replica, beyond that it has yet to earn its vote.
	Problem string `json:"problem,omitempty"`
	// Disk is "sound", or "damaged" while the replica refills its journal or writes it again.
	Disk string `json:"disk"`
	// WaitingFor names the peers that a starting replica has yet to copy.
	WaitingFor []string      `json:"waiting_for,omitempty"`
	Epochs     []EpochStatus `json:"epochs"`
	// Token epochs below ClosedBelow are refused.
	ClosedBelow uint32 `json:"closed_below"`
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
func CanAccept(voters []*Status) bool {
	var tally core.Tally
	for _, voter := range voters {
		tally.Shape = core.ShapeOf(len(voter.Peers) + 1)
		var runs core.Runs
		if copy(runs[:], voter.Runs) > voter.Index {
			tally.Add(voter.Index, core.Yes, runs)
		}
	}
	return tally.Accepted()
}

func (s *server) status() Status {
	status := Status{Name: s.cfg.Name, Shard: s.cfg.Shard.ID, Generation: s.cfg.Generation, Index: s.index}
	s.store.with(func(r *core.Replica) {
		state, runs := r.State(), r.Runs()
		status.Runs = runs[:len(s.cfg.Shard.Replicas)]
		status.Voting, status.State, status.Life = r.Voting(), r.Doing(), r.Life()
		status.ClosedBelow, status.Disk = state.Floors[core.Tokens], "sound"
		if state.Damaged || r.Rewriting() {
			status.Disk = "damaged"
		}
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
	if problem := cmp.Or(s.store.trouble(), s.servesEpochs()); problem != nil {
		status.Problem = problem.Error()
	}
	writeJSON(w, status)
}

func (s *server) ready() error {
	status := s.status()
	for i, peer := range s.cfg.Shard.Replicas {
		if !status.Voting && s.otherKey[i].Load() {
			return fmt.Errorf("%s and this replica have different digest key files", peer.Name)
		}
	}
	logged := status.Life
	if m, _ := s.manifests.Latest(); m != nil {
		logged = lives.Of(m, status.Shard).Number
	}
	switch trouble := s.store.trouble(); {
	case trouble != nil:
		return trouble
	case status.State == founding.Applying && logged < status.Life:
		return fmt.Errorf("waiting for the log to show life %d of the shard, and not life %d: if the shard's data folders are another fleet's, empty them", status.Life, logged)
	case status.State == founding.Applying:
		return fmt.Errorf("waiting to copy %s, or for the log to found a new life of the shard", status.Awaited())
	case !status.Voting && status.Life == 0:
		return fmt.Errorf("waiting to hear from the log, and to copy %s", status.Awaited())
	case !status.Voting:
		return fmt.Errorf("waiting to copy %s", status.Awaited())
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
	gauge := func(name, help string, holds func(*core.Replica) bool) {
		s.env.Gauge(name, help, func() (value float64) {
			s.store.with(func(r *core.Replica) {
				if holds(r) {
					value = 1
				}
			})
			return value
		})
	}
	gauge("blindlot_ledger_voting", "1 if the replica has caught up and votes.", (*core.Replica).Voting)
	gauge("blindlot_ledger_mending", "1 while the replica must write its journal again, because a write has failed or part of it has gone bad.", (*core.Replica).Rewriting)
	s.env.Gauge("blindlot_ledger_life", "The latest life of its shard that the replica knows.", func() float64 { return float64(s.status().Life) })
	s.env.Gauge("blindlot_ledger_spends_held", "Spends held, over all open epochs.", func() float64 { return float64(s.status().Spends()) })
	s.env.Ready("ledger", s.ready)
}
