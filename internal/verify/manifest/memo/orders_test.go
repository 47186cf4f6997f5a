package memo

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

const (
	terms       = "0000000000000009" + "0000000df8475800" + "000000003b9aca00" + "0000000000000003" + "00020104"
	firstOrders = "0000000000000007" + "00020110" + "02" +
		"00000001" + "01" + "00000003" + "00020104" + "00" + "000100" + "00000002" + "00000001" + "020100" + terms +
		"00000004" + "00" + "01" + "00020110" + "00000000"
)

var rollout = RolloutOrder{Target: 2, From: 1, Start: 9, Over: time.Minute, Period: time.Second, Waves: 3, Except: manifest.NewRoster(2)}

func with(extensions map[manifest.ExtensionType]string) *manifest.Manifest {
	m := &manifest.Manifest{Releases: []attest.Measurement{{1}, {2}}}
	for kind, text := range extensions {
		value, _ := hex.DecodeString(text)
		m.SetExtension(kind, value)
	}
	return m
}

func byFirstByte(m attest.Measurement) Release { return Release(m[0]) }

func TestTheFirstFormatOfOrdersIsStillRead(t *testing.T) {
	halted := rollout
	halted.Outcome, halted.Force = Halted, true
	want := Orders{At: 7, Held: manifest.NewRoster(4), Pools: []PoolOrders{
		{Release: 1, Exceptions: []Exception{{3, manifest.NewRoster(2)}}, Rollout: halted},
		{Release: 4, Unsettled: true, Undrawn: manifest.NewRoster(4)},
	}}
	m := with(map[manifest.ExtensionType]string{25: "00", 27: "00"})
	SetOrders(m, want)
	if got := hex.EncodeToString(m.Extension(34)); got != firstOrders || len(m.Extensions) != 1 || !reflect.DeepEqual(OrdersOf(m), want) {
		t.Fatalf("they are encoded as %s, and read as %+v", got, OrdersOf(m))
	}
	for n := 0; n < len(firstOrders); n += 2 {
		if OrdersOf(with(map[manifest.ExtensionType]string{34: firstOrders[:n]})).Pools != nil {
			t.Errorf("%d bytes make orders", n/2)
		}
	}
}

func TestTheFirstFormatOfUnfinishedOrdersIsStillRead(t *testing.T) {
	const first = "0000000000000007" + "00020110" + "020100" + terms
	m := with(map[manifest.ExtensionType]string{25: first, 27: "03" + "020100" + terms})
	want := Unfinished{At: 7, Leaving: manifest.NewRoster(4), Rollouts: map[int]RolloutOrder{0: rollout, 3: rollout}}
	if got := UnfinishedOf(m, byFirstByte); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
	if m.Releases = m.Releases[:1]; UnfinishedOf(m, byFirstByte).At != 0 {
		t.Error("a rollout to a release that is not listed is taken")
	}
	for n := 0; n < len(first); n += 2 {
		if len(UnfinishedOf(with(map[manifest.ExtensionType]string{25: first[:n]}), byFirstByte).Rollouts) > 0 {
			t.Errorf("%d bytes make a rollout", n/2)
		}
	}
}

func FuzzOrders(f *testing.F) {
	f.Add(with(map[manifest.ExtensionType]string{34: firstOrders}).Extension(34))
	f.Fuzz(func(t *testing.T, value []byte) {
		m := with(nil)
		m.SetExtension(extensionUnfinished, value)
		UnfinishedOf(m, byFirstByte)
		if m.SetExtension(extensionOrders, value); OrdersOf(m).Pools == nil {
			return
		}
		if SetOrders(m, OrdersOf(m)); !bytes.Equal(m.Extension(extensionOrders), value) {
			t.Fatalf("%x is a second encoding of %x", value, m.Extension(extensionOrders))
		}
	})
}
