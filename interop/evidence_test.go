package interop

import (
	"bytes"
	"crypto/sha512"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	sevabi "github.com/google/go-sev-guest/abi"
	"github.com/google/go-sev-guest/kds"
	"github.com/google/go-sev-guest/proto/sevsnp"
	sevverify "github.com/google/go-sev-guest/verify"
	tdxabi "github.com/google/go-tdx-guest/abi"
	"github.com/google/go-tdx-guest/pcs"
	"github.com/google/go-tdx-guest/proto/tdx"
	tdxvalidate "github.com/google/go-tdx-guest/validate"
	tdxverify "github.com/google/go-tdx-guest/verify"

	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/testkit/vectors"
	"larchmere.example/blindlot/internal/verify/evidence"
)

// Google's verifiers give a second opinion on chips' reports. They read neither Turin's certificates nor TDX quotes
// of version 5. No option here lets them fetch anything.

// agree checks that both verifiers give the wanted verdict, and the same fields.
func agree(t *testing.T, want error, ours *evidence.Report, ourErr error, theirs *evidence.Report, theirErr error) {
	t.Helper()
	if ours != nil {
		ours.Certificate = nil // both were given it
	}
	if !errors.Is(ourErr, want) || !errors.Is(theirErr, want) || !reflect.DeepEqual(ours, theirs) {
		t.Errorf("want %v\nours:   %+v, %v\ntheirs: %+v, %v", want, ours, ourErr, theirs, theirErr)
	}
}

func flipped(data []byte, place int) []byte {
	data = bytes.Clone(data)
	data[place] ^= 1
	return data
}

// googlesSEVSNP reads a report with go-sev-guest. genuine checks its signatures.
func googlesSEVSNP(raw []byte, genuine func(*sevsnp.Report) error) (*evidence.Report, error) {
	r := must(sevabi.ReportToProto(raw))
	if err := genuine(r); err != nil {
		return nil, errors.Join(evidence.NotGenuine, err)
	}
	if must(sevabi.ParseSignerInfo(r.SignerInfo)).SigningKey != sevabi.VcekReportSigner {
		return nil, evidence.NoChip
	}
	if r.Vmpl != 0 {
		return nil, evidence.NotGenuine
	}
	aliased := !must(sevabi.ParseSnpPlatformInfo(r.PlatformInfo)).AliasCheckComplete
	if policy := must(sevabi.ParseSnpPolicy(r.Policy)); policy.Debug || policy.MigrateMA || aliased {
		return nil, evidence.Debuggable
	}
	reported, launch := kds.DecomposeTCBVersion(kds.TCBVersion(r.ReportedTcb)), kds.DecomposeTCBVersion(kds.TCBVersion(r.LaunchTcb))
	return &evidence.Report{
		Product: strings.ToLower(kds.ProductLineFromFms(r.Cpuid1EaxFms)), Chip: evidence.Chip{Kind: evidence.SEVSNP, ID: string(r.ChipId)},
		Image: evidence.Image(r.Measurement), Data: [64]byte(r.ReportData), Patch: evidence.Patch{
			uint16(min(reported.BlSpl, launch.BlSpl)), uint16(min(reported.TeeSpl, launch.TeeSpl)),
			uint16(min(reported.SnpSpl, launch.SnpSpl)), uint16(min(reported.UcodeSpl, launch.UcodeSpl)),
		},
	}, nil
}

// googlesTDX reads a quote with go-tdx-guest. Without roots, that trusts Intel's.
func googlesTDX(raw []byte, roots *x509.CertPool, at time.Time) (*evidence.Report, error) {
	q := must(tdxabi.QuoteToProto(raw)).(*tdx.QuoteV4)
	if err := tdxverify.TdxQuote(q, &tdxverify.Options{Now: at, TrustedRoots: roots}); err != nil {
		return nil, errors.Join(evidence.NotGenuine, err)
	}
	body, certified := q.TdQuoteBody, q.SignedData.CertificationData.QeReportCertificationData
	if err := tdxvalidate.TdxQuote(q, &tdxvalidate.Options{}); err != nil || body.TdAttributes[0]&1 != 0 || body.TdAttributes[3]&0x10 == 0 {
		return nil, errors.Join(evidence.Debuggable, err)
	}
	chip := must(pcs.PckCertificateExtensions(certificatesOf(raw)[0]))
	widen := func(levels []byte) (patch evidence.Patch) {
		for _, level := range levels {
			patch = append(patch, uint16(level))
		}
		return patch
	}
	return &evidence.Report{
		Product: fmt.Sprintf("%s-%d", chip.FMSPC, body.TeeTcbSvn[1]), Chip: evidence.Chip{Kind: evidence.TDX, ID: string(must(hex.DecodeString(chip.PPID)))},
		Image: sha512.Sum384(slices.Concat(body.MrTd, slices.Concat(body.Rtmrs...))), Data: [64]byte(body.ReportData),
		Patch: slices.Concat(widen(chip.TCB.CPUSvnComponents), evidence.Patch{chip.TCB.PCESvn, uint16(certified.QeReport.IsvSvn)}, widen(body.TeeTcbSvn)),
	}, nil
}

