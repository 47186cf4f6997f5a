package manifest_test

import (
	"bytes"
	"reflect"
	"testing"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
)

const firstMembers = "\x02" + "\x00\x01\x00\x02\x03\x01a\x01b\x01c" + "\x01\x00\x00\x03\x05\x01v\x01w\x01x\x01y\x02zz"

func TestTheFirstFormatOfShardMembersIsStillRead(t *testing.T) {
	want := manifest.ShardMembers{1: {Quorum: 2, Names: []string{"a", "b", "c"}}, 256: {Quorum: 3, Names: []string{"v", "w", "x", "y", "zz"}}}
	m := &manifest.Manifest{Ledger: []manifest.LedgerEpoch{{Shards: []uint16{1, 256}}}}
	unlisted := m.Ledger[0]
	amend.SetShardMembers(m, want)
	listed := m.Ledger[0]
	if got := m.Extension(19); string(got) != firstMembers || !reflect.DeepEqual(listed.Members, want) {
		t.Errorf("got %q, read as %v", got, listed.Members)
	}
	amend.SetShardMembers(m, manifest.ShardMembers{1: {Quorum: 2, Names: []string{"a", "c", "b"}}})
	if !amend.SameEpoch(unlisted, listed) || amend.SameEpoch(listed, m.Ledger[0]) {
		t.Error("an epoch may gain its members, and never change them")
	}
}

func FuzzShardMembers(f *testing.F) {
	f.Add([]byte(firstMembers))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m manifest.Manifest
		m.SetExtension(manifest.ExtensionMembers, data)
		amend.SetShardMembers(&m, m.ShardMembers())
		once := m.Extension(manifest.ExtensionMembers)
		if amend.SetShardMembers(&m, m.ShardMembers()); !bytes.Equal(m.Extension(manifest.ExtensionMembers), once) {
			t.Errorf("%x changes each time that it is written", data)
		}
	})
}
