package view_test

import (
	"fmt"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

// ninePools divides 2,000 seats among three models in three regions. Each model is halfway through a rollout.
func ninePools() *viewtest.Fleet {
	f := midRollout(2000, 2)
	f.Log.Update(func(m *manifest.Manifest) {
		m.Releases = append(m.Releases, viewtest.Seed(), viewtest.Seed(), viewtest.Seed(), viewtest.Seed())
		var table pool.Table
		for i := range 9 {
			model, region := i%3, []string{"eu", "us", "asia"}[i/3]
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
		giveShards(m, table.Pools.Regions())
	})
	f.Root.MinLiveSeats = 100
	return f
}

// giveShards opens all six epochs, with five shards of five replicas in each region.
func giveShards(m *manifest.Manifest, regions []string) {
	var all homes.List
	members := ledgerterms.ShardMembers{}
	for _, region := range regions {
		home := homes.Home{Tag: pool.TagOf(region, regions[0])}
		for range 5 {
			shard, replicas := uint16(len(members)), ledgerterms.Members{Quorum: 3}
			for _, letter := range "abcde" {
				replicas.Names = append(replicas.Names, fmt.Sprintf("ledger-%d%c", shard, letter))
			}
			home.Shards, members[shard] = append(home.Shards, shard), replicas
		}
		all = append(all, home)
	}
	var open []homes.Epoch
	for i := range uint32(6) {
		open = append(open, homes.Epoch{LedgerEpoch: manifest.LedgerEpoch{Kind: manifest.LedgerKind(1 + i/3), Number: i % 3}, Homes: all})
	}
	homes.SetEpochs(m, open)
	amend.SetShardMembers(m, members)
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
