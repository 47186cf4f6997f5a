package gpu_test

import (
	"encoding/json"
	"encoding/pem"
	"errors"
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/testkit/vectors"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/gpu"
)

var (
	everyBit = flag.Bool("every-bit", false, "change every bit of each real report and certificate, and not one in 811")
	now      = time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	samples  = map[string]string{"hopper": "GH100", "blackwell": "GB100", "nvswitch": "LS_10", "hopper-cert-hold": "GH100"}
)

func load(t testing.TB, name string) gpu.Evidence {
	folder := "hardware/nvidia/" + name + "/"
	return gpu.Evidence{Report: vectors.Read(t, folder+"report.bin"), Chain: vectors.Read(t, folder+"chain.pem")}
}

func TestARealReportVerifiesAndIsRefusedWithAnyBitChanged(t *testing.T) {
	root, step := evidence.RealVendors().NVIDIA, 811
	if *everyBit {
		step = 1
	}
	for name, model := range samples {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := load(t, name)
			if d, err := gpu.Verify(root, e, now); err != nil || !strings.HasPrefix(d.String(), model) || d.Nonce != [32]byte(e.Report[4:]) {
				t.Fatalf("got %v, %v", d, err)
			}
			parts := [][]byte{e.Report}
			for block, rest := pem.Decode(e.Chain); block != nil; block, rest = pem.Decode(rest) {
				parts = append(parts, block.Bytes)
			}
			verify := func() error {
				e.Chain = nil
				for _, der := range parts[1:] {
					e.Chain = append(e.Chain, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
				}
				_, err := gpu.Verify(root, e, now)
				return err
			}
			for i, data := range parts {
				for bit := 0; bit < 8*len(data); bit += step {
					data[bit/8] ^= 1 << (bit % 8)
					if verify() == nil {
						t.Errorf("bit %d of part %d can be changed", bit, i)
					}
					data[bit/8] ^= 1 << (bit % 8)
				}
			}
			if err := verify(); err != nil {
				t.Errorf("with every bit restored: %v", err)
			}
		})
	}
}

func collect(devices ...gpu.Evidence) []byte {
	data, _ := json.Marshal(gpu.Collection{Devices: devices})
	return data
}

func TestEachFaultHasItsReason(t *testing.T) {
	v := simvendor.Public()
	first, second := v.GPU(1, 0, [32]byte{}, nil), v.GPU(1, 1, [32]byte{}, nil)
	for name, c := range map[string]struct {
		collection []byte
		want       error
	}{
		"two GPUs":                     {collect(first, second), nil},
		"none":                         {collect(), evidence.Malformed},
		"not JSON":                     {[]byte("no devices found"), evidence.Malformed},
		"too large":                    {append(collect(first), strings.Repeat(" ", gpu.MaxSize)...), evidence.Malformed},
		"one twice":                    {collect(first, first), evidence.WrongChip},
		"another's certificates":       {collect(first, gpu.Evidence{Report: first.Report, Chain: second.Chain}), evidence.NotGenuine},
		"no firmware":                  {collect(v.GPU(1, 0, [32]byte{}, func(b []byte) { b[len(b)-52]++ })), evidence.NotGenuine},
		"firmware that is uncertified": {collect(v.GPU(1, 0, [32]byte{}, func(b []byte) { b[len(b)-1]++ })), evidence.NotGenuine},
	} {
		if _, err := gpu.VerifyAll(v.Keys().NVIDIA, c.collection, now); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	if _, err := gpu.Verify(evidence.RealVendors().NVIDIA, first, now); !errors.Is(err, evidence.NotGenuine) {
		t.Errorf("a simulated GPU under the real root: %v", err)
	}
	for n := range first.Report {
		if _, err := gpu.Verify(nil, gpu.Evidence{Report: first.Report[:n], Chain: first.Chain}, now); !errors.Is(err, evidence.Malformed) {
			t.Fatalf("cut to %d bytes: %v", n, err)
		}
	}
}

// No input may crash a parser, or be verified as the answer to another nonce than the one that was signed.
func FuzzVerify(f *testing.F) {
	nonce, root := [32]byte{1}, simvendor.Public().Keys().NVIDIA
	e := simvendor.Public().GPU(1, 0, nonce, nil)
	f.Add(e.Report, e.Chain)
	f.Add(collect(e), []byte{})
	f.Fuzz(func(t *testing.T, report, chain []byte) {
		for _, collection := range [][]byte{report, collect(gpu.Evidence{Report: report, Chain: chain})} {
			devices, err := gpu.VerifyAll(root, collection, now)
			_, named := errors.AsType[evidence.Reason](err)
			if named == (len(devices) > 0) || slices.ContainsFunc(devices, func(d *gpu.Device) bool { return d.Nonce != nonce }) {
				t.Fatalf("got %v, %v", devices, err)
			}
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	e := load(b, "hopper")
	for b.Loop() {
		if _, err := gpu.Verify(evidence.RealVendors().NVIDIA, e, now); err != nil {
			b.Fatal(err)
		}
	}
}
