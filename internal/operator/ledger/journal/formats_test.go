package journal

import (
	"cmp"
	"os"
	"reflect"
	"testing"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

func TestAStateWithReplacementsStaysReadable(t *testing.T) {
	want := sample
	want.Machines[2].Replacement = 987654321
	staysReadable(t, "testdata/v1-replacements", want)
}

// Release 3c689641 stored notes on old disks after a state. They are skipped.
func TestAStateWithSourcesOrAnAccusationStaysReadable(t *testing.T) {
	staysReadable(t, "testdata/v1-sources", sample)
	staysReadable(t, "testdata/v1-accusation", sample)
}

func TestAStateWithALifeAndASealStaysReadable(t *testing.T) {
	want := sample
	want.Life, want.Marks, want.Withdrawn = 4, [core.MaxReplicas]core.Mark{}, [4]core.RunID{31, 32}
	want.Seal = &founding.Seal{Life: 4, Vector: lives.Vector{{ID: 41}, {Number: 2, ID: 42}, {Generation: 2, Number: 1, ID: 43}}}
	claims := core.Batch{Epoch: core.Epoch{Kind: core.Claims, Number: day.Number}, Digests: []uint64{1, 5, 2, 5, 2, 6}}
	staysReadable(t, "testdata/v1-lives", want, claims)
}

func staysReadable(t *testing.T, fixture string, want core.State, claims ...core.Batch) {
	fresh, stored := cmp.Or(*write, t.TempDir()), t.TempDir()
	j, _, _ := open(t, fresh)
	must(t, add(j, core.Commit{State: &want, Batches: claims}))
	must(t, add(j, commit(five, 0, 20)))
	must(t, os.CopyFS(stored, os.DirFS(fixture)))
	if want.Life == 0 {
		want.Marks[1] = 20
	}
	for _, dir := range []string{stored, fresh} {
		if _, r, why := open(t, dir); why != "" || !reflect.DeepEqual(r.State(), want) || r.Held(five) != 20 || r.Held(day) != 2*len(claims) {
			t.Errorf("damage %q, holds %d, state %+v", why, r.Held(five), r.State())
		}
	}
}
