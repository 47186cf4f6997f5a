package attest_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

var (
	authority = attester.NewAuthoritySigner([32]byte{1})
	root      = attest.NewRootSigner([32]byte{2})
)

func bundle(fleet string, cosignatures int) []byte {
	return root.Bundle(authority.Certify(fleet, 7, root.Key()).Certificate, attest.Quote{
		Seat: 7, Measurement: attest.Measurement{3}, HPKEKey: make([]byte, attest.MaxHPKEKeySize), Expiry: time.Unix(1800000000, 0),
		Checkpoint: checkpoint.Cosigned{Signatures: make([]checkpoint.Signature, 2), Cosignatures: make([]checkpoint.Cosignature, cosignatures)},
	})
}

func TestEveryByteOfABundleIsSigned(t *testing.T) {
	good := bundle("fleet", 7)
	holds := func(data []byte) bool {
		b, err := attest.ParseBundle(data)
		return err == nil && b.Certificate.IssuedBy(authority.Key()) && b.QuoteSigned()
	}
	if !holds(good) {
		t.Fatal("the good bundle fails")
	}
	for i := range good {
		bad := bytes.Clone(good)
		if bad[i] ^= 1; holds(bad) || holds(good[:i]) {
			t.Fatalf("byte %d can be changed or cut", i)
		}
	}
}

func TestTheLargestQuorumFits(t *testing.T) {
	b, err := attest.ParseBundle(bundle(strings.Repeat("f", attest.MaxFleetName), 14))
	if err != nil || len(b.Quote.Checkpoint.Cosignatures) < trustroot.MaxQuorum {
		t.Fatalf("got %v, %v", b, err)
	}
}

func TestMeasureCoversBinaryAndConfig(t *testing.T) {
	m := attester.Measure([32]byte{1}, []byte("{}"))
	if m == attester.Measure([32]byte{2}, []byte("{}")) || m == attester.Measure([32]byte{1}, []byte("{ }")) {
		t.Error("a change left the measurement as it was")
	}
	if parsed, err := attest.ParseMeasurement(m.String()); parsed != m {
		t.Error(parsed, err)
	}
}

func FuzzParseBundle(f *testing.F) {
	f.Add(bundle("fleet", 5))
	report := func([64]byte) (attest.Evidence, error) { return attest.Evidence{Report: []byte{1}}, nil }
	first, _ := attest.ParseBundle(bundle("fleet", 5))
	first.Quote.GPUs[0] = 1
	second, _ := attester.HardwareBundle(root, authority.Enrol(attest.CertificateOf(first), evidence.Chip{Kind: evidence.TDX, ID: "chip"}), first.Quote, report)
	f.Add(second)
	f.Fuzz(func(t *testing.T, data []byte) {
		b, err := attest.ParseBundle(data)
		if err != nil {
			return
		}
		// Extensions, then the signature, come last, and only they may differ.
		again := root.Bundle(b.Certificate, b.Quote)
		if b.Quote.GPUs = (attest.GPUDigest{}); b.Certificate.Chip.Valid() {
			again, _ = attester.HardwareBundle(root, attest.CertificateOf(b), b.Quote, report)
			again = again[:len(again)-2-1-2] // less the evidence
		}
		if !bytes.HasPrefix(data, again[:len(again)-2-64]) {
			t.Fatal("two encodings of one bundle")
		}
	})
}

func FuzzCertificate(f *testing.F) {
	text, _ := authority.Certify("fleet", 1, root.Key()).MarshalText()
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		var c, again attest.Certificate
		if c.UnmarshalText(text) != nil {
			return
		}
		if text, _ = c.MarshalText(); again.UnmarshalText(text) != nil || again != c {
			t.Fatal("a certificate changed on its way through text")
		}
	})
}
