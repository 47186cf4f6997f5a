package manifest

import (
	"bytes"
	"testing"
)

func FuzzAnnex(f *testing.F) {
	f.Add((&Annex{Sections: map[AnnexSection][]byte{AnnexPools: {1, 2}, AnnexHardware: {3}}, Signatures: []ApprovalSignature{{4}}}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if x := new(Annex); x.decode(data) && !bytes.Equal(x.Encode(), data) {
			t.Fatal("two encodings of one annex")
		}
	})
}
