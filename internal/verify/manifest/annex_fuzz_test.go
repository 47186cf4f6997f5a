package manifest_test

import (
	"bytes"
	"testing"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
)

func FuzzAnnex(f *testing.F) {
	sections := map[manifest.AnnexSection][]byte{manifest.AnnexPools: {1, 2}, manifest.AnnexHardware: {3}}
	f.Add(logentry.EncodeAnnex(&manifest.Annex{Sections: sections, Signatures: []manifest.ApprovalSignature{{4}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if x := new(manifest.Annex); manifest.DecodeAnnex(x, data) && !bytes.Equal(logentry.EncodeAnnex(x), data) {
			t.Errorf("%x is encoded again as %x", data, logentry.EncodeAnnex(x))
		}
	})
}
