package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
)

// hear sends the heartbeats of the first seats for some time.
func (b *bench) hear(seats int, d time.Duration) {
	for range d / api.LeastInterval {
		b.beat(0, seats, true, api.Orders{})
		time.Sleep(api.LeastInterval)
	}
}

// reach is hear, while a gateway reports that it reaches the first seats.
func (b *bench) reach(heard, reached int, d time.Duration) {
	for range d / api.LeastInterval {
		b.watch.mu.Lock()
		b.watch.table.Report(time.Now(), health.Gateway{Name: "gateway"}, api.Report{Reached: manifest.FirstSeats(reached)})
		b.watch.mu.Unlock()
		b.hear(heard, api.LeastInterval)
	}
}

func (b *bench) wantUnheard(want bool) {
	b.t.Helper()
	last := b.term.Size() - 1
	entry, _ := b.term.Entry(last)
	m, err := manifest.Parse(entry)
	if err != nil {
		b.t.Fatal(err)
	}
	if at, s := memo.UnheardAt(m), b.describe(); s.FleetUnheard != want || want && at != last || !want && at != 0 {
		b.t.Fatalf("entry %d has the mark %d, and the status is %+v", last, at, s)
	}
}

func TestTheLogSaysWhileTheFleetCannotBeHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 10, time.Now)
		b.hear(10, 5*time.Second)
		b.hear(0, 4*time.Second)
		b.wantUnheard(false)
		b.hear(0, 2*time.Second)
		b.wantUnheard(true)
		size := b.term.Size()
		if b.hear(4, time.Minute); b.term.Size() != size || len(b.describe().Gone) != 6 {
			t.Errorf("it logged %d more entries, and says %+v", b.term.Size()-size, b.describe())
		}
		b.reach(4, 4, time.Minute) // Without a gateway the mark would stay whoever is heard.
		b.wantUnheard(true)
		b.reach(5, 5, time.Second)
		b.wantUnheard(false)
	})
}

func TestANewLeaderKeepsTheMarkUnlessAnEarlierReleaseCopiedIt(t *testing.T) {
	for at, kept := range map[uint64]bool{2: true, 1: false} {
		synctest.Test(t, func(t *testing.T) {
			first := newBench(t, 10, time.Now)
			s := first.state.Load()
			m := amend.Clone(s.manifest)
			memo.SetUnheardAt(m, at)
			b := benchOn(t, first.signers, s.fleet, time.Now, m, m, m)
			b.reach(0, 0, time.Second)
			b.wantUnheard(kept)
			b.reach(0, 0, 25*time.Second)
			b.wantUnheard(true)
			b.reach(10, 10, time.Second)
			b.wantUnheard(false)
		})
	}
}

func TestTheLogSaysWhileGatewaysMissMostSeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 10, time.Now)
		b.reach(10, 10, 5*time.Second)
		b.reach(10, 4, 9*time.Second)
		b.wantUnheard(false)
		b.reach(10, 4, 2*time.Second)
		b.wantUnheard(true)
		if s := b.describe(); s.Live != 10 || len(s.Unreached) != 6 || s.Gone != nil || s.Gateways != 1 {
			t.Errorf("the status is %+v", s)
		}
		b.reach(10, 10, time.Second)
		b.wantUnheard(false)
	})
}

func TestTheLogSaysWhileNoGatewayReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 10, time.Now)
		b.reach(10, 10, 5*time.Second)
		b.hear(10, 30*time.Second)
		b.wantUnheard(false)
		b.hear(10, 10*time.Second)
		b.wantUnheard(true)
		b.reach(10, 10, time.Second)
		b.wantUnheard(false)
	})
}
