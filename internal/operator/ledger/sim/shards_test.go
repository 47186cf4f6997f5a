package sim

import (
	"fmt"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// twoShards plays two shards that have different digest keys of one ID. Every token is spent through
// a gateway with each key, and those gateways, like an earlier release's, check nothing against the log.
func twoShards(seed uint64) (accepts int, err error) {
	keys := [2]uint64{loggedKey, loggedKey + 1}
	var shards [2]*world
	for i := range shards {
		shards[i] = newWorld(2*seed+uint64(i), silent)
		shards[i].key = keys[i]
		shards[i].begin()
		defer shards[i].end()
	}
	var tokens [][2]uint64 // each token's digest under each key
	for range 200 {
		digests := [2]uint64{shards[0].Uint64(), shards[0].Uint64()}
		tokens = append(tokens, digests)
		for i, w := range shards {
			w.play(func() {
				for gateway, digest := range digests {
					if t := terms(core.Tokens, w.issuing); digest%2 == uint64(i) {
						w.spend(core.Spend{Epoch: t.Epoch, Seal: t.Map ^ keys[gateway], Digest: digest}, -1)
					}
				}
			})
			if w.failure != nil {
				return 0, w.failure
			}
		}
	}
	for _, digests := range tokens {
		times := 0
		for _, digest := range digests {
			if _, accepted := shards[digest%2].accepted[digest]; accepted {
				times++
			}
		}
		if times > 1 {
			return 0, fmt.Errorf("accepted twice: the token with the digests %x", digests)
		}
		accepts += times
	}
	return accepts, nil
}

func TestSchedulesOfTwoShardsWithDifferentKeys(t *testing.T) {
	total := 0
	for n := range *schedules / 10 {
		accepts, err := twoShards(*firstSeed + n)
		if err != nil {
			t.Fatalf("seed %d: %v", *firstSeed+n, err)
		}
		total += accepts
	}
	if *schedules >= 100 && total == 0 {
		t.Error("the shard that has the log's key accepted nothing")
	}
}
