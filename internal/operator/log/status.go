package log

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Status is a replica's answer to GET /v1/status.
type Status struct {
	Name       string `json:"name"`
	Generation uint64 `json:"generation"`
	Term       uint64 `json:"term"`
	Leader     string `json:"leader"`            // empty if none was heard lately
	Problem    string `json:"problem,omitempty"` // why it is not ready

	Size       uint64    `json:"size"`
	Cosigned   uint64    `json:"cosigned"`             // the checkpoint's size
	CosignedAt time.Time `json:"cosigned_at,omitzero"` // the time that a quorum vouches for

	Signing *Signing `json:"signing,omitempty"`

	// Witnesses is as the leader last found them. Followers leave it out.
	Witnesses []WitnessStatus `json:"witnesses,omitempty"`
}

// WitnessStatus is a witness's last cosignature, and any failure since.
type WitnessStatus struct {
	Name  string    `json:"name"`
	Size  uint64    `json:"size"`
	Time  time.Time `json:"time,omitzero"`
	Error string    `json:"error,omitempty"`
	// KeepsNothing says why a witness that would keep entries gets none.
	KeepsNothing string `json:"keeps_nothing,omitempty"`
}

func (r *replica) status(n *notary) Status {
	v := r.view.Load()
	s := Status{
		Name: r.cfg.Name, Generation: r.cfg.Generation, Term: v.Term, Leader: r.name(v.Leader),
		Size: uint64(v.tree.Size()), Cosigned: uint64(v.cosigned), CosignedAt: r.cfg.quorumTime(v.checkpoint), Signing: r.signing(n),
	}
	if err := cmp.Or(r.readiness(), r.confirmation()); err != nil {
		s.Problem = err.Error()
	}
	if r.hung() {
		s.Leader = ""
		return s
	}
	if v.Leader == r.id {
		for _, w := range n.witnesses {
			s.Witnesses = append(s.Witnesses, w.lastStatus())
		}
	}
	return s
}

// quorumTime returns the time that a quorum of witnesses vouches for in a checkpoint, or zero.
func (c Config) quorumTime(note []byte) time.Time {
	if times := timestamps(note); len(times) > 0 {
		return times[min(c.Quorum, len(times))-1] // the quorum may have changed since the replica started
	}
	return time.Time{}
}

func (r *replica) readiness() error {
	switch v := r.view.Load(); {
	case len(v.Awaited) > 0:
		var names []string
		for _, id := range v.Awaited {
			names = append(names, r.name(id))
		}
		return fmt.Errorf("waiting to hear from %s", strings.Join(names, " and "))
	case !v.Current && v.applied == 0 && v.Leader == 0:
		return errors.New("the data folder is empty and no replica leads: restore the log, unless it is new and must be created first")
	case !v.Current:
		return errors.New("catching up")
	case v.Leader == 0:
		return errors.New("no leader")
	}
	return r.sickness()
}

// ErrUnconfirmed says why a replica that has a leader may lack acknowledged entries.
var ErrUnconfirmed = errors.New("the witnesses have yet to confirm that the log has lost no entries")

// confirmation is apart from readiness, since a leader that cannot reach the witnesses must still find a peer to hand over to.
// An empty log serves no checkpoint, and a new one has none to confirm.
func (r *replica) confirmation() error {
	if v := r.view.Load(); v.cosigned > 0 && !v.confirmed() {
		return ErrUnconfirmed
	}
	return nil
}

// observe registers the replica's readiness and metrics.
func (r *replica) observe() {
	r.env.Needs("trust root", r.vitals.fitness)
	r.env.Ready("log", func() error { return cmp.Or(r.readiness(), r.confirmation()) })
	gauge := func(name, help string, value func(*view) float64) {
		r.env.Gauge("blindlot_log_"+name, help, func() float64 { return value(r.view.Load()) })
	}
	gauge("size", "Entries that this replica has applied.", func(v *view) float64 { return float64(v.tree.Size()) })
	gauge("cosigned_size", "Entries under the published checkpoint.", func(v *view) float64 { return float64(v.cosigned) })
	gauge("term", "The Raft term, within its era.", func(v *view) float64 { return float64(uint32(v.Term)) })
	gauge("leader", "1 if this replica leads.", func(v *view) float64 {
		if v.Leader == r.id {
			return 1
		}
		return 0
	})
	gauge("checkpoint_timestamp_seconds", "The time that a quorum of witnesses vouches for, or 0.", func(v *view) float64 {
		return float64(max(r.cfg.quorumTime(v.checkpoint).Unix(), 0))
	})
	gauge("failing_witnesses", "Witnesses whose last answer to this leader was no cosignature.", func(v *view) float64 {
		if v.Leader != r.id {
			return 0
		}
		return float64(r.latest.Load().failing())
	})
	gauge("idle_seconds", "Time since this replica applied anything. A leader commits every few seconds.", func(*view) float64 {
		return time.Since(*r.vitals.applied.Load()).Seconds()
	})
	r.env.Metrics.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "blindlot_log_handovers_total", Help: "Times that this replica asked a better placed peer to lead."},
		func() float64 { return float64(r.handovers.Load()) }))
	r.env.Counter("blindlot_log_reclaimed_entries_total", "Entries that the replicas had lost, and that this one took back from the witnesses.", r.reclaimed.Load)
	gauge("damaged_tiles", "Tiles that the last scrub could not repair.", func(*view) float64 { return float64(r.damaged.Load()) })
	r.env.Metrics.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "blindlot_log_repairs_total", Help: "Missing or damaged files that peers have made good."},
		func() float64 { return float64(r.repairs.Load()) }))
}
