package collateral

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/testkit/vectors"
	"larchmere.example/blindlot/internal/verify/evidence"
)

var (
	today   = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	allWell = simvendor.Bulletin{From: today, Until: today.AddDate(0, 1, 0), Chips: 1, Patch: 5}
)

func setOf(t testing.TB, folders ...map[string][]byte) *Set {
	t.Helper()
	s := newSet()
	for _, files := range folders {
		for name, data := range files {
			if err := s.reader(path.Ext(name))(data); err != nil {
				t.Fatal(name, err)
			}
		}
	}
	return s
}

func TestRealCollateral(t *testing.T) {
	read := func(name string) []byte { return vectors.Read(t, "hardware/"+name) }
	amd := map[string][]byte{"genoa.crl": read("snp/crl/genoa.der"), "milan.crl": read("snp/crl/milan.der")}
	for product, want := range amdRoots {
		amd[product+".pem"] = read("snp/roots/" + product + ".pem")
		root := setOf(t, map[string][]byte{".pem": amd[product+".pem"]}).certificates[1]
		if got := fmt.Sprintf("%x", sha256.Sum256(root.RawSubjectPublicKeyInfo)); got != want {
			t.Errorf("the root of %s is %s", product, got)
		}
	}
	s := setOf(t, amd)
	for _, list := range s.lists {
		product := map[string]string{"ARK-Milan": "milan", "ARK-Genoa": "genoa"}[list.Issuer.CommonName]
		for at, want := range map[time.Time]error{list.ThisUpdate: nil, list.NextUpdate: ErrExpired} {
			if err := s.checkAMD(evidence.RealVendors(), product, at); !errors.Is(err, want) {
				t.Errorf("%s at %s: got %v, want %v", product, at, err, want)
			}
		}
		if err := s.checkAMD(evidence.RealVendors(), "turin", list.ThisUpdate); !errors.Is(err, ErrMissing) {
			t.Errorf("under another product's list: %v", err)
		}
	}
	for _, c := range []struct {
		quote, collateral, date string
		want                    error
	}{
		{"v4", "v4", "2025-07-01", nil},
		{"v4", "v4", "2025-07-20", ErrExpired},
		{"v4-no-collateral", "v4", "2025-07-01", evidence.Debuggable},
		{"v4", "v5-outdated", "2026-03-01", ErrMissing}, // Current tables, for another kind of platform.
		{"v5-outdated", "v5-outdated", "2026-03-01", ErrOutOfDate},
		{"v5-extended", "v5-extended", "2026-10-20", nil},
	} {
		at, _ := time.Parse(time.DateOnly, c.date)
		r, err := evidence.Verify(evidence.RealVendors(), read("tdx/"+c.quote+"/quote.bin"), nil, at)
		if err == nil {
			err = setOf(t, map[string][]byte{".json": read("tdx/" + c.collateral + "/collateral.json")}).CheckChip(evidence.RealVendors(), r, at)
		}
		if !errors.Is(err, c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

// simulated returns a check of one machine's AMD chip, Intel chip and GPU.
func simulated() func(*Set) [3]error {
	v, m := simvendor.Public(), simvendor.MachineOf(evidence.SEVSNP, 0)
	keys, gpus := v.Keys(), v.GPUs(m, [32]byte{})
	report, certificate := v.Report(m)
	amd, _ := evidence.Verify(keys, report, certificate, today)
	intel, _ := evidence.Verify(keys, v.TDX(m.Guest), nil, today)
	return func(s *Set) [3]error {
		s.gpus[sha256.Sum256(gpus)] = gpus
		_, err := s.CheckGPUs(keys, sha256.Sum256(gpus), today)
		return [3]error{s.CheckChip(keys, amd, today), s.CheckChip(keys, intel, today), err}
	}
}

func TestOnlyCurrentAndSignedGoodNewsPasses(t *testing.T) {
	with := func(change func(*simvendor.Bulletin)) map[string][]byte {
		b := allWell
		change(&b)
		return simvendor.Public().Collateral(b)
	}
	good := with(func(b *simvendor.Bulletin) { b.From = today.Add(-time.Hour) })
	expired := with(func(b *simvendor.Bulletin) { b.From, b.Until = today.AddDate(0, -1, 0), today })
	revoked := with(func(b *simvendor.Bulletin) { b.Revoked, b.RevokeAMD = []uint32{1}, true })
	raised := with(func(b *simvendor.Bulletin) { b.Patch++ })
	edited := maps.Clone(raised)
	edited["intel.json"] = bytes.ReplaceAll(raised["intel.json"], []byte("OutOfDate"), []byte("UpToDate"))
	check, all := simulated(), func(err error) [3]error { return [3]error{err, err, err} }
	for name, c := range map[string]struct {
		set  *Set
		want [3]error
	}{
		"good news":                   {setOf(t, good), all(nil)},
		"beside expired files":        {setOf(t, expired, good), all(nil)},
		"another chip revoked":        {setOf(t, with(func(b *simvendor.Bulletin) { b.Chips, b.Revoked = 2, []uint32{2} })), all(nil)},
		"nothing":                     {setOf(t), all(ErrMissing)},
		"a stranger's":                {setOf(t, simvendor.New(today).Collateral(allWell)), all(ErrMissing)},
		"expired":                     {setOf(t, expired), all(ErrExpired)},
		"revoked, beside older files": {setOf(t, good, revoked, good), all(ErrRevoked)},
		"a newer patch":               {setOf(t, good, raised), [3]error{1: ErrOutOfDate}},
		"an edited table":             {setOf(t, edited), [3]error{1: ErrMissing}},
	} {
		for i, err := range check(c.set) {
			if !errors.Is(err, c.want[i]) {
				t.Errorf("%s, vendor %d: got %v, want %v", name, i, err, c.want[i])
			}
		}
	}
}

// No further file may crash a parser, or hide a revocation.
func FuzzLoad(f *testing.F) {
	earlier, bad := allWell, allWell
	earlier.From, bad.Revoked, bad.RevokeAMD = today.Add(-time.Hour), []uint32{1}, true
	for name, data := range simvendor.Public().Collateral(earlier) {
		f.Add(path.Ext(name), data)
	}
	check, revoked := simulated(), simvendor.Public().Collateral(bad)
	f.Fuzz(func(t *testing.T, suffix string, data []byte) {
		s := setOf(t, revoked)
		if add := s.reader(suffix); add == nil || add(data) != nil {
			return
		}
		for i, err := range check(s) {
			if !errors.Is(err, ErrRevoked) {
				t.Fatalf("vendor %d: %v", i, err)
			}
		}
	})
}
