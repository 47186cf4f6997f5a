package memo

import (
	"encoding/hex"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

func TestOrdersKeepTheirEncoding(t *testing.T) {
	const first = "0000000000000007" + "00020110" + "020100" + "0000000000000009" + "0000000df8475800" + "000000003b9aca00" + "0000000000000003" + "00020104"
	want := Orders{At: 7, Leaving: manifest.NewRoster(4), Rollout: RolloutOrder{
		Target: 2, From: 1, Start: 9, Over: time.Minute, Period: time.Second, Waves: 3, Except: manifest.NewRoster(2),
	}}
	m := &manifest.Manifest{Releases: make([]attest.Measurement, 2)}
	SetOrders(m, want)
	value := m.Extension(extensionOrders)
	if got := hex.EncodeToString(value); got != first || OrdersOf(m) != want {
		t.Fatalf("they are encoded as %s, and read as %+v", got, OrdersOf(m))
	}
	for n := range value {
		if m.SetExtension(extensionOrders, value[:n]); OrdersOf(m).Rollout.Target != 0 {
			t.Errorf("%d bytes make a rollout", n)
		}
	}
	SetOrders(m, want)
	if m.Releases = m.Releases[:1]; OrdersOf(m) != (Orders{}) {
		t.Error("a rollout to a release that is not listed is taken")
	}
	if SetOrders(m, Orders{At: 8}); len(m.Extensions) > 0 {
		t.Error("no orders take room")
	}
}

func TestTheFirstFormatOfPoolsRolloutsIsStillRead(t *testing.T) {
	first, _ := hex.DecodeString("03" + "020100" + "0000000000000009" + "0000000df8475800" + "000000003b9aca00" + "0000000000000003" + "00020104")
	want := RolloutOrder{Target: 2, From: 1, Start: 9, Over: time.Minute, Period: time.Second, Waves: 3, Except: manifest.NewRoster(2)}
	m := &manifest.Manifest{Releases: make([]attest.Measurement, 2)}
	if m.SetExtension(27, first); len(PoolRollouts(m)) != 1 || PoolRollouts(m)[3] != want {
		t.Errorf("got %+v", PoolRollouts(m))
	}
}
