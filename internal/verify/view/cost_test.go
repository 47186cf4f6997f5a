package view_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/exchange/replies"
)

// midRollout returns a fleet with every optional key and epoch listed, and its
// seats in random states over that many releases.
func midRollout(seats, releases int) *viewtest.Fleet {
	f := viewtest.NewFleet(seats, start)
	f.Log.Update(func(m *manifest.Manifest) {
		for len(m.Releases) < releases {
			m.Releases = append(m.Releases, viewtest.Seed())
		}
		for i := range m.Seats[1:] {
			e := manifest.SeatEntry{State: manifest.Live, Release: uint8(rand.N(releases))}
			switch rand.N(10) {
			case 0:
				e = manifest.SeatEntry{}
			case 1:
				e.State = manifest.Draining
			}
			m.Seats[i+1] = e
		}
		// The roster has lost one machine in fifty.
		f.Approve(m, func(a *manifest.Approval) {
			a.Roster = manifest.NewRoster(slices.DeleteFunc(a.Roster.Seats(), func(seat attest.Seat) bool { return seat%50 == 49 })...)
		})
		m.LastWithdrawal = 1
		amend.SetKeyPlan(m, amend.KeyPlan{Coming: make([]manifest.ComingKey, manifest.MaxComingKeys)})
		m.GatewayAccepted, m.TokenAccepted, m.Ledger = []manifest.GatewayKey{m.Gateway, m.Gateway}, []manifest.TokenKey{m.Token}, nil
		for n := range uint32(5) {
			m.Ledger = append(m.Ledger, manifest.LedgerEpoch{Kind: manifest.Tokens, Number: n, Shards: make([]uint16, 8)})
		}
	})
	return f
}

func TestRefetchSize(t *testing.T) {
	for _, c := range []struct{ seats, releases, limit int }{{2000, 2, 6500}, {2000, 3, 6500}, {10000, 2, 11000}, {10000, 3, 11000}} {
		f := midRollout(c.seats, c.releases)
		v := f.Log.View(1, 1, start)
		// As a mirror sends it, with the longest proofs of a log of a million entries.
		v.Checkpoint.Cosignatures = v.Checkpoint.Cosignatures[:f.Root.WitnessQuorum]
		v.Manifest.Proof, v.Consistency = make([]tlog.Hash, 19), make([]tlog.Hash, 21)
		sizes := []int{len(prover.Marshal(v)), len(exchange.BundleReply(f.Bundle(0, nodeKey, start)))}
		if n := len(replies.StaleKey(make([]byte, attest.MaxBundleSize), true)); n != sizes[1] {
			t.Errorf("the largest bundle's reply has %d bytes", n)
		}
		t.Logf("%d seats, %d releases: view %d, bundle %d", c.seats, c.releases, sizes[0], sizes[1])
		if sizes[0]+sizes[1] > c.limit {
			t.Errorf("%d seats, %d releases: %v is over %d", c.seats, c.releases, sizes, c.limit)
		}
	}
}

// BenchmarkQuestion is all the verification of a question on a device whose
// view is out of date: it reads its stored memory, a new view and a new bundle.
func BenchmarkQuestion(b *testing.B) {
	for name, seats := range map[string]int{"2000": 2000, "10000": 10000} {
		b.Run(name, func(b *testing.B) {
			f := midRollout(seats, 2)
			stored := f.Verified(start).Memory().Marshal()
			f.Log.AppendRaw(slices.Repeat([][]byte{{0}}, 10000)...)
			f.Log.Append(f.Log.Fork(3).Manifest())
			now := start.Add(11 * time.Minute)
			data, seat := prover.Marshal(f.Log.View(3, 1, now)), attest.Seat(0)
			bundle := f.Bundle(seat, nodeKey, now.Add(-5*time.Minute))
			b.ReportAllocs()
			for b.Loop() {
				memory, _ := view.ParseMemory(stored)
				v, err := view.Verify(f.Root, memory, data, now)
				if err == nil {
					_, err = v.Admit(seat, bundle, now)
				}
				if err != nil {
					b.Fatal(err)
				}
				v.Memory().Marshal()
			}
		})
	}
}
