package view_test

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest/enrolments"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/exchange/replies"
)

// The fixtures are never made again.
func TestTheFormatsOfHardwareAreStillRead(t *testing.T) {
	for _, kind := range []string{"sev-snp", "tdx"} {
		read := func(name string) []byte {
			data, err := os.ReadFile("testdata/" + kind + "/" + name)
			if err != nil {
				t.Fatal(err)
			}
			return data
		}
		root, err := rootfile.Load("testdata/" + kind + "/trust-root.json")
		if err != nil {
			t.Fatal(err)
		}
		proof, err := view.CheckReceipt(root, read("memory"), 3, read("bundle"), start)
		if err != nil || proof.Chip.Kind.String() != kind {
			t.Fatalf("%s: got %+v, %v", kind, proof, err)
		}
		bundle, _ := attest.ParseBundle(read("bundle"))
		entry, err := logentry.Parse(read("enrolment"))
		if e, ok := entry.(*logentry.Enrolment); !ok || e.Certificates[0] != attest.CertificateOf(bundle) || bundle.Quote.GPUs != (attest.GPUDigest{1}) {
			t.Errorf("%s: got %+v, %v", kind, entry, err)
		}
	}
}

func TestTheLargestEvidenceFitsItsFormats(t *testing.T) {
	f := viewtest.NewFleet(1, start)
	f.Root.Fleet = strings.Repeat("f", attest.MaxFleetName)
	cert := f.Authority.Enrol(f.Certificate(0), evidence.Chip{Kind: evidence.SEVSNP, ID: strings.Repeat("c", evidence.MaxChipID)})
	q := f.Quote(0, nodeKey, start)
	q.GPUs, q.Checkpoint.Cosignatures = attest.GPUDigest{1}, slices.Repeat(q.Checkpoint.Cosignatures, 3)
	bundleWith := func(size int) ([]byte, error) {
		return attester.HardwareBundle(f.SeatKey(0), cert, q, func([64]byte) (attest.Evidence, error) {
			return attest.Evidence{Report: bytes.Repeat([]byte{1}, size)}, nil
		})
	}
	data, _ := bundleWith(attester.MaxEvidenceSize)
	if b, err := attest.ParseBundle(data); err != nil || len(b.Quote.Checkpoint.Cosignatures) < trustroot.MaxQuorum {
		t.Fatalf("got %+v, %v", b, err)
	}
	for _, reply := range [][]byte{replies.StaleKey(data, true), replies.Part()} {
		if n := len(replies.Widen(reply)); n != exchange.HardwareReplySize {
			t.Errorf("a reply has %d bytes", n)
		}
	}
	if _, err := bundleWith(attester.MaxEvidenceSize + 1); err == nil {
		t.Error("a bundle holds more than that")
	}
	// The largest real evidence fits beside the longest proof.
	q.ChipProof = enrolments.Prove(&logentry.Enrolment{Certificates: slices.Repeat([]attest.Certificate{cert}, enrolments.MaxSeats)}, cert)
	if _, err := bundleWith(attester.MaxEvidenceSize); err == nil {
		t.Error("a bundle is over its bound")
	}
	q.Checkpoint.Cosignatures = q.Checkpoint.Cosignatures[:attester.CosignaturesBesideProof]
	if _, err := bundleWith(2850); err != nil {
		t.Error(err)
	}
	if _, err := logentry.Marshal(&logentry.Enrolment{Certificates: slices.Repeat([]attest.Certificate{cert}, logentry.MaxEnrolled)}); err != nil {
		t.Error(err)
	}
}
