package view_test

import (
	"fmt"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

// ninePools divides 2,000 seats among three models in three regions. Each model is halfway through a rollout.
func ninePools() *viewtest.Fleet {
	f := midRollout(2000, 2)
	f.Log.Update(func(m *manifest.Manifest) {
		m.Releases = append(m.Releases, viewtest.Seed(), viewtest.Seed(), viewtest.Seed(), viewtest.Seed())
		table := pool.Table{Regions: []pool.Region{{Name: "eu"}, {Name: "us", Tag: [8]byte{1}}, {Name: "asia", Tag: [8]byte{2}}}}
		for i := range 9 {
			model, region := i%3, table.Regions[i/3].Name
			var seats []attest.Seat
			for seat := i * 2000 / 9; seat < (i+1)*2000/9; seat++ {
				if m.Seats[seat].State != manifest.Out {
					m.Seats[seat].Release += uint8(2 * model)
				}
				if seat%50 != 49 {
					seats = append(seats, attest.Seat(seat))
				}
			}
			name := []string{"chat", "vision", "embeddings"}[model]
			table.Pools = append(table.Pools, pool.Pool{
				Name: fmt.Sprint(name, "-", region), Models: []string{name}, Region: region,
				Roster: manifest.NewRoster(seats...), Releases: m.Releases[2*model : 2*model+2], LeastLive: 100,
			})
		}
		f.ApprovePools(m, table)
	})
	f.Root.MinLiveSeats = 100
	return f
}

func TestAViewOfNinePoolsFits(t *testing.T) {
	f := ninePools()
	v := f.Log.View(1, 1, start)
	v.Checkpoint.Cosignatures = v.Checkpoint.Cosignatures[:f.Root.WitnessQuorum]
	v.Manifest.Proof, v.Consistency = make([]tlog.Hash, 19), make([]tlog.Hash, 21)
	size := len(prover.Marshal(v))
	t.Logf("%d bytes", size)
	if size > 6500 {
		t.Errorf("the view has %d bytes with its proofs", size)
	}
}

func TestAViewsOwnSeatsAreThoseOfItsFirstPool(t *testing.T) {
	f := ninePools()
	v, err := view.Verify(f.Root, view.Memory{}, prover.Marshal(f.Log.View(0, 1, start)), start)
	if err != nil {
		t.Fatal(err)
	}
	if last := v.LiveSeat(v.LiveSeats() - 1); last >= 2000/9 {
		t.Errorf("it may draw seat %d", last)
	}
}
