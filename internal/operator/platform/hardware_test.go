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
	honest := func(_ context.Context, _ chip.DeviceKind, nonce [32]byte) ([]byte, error) {
		return vendor.GPUs(m, nonce), nil
	}
	earlier, err := challengeGPUs(t.Context(), honest, simvendor.References(0), vendor.Keys(), now)
	if err != nil {
		t.Fatal(err)
	}
	replay := func(context.Context, chip.DeviceKind, [32]byte) ([]byte, error) { return earlier, nil }
	if _, err := challengeGPUs(t.Context(), replay, simvendor.References(0), vendor.Keys(), now); !errors.Is(err, evidence.WrongData) {
		t.Errorf("earlier evidence: %v", err)
	}
	if _, err := challengeGPUs(t.Context(), honest, simvendor.References(0), evidence.RealVendors(), now); !errors.Is(err, evidence.NotGenuine) {
		t.Errorf("a simulated GPU beside a real chip: %v", err)
	}
}

// A genuine device signs whatever it has loaded, so only the reference values show that it runs what NVIDIA released.
func TestEachGPUAndSwitchMustMatchTheReferenceValues(t *testing.T) {
	now, vendor := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), simvendor.Public()
	alter := func(report []byte) {
		const afterNonce = 4 + 32
		_, measurement, _ := bytes.Cut(report[afterNonce:], []byte{1, 1, 51, 0, 1, 48, 0}) // the head of its block
		copy(measurement[:48], "not what NVIDIA has released")
	}
	type machine map[chip.DeviceKind][]gpu.Evidence
	for name, c := range map[string]struct {
		change func(m machine, nonce [32]byte)
		want   error
	}{
		"as released":          {func(machine, [32]byte) {}, nil},
		"an altered GPU":       {func(m machine, n [32]byte) { m[chip.GPU][1] = vendor.GPU(1, 1, n, alter) }, evidence.WrongImage},
		"an altered switch":    {func(m machine, n [32]byte) { m[chip.Switch][1] = vendor.Switch(1, 3, n, alter) }, evidence.WrongImage},
		"a replayed switch":    {func(m machine, _ [32]byte) { m[chip.Switch][1] = vendor.Switch(1, 3, [32]byte{}, nil) }, evidence.WrongData},
		"a hidden switch":      {func(m machine, _ [32]byte) { m[chip.Switch] = m[chip.Switch][:1] }, evidence.WrongChip},
		"one switch twice":     {func(m machine, _ [32]byte) { m[chip.Switch][1] = m[chip.Switch][0] }, evidence.WrongChip},
		"GPUs as the switches": {func(m machine, _ [32]byte) { m[chip.Switch] = m[chip.GPU] }, evidence.WrongChip},
		"switches as the GPUs": {func(m machine, _ [32]byte) { m[chip.GPU] = m[chip.Switch] }, evidence.WrongChip},
	} {
		collect := func(_ context.Context, kind chip.DeviceKind, nonce [32]byte) ([]byte, error) {
			m := machine{
				chip.GPU:    {vendor.GPU(1, 0, nonce, nil), vendor.GPU(1, 1, nonce, nil)},
				chip.Switch: {vendor.Switch(1, 2, nonce, nil), vendor.Switch(1, 3, nonce, nil)},
			}
			c.change(m, nonce)
			return json.Marshal(gpu.Collection{Devices: m[kind]})
		}
		if _, err := challengeGPUs(t.Context(), collect, simvendor.References(2), vendor.Keys(), now); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestAPlatformReportsItsGuestBeforeTheRootDemandsHardware(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	f, path := viewtest.NewFleet(2, now), filepath.Join(t.TempDir(), "machine.json")
	f.DemandHardware(evidence.SEVSNP)
	f.Root.Hardware = false
	unpatched := f.Machine(0)
	unpatched.Patch--
	if err := configfile.Save(path, unpatched); err != nil {
		t.Fatal(err)
	}
	seat := SeatConfig{Certificate: f.Certificate(0), Config: chip.Config{SimulatedMachine: config.Path(path)}}
	if _, report, err := seat.bundle(f.SeatKey(0), f.Quote(0, make([]byte, attest.MaxHPKEKeySize), now), f.Snapshot(now), now); report == nil || err != nil {
		t.Errorf("got the report %v, and %v", report, err)
	}
}
