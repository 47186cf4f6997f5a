package manifest_test

import (
	"bytes"
	"reflect"
	"testing"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
)

const firstMembers = "\x02" + "\x00\x01\x00\x02\x03\x01a\x01b\x01c" + "\x01\x00\x00\x03\x05\x01v\x01w\x01x\x01y\x02zz"

func TestTheFirstFormatOfShardMembersIsStillRead(t *testing.T) {
	want := ledgerterms.ShardMembers{1: {Quorum: 2, Names: []string{"a", "b", "c"}}, 256: {Quorum: 3, Names: []string{"v", "w", "x", "y", "zz"}}}
	m := &manifest.Manifest{Ledger: []manifest.LedgerEpoch{{Shards: []uint16{1, 256}}}}
	unlisted := m.Ledger[0]
	amend.SetShardMembers(m, want)
	listed := m.Ledger[0]
	if got := m.Extension(19); string(got) != firstMembers || !reflect.DeepEqual(ledgerterms.MembersOf(listed), want) {
		t.Errorf("got %q, read as %v", got, ledgerterms.MembersOf(listed))
	}
	amend.SetShardMembers(m, ledgerterms.ShardMembers{1: {Quorum: 2, Names: []string{"a", "c", "b"}}})
	if !amend.SameEpoch(unlisted, listed) || amend.SameEpoch(listed, m.Ledger[0]) {
		t.Error("an epoch may gain its members, and never change them")
	}
}

func FuzzShardMembers(f *testing.F) {
	f.Add([]byte(firstMembers))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m manifest.Manifest
		m.SetExtension(manifest.ExtensionMembers, data)
		amend.SetShardMembers(&m, ledgerterms.MembersIn(&m))
		once := m.Extension(manifest.ExtensionMembers)
		if amend.SetShardMembers(&m, ledgerterms.MembersIn(&m)); !bytes.Equal(m.Extension(manifest.ExtensionMembers), once) {
			t.Errorf("%x changes each time that it is written", data)
		}
	})
}

func TestAParsedEpochIsBoundToItsKeyCheck(t *testing.T) {
	m := &manifest.Manifest{Ledger: []manifest.LedgerEpoch{{Number: 1, Shards: []uint16{0}, DigestKey: 2}, {Number: 2, Shards: []uint16{0}, DigestKey: 3}}}
	amend.SetDigestChecks(m, ledgerterms.DigestChecks{1: 10, 2: 1 << 63})
	entry, _ := logentry.Marshal(m) // Parse refuses what it fails to write.
	parsed, err := manifest.Parse(entry)
	if err != nil {
		t.Fatal(err)
	}
	bound := parsed.Ledger[0]
	if !amend.Admits(bound, 1<<63) || amend.Admits(bound, 10) || !amend.Admits(parsed.Ledger[1], 10) {
		t.Errorf("the epochs are bound to %d and %d", ledgerterms.KeyCheckOf(bound), ledgerterms.KeyCheckOf(parsed.Ledger[1]))
	}
	if n := testing.AllocsPerRun(10, func() { amend.Admits(bound, 10) }); n != 0 {
		t.Errorf("a spend's check allocates %v times", n)
	}
	for whole := bound.RawChecks; bound.RawChecks != ""; {
		if bound.RawChecks = bound.RawChecks[:len(bound.RawChecks)-1]; ledgerterms.KeyCheckOf(bound) != 0 {
			t.Errorf("%x was read as a part of %x", bound.RawChecks, whole)
		}
	}
}
