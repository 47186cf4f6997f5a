package journal

import (
	"cmp"
	"os"
	"reflect"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

func TestAStateWithReplacementsStaysReadable(t *testing.T) {
	want := sample
	want.Machines[2].Replacement = 987654321
	staysReadable(t, "testdata/v1-replacements", want)
}

func TestAStateWithSourcesStaysReadable(t *testing.T) {
	want := sample
	want.Numbers, want.Sources[2] = [core.MaxReplicas]core.RunNumber{7, 8, 9}, core.Source{Run: 11, Mark: 12, By: 6}
	staysReadable(t, "testdata/v1-sources", want)
}

func TestAStateWithAnAccusationStaysReadable(t *testing.T) {
	want := sample
	want.Numbers = [core.MaxReplicas]core.RunNumber{7, 8, 9}
	want.Accusation.Seen[2], want.Accusation.OldPeers = core.Sighting{Run: 11, Mark: 12, Replacement: 13, Number: 6}, 1<<2
	staysReadable(t, "testdata/v1-accusation", want)
}

func staysReadable(t *testing.T, fixture string, want core.State) {
	fresh, stored := cmp.Or(*write, t.TempDir()), t.TempDir()
	j, _, _ := open(t, fresh)
	must(t, j.Append(core.Commit{State: &want}))
	must(t, j.Append(commit(five, 0, 20)))
	must(t, os.CopyFS(stored, os.DirFS(fixture)))
	want.Marks[1] = 20
	for _, dir := range []string{stored, fresh} {
		if _, r, why := open(t, dir); why != "" || !reflect.DeepEqual(r.State(), want) || r.Held(five) != 20 {
			t.Errorf("damage %q, holds %d, state %+v", why, r.Held(five), r.State())
		}
	}
}
