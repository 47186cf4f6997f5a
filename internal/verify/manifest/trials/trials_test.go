package trials_test

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
)

var (
	now  = time.Unix(1800000000, 0)
	list = trials.List{{Release: attest.Measurement{7}, Seats: manifest.FirstSeats(3), End: now}}
)

func signed() (*viewtest.Fleet, *manifest.Manifest) {
	f, s := viewtest.NewFleet(10, now), trials.Signed{List: list}
	m := f.Log.Manifest()
	for _, key := range f.Offline[:f.Root.RootThreshold] {
		drafting.SignTrials(&s, m.Approval, f.Root.Fleet, key)
	}
	trials.Set(m, s)
	return f, m
}

func TestTheFirstFormatOfTrials(t *testing.T) {
	m := new(manifest.Manifest)
	trials.Set(m, trials.Signed{List: list, Signatures: []manifest.ApprovalSignature{{9}}})
	want := "0107" + strings.Repeat("00", 31) + "00020107" + "000000006b49d200" + "0109" + strings.Repeat("00", 65)
	if got := hex.EncodeToString(m.Extension(44)); got != want {
		t.Errorf("got %s", got)
	}
}

func TestNoChangeToSignedTrialsCounts(t *testing.T) {
	f, m := signed()
	if got := trials.Of(m, f.Root); !got.Equal(list) {
		t.Fatalf("got %+v", got)
	}
	whole := m.Extension(44)
	for i := range whole {
		changed := slices.Clone(whole)
		changed[i] ^= 1
		if m.SetExtension(44, changed); trials.Of(m, f.Root) != nil {
			t.Errorf("byte %d can be changed", i)
		}
	}
}

func FuzzOf(f *testing.F) {
	fleet, m := signed()
	f.Add(m.Extension(44))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m.SetExtension(44, data); trials.Of(m, fleet.Root) != nil && !trials.Of(m, fleet.Root).Equal(list) {
			t.Errorf("%x passes for signed", data)
		}
	})
}
