package e2e

import (
	"encoding/pem"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/testkit/vectors"
)

func TestEvidenceVerifyRefusesWhatNoVendorSigned(t *testing.T) {
	t.Parallel()
	vendor := simvendor.New(time.Now().Add(-time.Hour))
	report, certificate := vendor.SEVSNP(simvendor.Guest{Chip: 1})
	wantFailure(t, run("evidence", "verify", writeTemp(t, report), writeTemp(t, certificate)), 3, "not-genuine")
	wantFailure(t, run("evidence", "verify", writeTemp(t, vendor.TDX(simvendor.Guest{Chip: 1}))), 3, "not-genuine")
	wantFailure(t, run("evidence", "verify", writeTemp(t, report)), 3, "needs its chip's certificate")
	wantFailure(t, run("evidence", "verify", "/dev/zero"), 3, "at most 16 KiB")
	wantFailure(t, run("evidence", "verify", "--at", "yesterday", writeTemp(t, report)), 2, "-at")
}

func TestEvidenceVerifyJudgesRealReports(t *testing.T) {
	t.Parallel()
	file := func(name string) string { return writeTemp(t, vectors.Read(t, "hardware/"+name)) }
	verify := func(date string, files ...string) []string {
		return append([]string{"evidence", "verify", "--at", date + "T00:00:00Z"}, files...)
	}
	asPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: vectors.Read(t, "hardware/snp/turin-a/vcek.der")})
	marked, wide := append([]byte("\ufeff"), asPEM...), []byte{0xff, 0xfe} // as Windows saves text
	for _, c := range asPEM {
		wide = append(wide, c, 0)
	}
	for _, certificate := range []string{file("snp/turin-a/vcek.der"), writeTemp(t, asPEM), writeTemp(t, marked), writeTemp(t, wide)} {
		if out := succeed(t, verify("2027-01-08", file("snp/turin-a/report.bin"), certificate)...); !strings.Contains(out, "8213235ae64d30d5") {
			t.Errorf("it does not name the chip: %s", out)
		}
	}
	succeed(t, verify("2027-01-08", file("nvidia/blackwell/report.bin"), file("nvidia/blackwell/chain.pem"))...)
	wantFailure(t, run(verify("2027-01-08", file("nvidia/blackwell/report.bin"), file("nvidia/hopper/chain.pem"))...), 3, "not-genuine")
	succeed(t, verify("2025-07-01", file("tdx/v4/quote.bin"))...)
	wantFailure(t, run(verify("2045-01-01", file("tdx/v4/quote.bin"))...), 3, "expired")
	wantFailure(t, run(verify("2025-06-01", file("snp/milan-debug/report.bin"), file("snp/milan-debug/vcek.der"))...), 3, "debuggable")
	wantFailure(t, run(verify("2025-06-01", file("snp/milan-vlek/report.bin"), file("snp/milan-vlek/vlek.der"))...), 3, "no-chip")
}
