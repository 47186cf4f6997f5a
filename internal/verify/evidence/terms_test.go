package evidence_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/evidence/trim"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
)

func FuzzParseTerms(f *testing.F) {
	for _, kind := range kinds {
		data, _ := amend.MarshalTerms(vendor().Terms(simvendor.MachineOf(kind, 0)))
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if terms, err := evidence.ParseTerms(data); err == nil {
			if again, _ := amend.MarshalTerms(terms); !bytes.Equal(again, data) {
				t.Fatalf("%+v has two encodings", terms)
			}
		}
	})
}

func TestATrimmedRealQuoteSaysTheSameAndFitsABundle(t *testing.T) {
	step := 61
	if *everyBit {
		step = 1
	}
	for _, s := range samples {
		if s.certificate != "" || s.want != nil {
			continue
		}
		whole, _, at := s.load(t)
		want, wholeErr := evidence.Verify(evidence.RealVendors(), whole, nil, at)
		quote, certificate, trimErr := trim.Quote(whole)
		got, err := evidence.Verify(evidence.RealVendors(), quote, certificate, at)
		size := len(quote) + len(certificate)
		if err := errors.Join(wholeErr, trimErr, err); err != nil || !reflect.DeepEqual(got, want) || size > attester.MaxEvidenceSize {
			t.Fatalf("%s, in %d bytes: got %+v, %v", s.folder, size, got, err)
		}
		t.Logf("%s: %d bytes", s.folder, size)
		for _, data := range [][]byte{quote, certificate} {
			for bit := 0; bit < 8*len(data); bit += step {
				data[bit/8] ^= 1 << (bit % 8)
				if _, err := evidence.Verify(evidence.RealVendors(), quote, certificate, at); err == nil {
					t.Errorf("%s: bit %d of %d bytes can be changed", s.folder, bit, len(data))
				}
				data[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}
