package evidence_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/evidence/trim"
)

var (
	start  = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	vendor = sync.OnceValue(func() *simvendor.Vendor { return simvendor.New(start) })
	sound  = simvendor.Guest{Chip: 1, Image: 2, Patch: 5, Data: [64]byte{3}}
	kinds  = []evidence.Kind{evidence.SEVSNP, evidence.TDX}
)

func issue(v *simvendor.Vendor, kind evidence.Kind, g simvendor.Guest) (report, certificate []byte) {
	return v.Report(simvendor.Machine{Kind: kind, Guest: g})
}

// judge holds a guest's report to the policy that the sound guest just meets.
func judge(t *testing.T, kind evidence.Kind, g simvendor.Guest) error {
	t.Helper()
	verify := func(g simvendor.Guest) (*evidence.Report, error) {
		report, certificate := issue(vendor(), kind, g)
		return evidence.Verify(vendor().Keys(), report, certificate, start)
	}
	want, err := verify(sound)
	if err != nil {
		t.Fatal(err)
	}
	got, err := verify(g)
	if err != nil {
		return err
	}
	return got.Meets(evidence.Policy{
		Chip: want.Chip, Data: sound.Data, Terms: evidence.Terms{
			Images: []evidence.ApprovedImage{{Kind: kind}, {Kind: kind, Image: want.Image}},
			Floors: []evidence.Floor{{Kind: kind, Product: want.Product, Patch: want.Patch}},
		},
	})
}

func TestEachFaultHasItsOwnReason(t *testing.T) {
	set := func(place int, bits byte) func(*simvendor.Guest) {
		return func(g *simvendor.Guest) { g.Edit = func(b []byte) { b[place] ^= bits } }
	}
	setEnclave := func(place int, bits byte) func(*simvendor.Guest) {
		return func(g *simvendor.Guest) { g.EditEnclave = func(b []byte) { b[place] ^= bits } }
	}
	snp, tdx := kinds[:1], kinds[1:]
	for name, c := range map[string]struct {
		kinds  []evidence.Kind
		change func(*simvendor.Guest)
		want   error
	}{
		"no fault":                           {kinds, func(*simvendor.Guest) {}, nil},
		"a later patch":                      {kinds, func(g *simvendor.Guest) { g.Patch++ }, nil},
		"a genuine chip of another seat":     {kinds, func(g *simvendor.Guest) { g.Chip++ }, evidence.WrongChip},
		"no chip":                            {kinds, func(g *simvendor.Guest) { g.Chip = 0 }, evidence.NoChip},
		"another image":                      {kinds, func(g *simvendor.Guest) { g.Image++ }, evidence.WrongImage},
		"an old patch":                       {kinds, func(g *simvendor.Guest) { g.Patch-- }, evidence.OldPatch},
		"the report of an earlier quote":     {kinds, func(g *simvendor.Guest) { g.Data[63]++ }, evidence.WrongData},
		"debugging":                          {snp, set(0x0a, 8), evidence.Debuggable},
		"a migration agent":                  {snp, set(0x0a, 4), evidence.Debuggable},
		"a cloud's key":                      {snp, set(0x48, 4), evidence.NoChip},
		"a report that the host asked for":   {snp, set(0x33, 0xff), evidence.NotGenuine},
		"a report of a less privileged part": {snp, set(0x30, 1), evidence.NotGenuine},
		"memory that may have aliases":       {snp, set(0x40, 0x20), evidence.Debuggable},
		"the same in version 2":              {snp, func(g *simvendor.Guest) { g.Edit = func(b []byte) { b[0], b[0x40] = 2, 0 } }, evidence.Debuggable},
		"memory behind CXL":                  {snp, set(0x0a, 0x20), evidence.Debuggable},
		"a policy that is not known":         {snp, set(0x0b, 4), evidence.Debuggable},
		"a stricter policy":                  {snp, set(0x0a, 0xd0), nil},
		"devices that may enter guests":      {snp, set(0x40, 0x80), evidence.Debuggable},
		"a feature that is not known":        {snp, set(0x41, 1), evidence.Debuggable},
		"another algorithm":                  {snp, set(0x34, 2), evidence.Malformed},
		"a reserved field":                   {snp, set(0x208, 1), evidence.Malformed},
		"a patch that can be taken back":     {snp, set(0x1e7, 1), evidence.OldPatch},
		"a build that can be taken back":     {snp, set(0x1e8, 1), evidence.OldPatch},
		"firmware under its certificate":     {snp, func(g *simvendor.Guest) { g.Edit = func(b []byte) { b[0x3f], b[0x1e7] = 4, 4 } }, evidence.OldPatch},
		"a certificate of another level":     {snp, set(0x187, 2), evidence.OldPatch},
		"exceptions at the host's will":      {tdx, set(123, 0x10), evidence.Debuggable},
		"processor state that is not known":  {tdx, set(131, 1), evidence.Debuggable},
		"a chip that claims another's ID":    {snp, set(0x1a0, 2), evidence.NotGenuine},
		"a launch before the patch":          {snp, set(0x1f7, 1), evidence.OldPatch},
		"a newer version":                    {snp, set(0, 4), evidence.Malformed},
		"debugging of a trust domain":        {tdx, set(120, 1), evidence.Debuggable},
		"migration":                          {tdx, set(123, 0x20), evidence.Debuggable},
		"a kind of profiling yet to come":    {tdx, set(121, 1), evidence.Debuggable},
		"an attribute that is not known":     {tdx, set(123, 1), evidence.Debuggable},
		"protection keys":                    {tdx, set(123, 0x40), nil},
		"another's TDX module":               {tdx, set(64, 1), evidence.NotGenuine},
		"another kernel":                     {tdx, set(376, 1), evidence.WrongImage},
		"an old TDX module":                  {tdx, set(0, 1), evidence.OldPatch},
		"a module with no floor":             {tdx, set(1, 2), evidence.OldPatch},
		"another's quoting enclave":          {tdx, setEnclave(128, 1), evidence.NotGenuine},
		"another enclave of Intel's":         {tdx, setEnclave(256, 1), evidence.NotGenuine},
		"a quoting enclave under debugging":  {tdx, setEnclave(48, 2), evidence.NotGenuine},
		"a key that the enclave did not own": {tdx, setEnclave(320, 1), evidence.NotGenuine},
		"an old quoting enclave":             {tdx, setEnclave(258, 1), evidence.OldPatch},
		"old firmware that claims a patch": {snp, func(g *simvendor.Guest) {
			g.Patch--
			g.Edit = func(b []byte) {
				for _, tcb := range []int{0x38, 0x180, 0x1e0, 0x1f0} {
					copy(b[tcb:], slices.Repeat([]byte{9}, 8))
				}
			}
		}, evidence.OldPatch},
	} {
		for _, kind := range c.kinds {
			g := sound
			c.change(&g)
			if err := judge(t, kind, g); !errors.Is(err, c.want) {
				t.Errorf("%s, %s: got %v, want %v", kind, name, err, c.want)
			}
		}
	}
}