func certificatesOf(quote []byte) (chain []*x509.Certificate) {
	for block, rest := pem.Decode(quote[bytes.Index(quote, []byte("-----BEGIN")):]); block != nil; block, rest = pem.Decode(rest) {
		chain = append(chain, must(x509.ParseCertificate(block.Bytes)))
	}
	return chain
}

func TestGooglesVerifierAgreesOnRealSEVSNPReports(t *testing.T) {
	for _, c := range []struct {
		folder, date string
		want         error
	}{{"genoa-azure-vtpm", "2027-01-08", nil}, {"milan-debug", "2025-06-01", evidence.Debuggable}} {
		t.Run(c.folder, func(t *testing.T) {
			report, vcek := vectors.Read(t, "hardware/snp/"+c.folder+"/report.bin"), vectors.Read(t, "hardware/snp/"+c.folder+"/vcek.der")
			at := must(time.Parse(time.DateOnly, c.date))
			compare := func(want error, report []byte) {
				ours, ourErr := evidence.Verify(evidence.RealVendors(), report, vcek, at)
				theirs, theirErr := googlesSEVSNP(report, func(r *sevsnp.Report) error {
					whole := &sevsnp.Attestation{Report: r, CertificateChain: &sevsnp.CertificateChain{VcekCert: vcek}}
					return sevverify.SnpAttestation(whole, &sevverify.Options{DisableCertFetching: true, Now: at})
				})
				agree(t, want, ours, ourErr, theirs, theirErr)
			}
			compare(c.want, report)
			compare(evidence.NotGenuine, flipped(report, 0x90))
		})
	}
}

func TestGooglesVerifierAgreesOnRealTDXQuotes(t *testing.T) {
	at := must(time.Parse(time.DateOnly, "2025-07-01"))
	for folder, whole := range map[string]error{"v4": nil, "v4-no-collateral": evidence.Debuggable} {
		t.Run(folder, func(t *testing.T) {
			quote := vectors.Read(t, "hardware/tdx/"+folder+"/quote.bin")
			for want, quote := range map[error][]byte{whole: quote, evidence.NotGenuine: flipped(quote, 200)} {
				ours, ourErr := evidence.Verify(evidence.RealVendors(), quote, nil, at)
				theirs, theirErr := googlesTDX(quote, nil, at)
				agree(t, want, ours, ourErr, theirs, theirErr)
			}
		})
	}
}

func TestGooglesVerifiersAgreeOnTheTestVendorsReports(t *testing.T) {
	at := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	vendor := simvendor.New(at)
	for name, c := range map[string]struct {
		kind  evidence.Kind
		place int
		bits  byte
		want  error
	}{
		"a sound guest":               {kind: evidence.SEVSNP},
		"a launch before a patch":     {evidence.SEVSNP, 0x1f6, 1, nil},
		"debugging":                   {evidence.SEVSNP, 0x0a, 8, evidence.Debuggable},
		"a migration agent":           {evidence.SEVSNP, 0x0a, 4, evidence.Debuggable},
		"no check for aliases":        {evidence.SEVSNP, 0x40, 0x20, evidence.Debuggable},
		"a less privileged part":      {evidence.SEVSNP, 0x30, 2, evidence.NotGenuine},
		"a cloud's key":               {evidence.SEVSNP, 0x48, 4, evidence.NoChip},
		"a sound trust domain":        {kind: evidence.TDX},
		"another kernel":              {evidence.TDX, 376, 1, nil},
		"debugging of a trust domain": {evidence.TDX, 120, 1, evidence.Debuggable},
		"migration":                   {evidence.TDX, 123, 0x20, evidence.Debuggable},
		"an unknown attribute":        {evidence.TDX, 123, 1, evidence.Debuggable},
	} {
		t.Run(name, func(t *testing.T) {
			g := simvendor.Guest{Chip: 1, Image: 2, Patch: 5, Data: [64]byte{3}, Edit: func(b []byte) { b[c.place] ^= c.bits }}
			if c.kind == evidence.TDX {
				quote, roots := vendor.TDX(g), x509.NewCertPool()
				roots.AddCert(certificatesOf(quote)[2])
				ours, ourErr := evidence.Verify(vendor.Keys(), quote, nil, at)
				theirs, theirErr := googlesTDX(quote, roots, at)
				agree(t, c.want, ours, ourErr, theirs, theirErr)
				return
			}
			report, vcek := vendor.SEVSNP(g)
			ours, ourErr := evidence.Verify(vendor.Keys(), report, vcek, at)
			// The test vendor has no chain of AMD's form, so only the chip's own signature is checked.
			theirs, theirErr := googlesSEVSNP(report, func(r *sevsnp.Report) error {
				return sevverify.SnpProtoReportSignature(r, must(x509.ParseCertificate(vcek)))
			})
			agree(t, c.want, ours, ourErr, theirs, theirErr)
		})
	}
}
