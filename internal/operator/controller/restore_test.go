package controller

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/verify/attest"
)

// rebuilt returns the fleet as a restore makes it from the log, and from some more entries.
func (b *bench) rebuilt(more ...[]byte) *plan.Fleet {
	r := newRebuilder(releaseNames{}, b.nameSeal)
	for _, release := range b.state.Load().fleet.Releases {
		r.history.Release(plan.Release{Measurement: release.Measurement})
	}
	for i := range b.term.Size() {
		entry, _ := b.term.Entry(i)
		r.Visit(i, entry)
	}
	for i, entry := range more {
		r.Visit(b.term.Size()+uint64(i), entry)
	}
	state, err := r.State()
	if err != nil {
		b.t.Fatal(err)
	}
	f, err := parseFleet(state)
	if err != nil {
		b.t.Fatal(err)
	}
	return f
}

func TestAnAcknowledgedRolloutIsInTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, next := newBench(t, 10, time.Now), attest.Measurement{'B'}
		if err := b.order(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil), nil, func(d *draft) error {
			d.manifest.Approval, d.fleet.Approval = nil, nil
			d.fleet.Publish(plan.Release{Measurement: next})
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		if _, err := b.rollout(httptest.NewRequest(http.MethodPost, "/", nil), api.Rollout{Release: next}); err != nil {
			t.Fatal(err)
		}
		if p := b.rebuilt().Progress(); p == nil || p.Release != next || p.From != b.release || p.Waiting != 10 {
			t.Errorf("a restore makes it %+v", p)
		}
		time.Sleep(time.Second) // for the first step, which opens the ledger's epochs
		size := b.term.Size()
		b.wantUnheard(false)
		// The one entry that it may log says that it hears no platform.
		if time.Sleep(90 * time.Second); b.term.Size() != size+1 {
			t.Errorf("a rollout that waits has logged %d entries", b.term.Size()-size)
		}
		b.wantUnheard(true)
		// A leader of an earlier release begins by logging the manifest again, and may then halt the rollout unseen.
		if p := b.rebuilt(b.state.Load().encoded.manifest).Progress(); p != nil {
			t.Errorf("after an earlier release has led, a restore makes it %+v", p)
		}
	})
}
