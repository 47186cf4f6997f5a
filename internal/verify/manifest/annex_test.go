package manifest_test

import (
	"reflect"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
)

var annexSigner = signers.NewOfflineSigner([32]byte{1})

func annexed() *manifest.Approval {
	a := &manifest.Approval{Serial: 1, Expiry: time.Unix(1800000000, 0), Roster: manifest.FirstSeats(3)}
	a.Annex = &manifest.Annex{Sections: map[manifest.AnnexSection][]byte{manifest.AnnexPools: {1, 2}, manifest.AnnexHardware: {3}}}
	drafting.SignApproval(a, "fleet", annexSigner)
	return a
}

func TestAnAnnexIsSignedWithItsApproval(t *testing.T) {
	for name, c := range map[string]struct {
		signers int
		change  func(*manifest.Approval, *manifest.Annex)
	}{
		"as signed":                    {1, func(*manifest.Approval, *manifest.Annex) {}},
		"with the next approval":       {0, func(a *manifest.Approval, _ *manifest.Annex) { a.Serial++ }},
		"with a twin of its approval":  {0, func(a *manifest.Approval, _ *manifest.Annex) { a.Roster = manifest.FirstSeats(2) }},
		"with a section left out":      {0, func(_ *manifest.Approval, x *manifest.Annex) { delete(x.Sections, manifest.AnnexHardware) }},
		"with a section changed":       {0, func(_ *manifest.Approval, x *manifest.Annex) { x.Sections[manifest.AnnexPools] = []byte{1} }},
		"with the approval's own word": {0, func(a *manifest.Approval, x *manifest.Annex) { x.Signatures = a.Signatures }},
	} {
		written := annexed()
		entry, err := logentry.Marshal((&manifest.Manifest{Approval: written}))
		if err != nil {
			t.Fatal(err)
		}
		m, err := manifest.Parse(entry)
		if err != nil || !reflect.DeepEqual(m.Approval.Annex, written.Annex) {
			t.Fatalf("read %+v, %v", m, err)
		}
		a, x := m.Approval, m.Approval.Annex
		c.change(a, x)
		// The approval is signed again by itself, so that only the annex can be at fault.
		a.Annex = nil
		drafting.SignApproval(a, "fleet", annexSigner)
		a.Annex = x
		if n := a.Signers("fleet", []manifest.OfflineKey{annexSigner.Key()}); n != c.signers || amend.SameApproval(a, written) != (n == 1) {
			t.Errorf("%s, it has %d signers", name, n)
		}
	}
}
