package evidence_test

import (
	"bytes"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/vectors"
	"larchmere.example/blindlot/internal/verify/evidence"
)

var everyBit = flag.Bool("every-bit", false, "change every bit of each real report, and not one of each byte")

// A sample is a real chip's evidence, and what it shows.
type sample struct {
	folder, certificate, date string
	product, chip             string // the start of the chip's ID
	patch                     evidence.Patch
	want                      error
}

var samples = []sample{
	{"snp/genoa-azure-vtpm", "vcek.der", "2027-01-08", "genoa", "0506ffba875e939c", evidence.Patch{10, 0, 23, 84}, nil},
	{"snp/turin-a", "vcek.der", "2027-01-08", "turin", "8213235ae64d30d5", evidence.Patch{3, 2, 5, 97, 1, 1, 1, 1, 1, 1, 1}, nil},
	{"snp/turin-b", "vcek.der", "2027-01-08", "turin", "8324453a9e734ee3", evidence.Patch{3, 2, 5, 97, 1, 1, 1, 1, 1, 1, 1}, nil},
	{folder: "snp/milan-debug", certificate: "vcek.der", date: "2025-06-01", want: evidence.Debuggable},
	{folder: "snp/milan-vlek", certificate: "vlek.der", date: "2025-06-01", want: evidence.NoChip},
	{folder: "tdx/v4", date: "2025-07-01"},
	{folder: "tdx/v4-no-collateral", date: "2025-07-01", want: evidence.Debuggable},
	{folder: "tdx/v5-extended", date: "2026-10-20"},
	{"tdx/v5-outdated", "", "2026-03-01", "90c06f000000-1", "66498c9263c04ed2", evidence.Patch{
		3, 3, 2, 2, 4, 1, 0, 3, 0, 0, 0, 0, 0, 0, 0, 0, 13, 7, 7, 1, 3, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,
	}, nil},
}

func (s sample) load(t testing.TB) (report, certificate []byte, at time.Time) {
	at, err := time.Parse(time.DateOnly, s.date)
	if err != nil {
		t.Fatal(err)
	}
	folder := "hardware/" + s.folder + "/"
	if s.certificate == "" {
		return vectors.Read(t, folder+"quote.bin"), nil, at
	}
	return vectors.Read(t, folder+"report.bin"), vectors.Read(t, folder+s.certificate), at
}

func TestRealReports(t *testing.T) {
	for _, s := range samples {
		report, certificate, at := s.load(t)
		r, err := evidence.Verify(evidence.RealVendors(), report, certificate, at)
		if !errors.Is(err, s.want) {
			t.Errorf("%s: got %v, want %v", s.folder, err, s.want)
		} else if s.product != "" && (r.Product != s.product || !strings.HasPrefix(hex.EncodeToString([]byte(r.Chip.ID)), s.chip) || !slices.Equal(r.Patch, s.patch)) {
			t.Errorf("%s: got %+v", s.folder, r)
		}
	}
}

func TestARealReportIsRefusedWithAnotherChipsCertificate(t *testing.T) {
	report, _, at := samples[1].load(t)
	_, certificate, _ := samples[2].load(t)
	if _, err := evidence.Verify(evidence.RealVendors(), report, certificate, at); !errors.Is(err, evidence.NotGenuine) {
		t.Error(err)
	}
}

func TestARealReportIsRefusedWithAnyBitChanged(t *testing.T) {
	for _, s := range samples {
		t.Run(s.folder, func(t *testing.T) {
			t.Parallel()
			report, certificate, at := s.load(t)
			vendors := evidence.RealVendors()
			// change spoils each bit of data in turn. The certificates of a quote are changed beneath their PEM.
			change := func(name string, data []byte, spoilt func() (report, certificate []byte)) {
				for bit := range 8 * len(data) {
					if !*everyBit && bit%8 != bit/8%8 {
						continue
					}
					data[bit/8] ^= 1 << (bit % 8)
					report, certificate := spoilt()
					if _, err := evidence.Verify(vendors, report, certificate, at); err == nil {
						t.Errorf("bit %d of %s can be changed", bit, name)
					}
					data[bit/8] ^= 1 << (bit % 8)
				}
			}
			inPlace := func() ([]byte, []byte) { return report, certificate }
			binary, chain, _ := bytes.Cut(report, []byte("-----BEGIN"))
			change("the report", binary, inPlace)
			change("the certificate", certificate, inPlace)
			for rest := report[len(binary):]; len(chain) > 0; {
				block, after := pem.Decode(rest)
				if block == nil {
					break
				}
				place := len(report) - len(rest)
				change("a certificate of the quote", block.Bytes, func() ([]byte, []byte) {
					spoilt := bytes.Clone(report)
					copy(spoilt[place:], bytes.TrimSpace(pem.EncodeToMemory(block)))
					return spoilt, nil
				})
				rest = after
			}
		})
	}
}

func TestTheKeysAreTheVendors(t *testing.T) {
	read := func(name string) (first, last *x509.Certificate) {
		for block, rest := pem.Decode(vectors.Read(t, "hardware/"+name)); block != nil; block, rest = pem.Decode(rest) {
			var err error
			if last, err = x509.ParseCertificate(block.Bytes); err != nil {
				t.Fatal(err)
			}
			if first == nil {
				first = last
			}
		}
		return first, last
	}
	vendors := evidence.RealVendors()
	for product, key := range vendors.AMD {
		if ask, ark := read("snp/roots/" + product + ".pem"); !key.Equal(ask.PublicKey) || ask.CheckSignatureFrom(ark) != nil {
			t.Errorf("AMD's root has not signed the key of %s", product)
		}
	}
	if root, _ := read("tdx/intel-root.pem"); !vendors.Intel.Equal(root.PublicKey) {
		t.Error("the key is not that of Intel's root")
	}
	if root, _ := read("nvidia/device-root.pem"); !vendors.NVIDIA.Equal(root.PublicKey) {
		t.Error("the key is not that of NVIDIA's root")
	}
}

func BenchmarkVerify(b *testing.B) {
	for _, s := range samples {
		b.Run(s.folder, func(b *testing.B) {
			report, certificate, at := s.load(b)
			for b.Loop() {
				evidence.Verify(evidence.RealVendors(), report, certificate, at)
			}
		})
	}
}
