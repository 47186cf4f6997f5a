package homes

import (
	"encoding/hex"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

var us, asia = pool.TagOf("us", "eu"), pool.TagOf("asia", "eu")

func epoch(kind manifest.LedgerKind, number uint32, homes ...Home) Epoch {
	return Epoch{manifest.LedgerEpoch{Kind: kind, Number: number}, append(List{{Shards: []uint16{0, 1}}}, homes...)}
}

// growing returns the manifest of a fleet whose second region opens with the next token key.
func growing() *manifest.Manifest {
	m, second := new(manifest.Manifest), Home{us, []uint16{2}}
	SetEpochs(m, []Epoch{epoch(manifest.Tokens, 1), epoch(manifest.Tokens, 2, second), epoch(manifest.Quota, 9, second)})
	return m
}

func shardMaps(m *manifest.Manifest) (text string) {
	for _, e := range m.Ledger {
		text += fmt.Sprint(e.Shards)
	}
	return text
}

func TestEachServerSeesOnlyItsOwnShards(t *testing.T) {
	m := growing()
	for who, c := range map[string]struct {
		sees *manifest.Manifest
		want string
	}{
		"the first region":        {At(m, pool.Tag{}), "[0 1][0 1][0 1]"},
		"the second":              {At(m, us), "[][2][2]"},
		"one that is not open":    {At(m, asia), "[][][]"},
		"a replica in the second": {AtShard(m, 2), "[][2][2]"},
		"an earlier release":      {m, "[0 1][65535 65535][0 1]"},
	} {
		if got := shardMaps(c.sees); got != c.want {
			t.Errorf("%s sees %s, want %s", who, got, c.want)
		}
	}
}

func TestATagThatAnEpochLacksLivesInTheFirstRegion(t *testing.T) {
	open := Epochs(growing())
	homeOf := func(epoch int, tag pool.Tag) pool.Tag {
		var nonce [32]byte
		copy(nonce[:], tag[:])
		return open[epoch].Homes.For(nonce)
	}
	got := []pool.Tag{homeOf(0, us), homeOf(1, us), homeOf(1, asia), homeOf(1, pool.Tag{1})}
	if !slices.Equal(got, []pool.Tag{{}, us, {}, {}}) {
		t.Errorf("got %x", got)
	}
}

func TestOnlyAnEpochOfQuotaMayGainAHome(t *testing.T) {
	second, moved := Home{us, []uint16{2}}, Home{us, []uint16{3}}
	for _, kind := range []manifest.LedgerKind{manifest.Tokens, manifest.Quota} {
		one, two := epoch(kind, 1), epoch(kind, 1, second)
		if two.Continues(one) != (kind == manifest.Quota) || one.Continues(two) || epoch(kind, 1, moved).Continues(two) || !two.Continues(two) {
			t.Errorf("a change to an epoch of %s was misjudged", kind)
		}
	}
}

func TestTheFirstFormatIsStillRead(t *testing.T) {
	const homes = "02" + "0000000000000000" + "0200000001" + "686f6d65e349da8e" + "010002"
	value, _ := hex.DecodeString("02" + "0100000002" + homes + "0200000009" + homes)
	m := growing()
	if m.SetExtension(28, value); shardMaps(At(m, us)) != "[][2][2]" || shardMaps(At(m, pool.Tag{})) != "[0 1][0 1][0 1]" {
		t.Errorf("got %+v", Epochs(m))
	}
}

func FuzzEpochs(f *testing.F) {
	f.Add(growing().Extension(extension))
	f.Fuzz(func(t *testing.T, value []byte) {
		m := growing()
		m.SetExtension(extension, value)
		read := Epochs(m)
		SetEpochs(m, read)
		if !slices.EqualFunc(Epochs(m), read, func(a, b Epoch) bool { return reflect.DeepEqual(a.Homes, b.Homes) }) {
			t.Errorf("the next manifest changes the homes of %+v", read)
		}
	})
}