// Some of AMD's fixes raise no number of the patch level, and show only in the report's mitigation vector.
func TestAFloorCanAskForEachMitigation(t *testing.T) {
	verify := func(atLaunch, now byte) *evidence.Report {
		g := sound
		g.Edit = func(b []byte) { b[0], b[0x1f8], b[0x200] = 5, atLaunch, now }
		report, certificate := vendor().SEVSNP(g)
		r, err := evidence.Verify(vendor().Keys(), report, certificate, start)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	floor := verify(0b0101, 0b0101).Patch
	for vectors, want := range map[[2]byte]bool{{0, 0}: false, {5, 5}: true, {0x3f, 0x3f}: true, {0x3e, 0x3e}: false, {1, 5}: false, {5, 1}: false} {
		if have := verify(vectors[0], vectors[1]).Patch; have.AtLeast(floor) != want || !have.AtLeast(evidence.Patch{5, 5, 5, 5}) || have.AtLeast(nil) {
			t.Errorf("the vectors %b give %v, and the floor is %v", vectors, have, floor)
		}
	}
}

func TestOnlyTheVendorVouchesAndOnlyForATime(t *testing.T) {
	stranger := simvendor.New(start)
	for _, kind := range kinds {
		report, certificate := issue(vendor(), kind, sound)
		for name, c := range map[string]struct {
			keys evidence.Vendors
			at   time.Time
			want error
		}{
			"the real vendors": {evidence.RealVendors(), start, evidence.NotGenuine},
			"another vendor":   {stranger.Keys(), start, evidence.NotGenuine},
			"no vendor":        {evidence.Vendors{}, start, evidence.NotGenuine},
			"too early":        {vendor().Keys(), start.Add(-time.Second), evidence.Expired},
			"too late":         {vendor().Keys(), start.AddDate(1, 0, 1), evidence.Expired},
		} {
			if _, err := evidence.Verify(c.keys, report, certificate, c.at); !errors.Is(err, c.want) {
				t.Errorf("%s, %s: got %v, want %v", kind, name, err, c.want)
			}
		}
		for n := range report {
			if _, err := evidence.Verify(vendor().Keys(), report[:n], certificate, start); !errors.Is(err, evidence.Malformed) {
				t.Fatalf("%s, cut to %d bytes: %v", kind, n, err)
			}
		}
	}
}

// No input may crash a parser, or be verified as anything but the one guest that the vendor's chips have reported.
func FuzzVerify(f *testing.F) {
	for _, kind := range kinds {
		report, certificate := issue(vendor(), kind, sound)
		f.Add(report, certificate)
	}
	trimmed, leaf, _ := trim.Quote(vendor().TDX(sound))
	f.Add(trimmed, leaf)
	keys := vendor().Keys()
	f.Fuzz(func(t *testing.T, report, certificate []byte) {
		if trimmed, _, err := trim.Quote(report); err == nil && len(trimmed) >= len(report) {
			t.Fatal("trimming took nothing out")
		}
		r, err := evidence.Verify(keys, report, certificate, start)
		if _, named := errors.AsType[evidence.Reason](err); !named && (err != nil || r.Data != sound.Data || r.Chip != simvendor.Machine{Kind: r.Chip.Kind, Guest: sound}.ID()) {
			t.Fatalf("got %+v, %v", r, err)
		}
	})
}
