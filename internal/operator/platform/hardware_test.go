package platform

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/operator/platform/chip"
	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/gpu"
)

func TestAPlatformQuotesOnlyWhatPhonesAccept(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, kind := range []evidence.Kind{evidence.SEVSNP, evidence.TDX} {
		f, path := viewtest.NewFleet(2, now), filepath.Join(t.TempDir(), "machine.json")
		chipless := f.Certificate(0)
		f.DemandHardware(kind)
		seat := SeatConfig{Certificate: f.Certificate(0), Config: chip.Config{SimulatedMachine: config.Path(path)}}
		quote := func() ([]byte, error) {
			bundle, _, err := seat.bundle(f.SeatKey(0), f.Quote(0, make([]byte, attest.MaxHPKEKeySize), now), f.Snapshot(now), now)
			return bundle, err
		}
		for want, change := range map[error]func(*simvendor.Machine){
			nil:                 func(*simvendor.Machine) {},
			evidence.WrongChip:  func(m *simvendor.Machine) { m.Chip++ },
			evidence.Debuggable: func(m *simvendor.Machine) { m.Debug = true },
			evidence.OldPatch:   func(m *simvendor.Machine) { m.Patch-- },
			evidence.WrongImage: func(m *simvendor.Machine) { m.Image++ },
		} {
			m := f.Machine(0)
			change(&m)
			if err := configfile.Save(path, m); err != nil {
				t.Fatal(err)
			}
			bundle, err := quote()
			if err == nil {
				_, err = f.Verified(now).Admit(0, bundle, now)
			}
			if !errors.Is(err, want) || want != nil && (bundle != nil || !errors.Is(err, errUnfit)) {
				t.Errorf("%s: got %v, want %v", kind, err, want)
			}
		}
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
		if _, err := quote(); !errors.Is(err, errNoReport) || errors.Is(err, errUnfit) {
			t.Errorf("%s: a chip that does not answer: %v", kind, err)
		}
		seat.Certificate = chipless
		if _, err := quote(); !errors.Is(err, errUnfit) {
			t.Errorf("%s: a seat with no chip: %v", kind, err)
		}
	}
}

func TestAPlatformDoesNotQuoteUnderARetiredAuthority(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	f := viewtest.NewFleet(2, now)
	seat, successor := SeatConfig{Certificate: f.Certificate(0)}, attester.NewAuthoritySigner(viewtest.Seed()).Key()
	for _, c := range []struct {
		authorities []attest.AuthorityKey
		want        error
	}{{[]attest.AuthorityKey{successor, f.Authority.Key()}, nil}, {[]attest.AuthorityKey{successor}, errUnfit}} {
		f.Root.HardwareAuthorities = c.authorities
		_, _, err := seat.bundle(f.SeatKey(0), f.Quote(0, make([]byte, attest.MaxHPKEKeySize), now), f.Snapshot(now), now)
		if !errors.Is(err, c.want) {
			t.Errorf("under %d authorities: got %v, want %v", len(c.authorities), err, c.want)
		}
	}
}

func TestEachGPUMustAnswerANewNonce(t *testing.T) {
	now, vendor, m := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), simvendor.Public(), simvendor.Machine{GPUs: 2}
	honest := func(_ context.Context, nonce [32]byte) ([]byte, error) { return vendor.GPUs(m, nonce), nil }
	earlier, err := challengeGPUs(t.Context(), honest, vendor.Keys(), now)
	if err != nil {
		t.Fatal(err)
	}
	replay := func(context.Context, [32]byte) ([]byte, error) { return earlier, nil }
	if _, err := challengeGPUs(t.Context(), replay, vendor.Keys(), now); !errors.Is(err, evidence.WrongData) {
		t.Errorf("earlier evidence: %v", err)
	}
	if _, err := challengeGPUs(t.Context(), honest, evidence.RealVendors(), now); !errors.Is(err, evidence.NotGenuine) {
		t.Errorf("a simulated GPU beside a real chip: %v", err)
	}
}

// A genuine GPU signs whatever it has loaded. Only NVIDIA's reference values would show that this is not a released driver.
func TestKnownIssueAGPUPassesWithAnyMeasurement(t *testing.T) {
	now, vendor := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), simvendor.Public()
	altered := func(_ context.Context, nonce [32]byte) ([]byte, error) {
		e := vendor.GPU(1, 0, nonce, func(report []byte) {
			const afterNonce = 4 + len(nonce)
			_, measurement, found := bytes.Cut(report[afterNonce:], []byte{1, 1, 51, 0, 1, 48, 0}) // the head of its block
			if !found {
				t.Fatal("the report has no measurement")
			}
			copy(measurement[:48], "not what NVIDIA has released")
		})
		return json.Marshal(gpu.Collection{Devices: []gpu.Evidence{e}})
	}
	_, err := challengeGPUs(t.Context(), altered, vendor.Keys(), now)
	known.Issue(t, err == nil, "the platform's verdict on a GPU with an altered measurement is %v", err)
}
