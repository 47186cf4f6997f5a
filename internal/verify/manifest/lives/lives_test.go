package lives

import (
	"encoding/hex"
	"reflect"
	"testing"

	"larchmere.example/blindlot/internal/verify/manifest"
)

// The hex is never made again: a log's entries must be readable for ever.
func TestTheFirstFormatIsReadAndWritten(t *testing.T) {
	const stored = "01" + "00000002" + "0024" + "0003" + "00000004" + "05" + "00000008" + "00000007" +
		"02" + "0000" + "0000000000000000" + "0001" + "00000000000000ff" + "01" + "0000515f" + "02"
	want := Record{Required: true, Floor: 2, Breaks: []Breaks{{20831, 2}}, Lives: []Life{
		{Shard: 3, Number: 4, Origin: Broken, First: 8, Last: 7, Founders: Vector{1: {Generation: 1, ID: 255}}},
	}}
	var m manifest.Manifest
	if Set(&m, want); hex.EncodeToString(m.Extension(extension)) != stored || !reflect.DeepEqual(In(&m), want) {
		t.Fatalf("%x reads as %+v", m.Extension(extension), In(&m))
	}
	for whole, n := m.Extension(extension), 0; n < len(whole); n++ {
		m.SetExtension(extension, whole[:n])
		if _, err := Read(&m); err == nil || Of(&m, 3).Origin != Unborn {
			t.Errorf("%d bytes give %+v, %v", n, Of(&m, 3), err)
		}
	}
}

// The hex is never made again.
func TestAbsenteesFollowTheFirstFormat(t *testing.T) {
	const first = "01" + "00000000" + "0010" + "0003" + "00000004" + "04" + "00000001" + "00000007" + "00" + "00"
	const absentees = "0016" + "0003" + "02" + "01" + "00000002" + "0001" + "00000005" + "00000000000000ff"
	want := Record{Required: true, Lives: []Life{{Shard: 3, Number: 4, Origin: Sealed, First: 1, Last: 7}}}
	want.Lives[0].Absentees[2] = Absentee{Life: 2, Run: Run{Generation: 1, Number: 5, ID: 255}, Awaited: true}
	var m manifest.Manifest
	if Set(&m, want); hex.EncodeToString(m.Extension(extension)) != first+absentees || !reflect.DeepEqual(In(&m), want) {
		t.Fatalf("%x reads as %+v", m.Extension(extension), In(&m))
	}
	for whole, n := m.Extension(extension), len(first)/2+1; n < len(whole); n++ {
		m.SetExtension(extension, whole[:n])
		if _, err := Read(&m); err == nil {
			t.Errorf("%d bytes are read", n)
		}
	}
}

func TestAShardThatIsNotListed(t *testing.T) {
	m := &manifest.Manifest{Token: manifest.TokenKey{Epoch: 7}}
	if life := Of(m, 1); !life.TrustsDisks() || !life.Has(6) || !life.Has(7) || life.Has(8) {
		t.Errorf("in an upgrade: %+v", life)
	}
	r := Record{Required: true}
	r.Put(Life{Shard: 2, Number: 1, Origin: New})
	r.Put(Life{Shard: 1, Number: 5, Origin: Sealed})
	r.Retire(func(shard uint16) bool { return shard == 1 })
	Set(m, r)
	if life := Of(m, 1); life.Origin != Unborn || life.Has(7) || life.Number != 6 || Of(m, 2).Origin != New {
		t.Errorf("after a retired shard of its number: %+v", life)
	}
}
