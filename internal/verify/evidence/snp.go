package evidence

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/sha512"
	"crypto/x509"
	"encoding/binary"
	"math/big"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// The places of a SEV-SNP report's fields. Its numbers are little-endian.
const (
	snpPolicy    = 0x008
	snpVMPL      = 0x030
	snpAlgorithm = 0x034
	snpTCB       = 0x038
	snpPlatform  = 0x040
	snpKeyInfo   = 0x048
	snpData      = 0x050
	snpImage     = 0x090
	snpReported  = 0x180 // the TCB of the key that signs
	snpChip      = 0x1a0
	snpCommitted = 0x1e0 // the TCB under which the host cannot go back
	snpBuilds    = 0x1e8 // of the firmware that runs, and of the committed one
	snpLaunchTCB = 0x1f0
	snpMitigated = 0x1f8 // the vector at the launch, and the present one
	snpSignature = 0x2a0 // all before it is signed
	snpSize      = 0x4a0

	snpScalarSize = 72

	// harmlessPolicy leaves out a migration agent, debugging and memory behind CXL, and harmlessPlatform SEV-TIO. Both leave out all that is not known.
	harmlessPolicy, harmlessPlatform = 1<<26 - 1 - (1<<18 | 1<<19 | 1<<21), 1<<7 - 1
	// keyNotTheChips covers the bit that masks the chip's key, and those that name another signer.
	keyNotTheChips = 0b11110
	// platformNoAliases says that the firmware has found no memory that answers at two addresses.
	// Through such memory a host can change a guest's, and its measurement (AMD-SB-3015).
	platformNoAliases = 1 << 5

	turin = "turin"
)

// A component is one number of a patch level: the last arc of its extension in the chip's certificate,
// and its byte in the report's TCB fields.
type component struct{ arc, place int }

func componentsOf(product string) []component {
	if product == turin {
		return []component{{1, 1}, {2, 2}, {3, 3}, {8, 7}, {9, 0}}
	}
	return []component{{1, 0}, {2, 1}, {3, 6}, {8, 7}}
}

func amdExtension(c *x509.Certificate, arcs ...int) []byte {
	return extension(c, append([]int{1, 3, 6, 1, 4, 1, 3704, 1}, arcs...)...)
}

func verifySNP(keys map[string]*rsa.PublicKey, report, certificate []byte, now time.Time) (*Report, error) {
	le := binary.LittleEndian
	version := le.Uint32(report)
	if version < 2 || version > 5 {
		return nil, Malformed.because("the SEV-SNP report has version %d, and those from 2 to 5 are known", version)
	}
	chip := report[snpChip:][:64]
	if le.Uint32(report[snpKeyInfo:])&keyNotTheChips != 0 || allZero(chip) {
		return nil, NoChip.because("the report does not name its chip, or is not signed with that chip's own key")
	}
	vcek, product, err := verifyVCEK(keys, certificate, now)
	if err != nil {
		return nil, err
	}
	if !snpSigned(vcek, report) {
		return nil, NotGenuine.because("the certificate's chip did not sign the report")
	}
	// Turin's ID has 8 bytes, which the report pads with zeros.
	certified := amdExtension(vcek, 4)
	if rest, ok := bytes.CutPrefix(chip, certified); !ok || !allZero(rest) {
		return nil, NotGenuine.because("the report names another chip than the certificate does")
	}
	// The measurement is that of the code at level 0. What that starts at another level may be anything, and gets the same one.
	if level := le.Uint32(report[snpVMPL:]); level != 0 {
		return nil, NotGenuine.because("the report has VMPL %d, so the host or a less privileged part of the guest asked for it", level)
	}
	if le.Uint32(report[snpAlgorithm:]) != 1 || le.Uint64(report[snpKeyInfo:]) > 1 || !allZero(report[0x18b:snpChip]) || !allZero(report[snpMitigated+16:snpSignature]) {
		return nil, Malformed.because("the report names another algorithm, or uses a reserved field")
	}
	if le.Uint64(report[snpPolicy:])&^harmlessPolicy != 0 || le.Uint64(report[snpPlatform:])&^harmlessPlatform != 0 {
		return nil, Debuggable.because("the guest or its host allows debugging, migration, CXL, SEV-TIO or something that is not known")
	}
	if le.Uint64(report[snpPlatform:])&platformNoAliases == 0 {
		return nil, Debuggable.because("the firmware has not checked the memory for aliases")
	}
	patch, err := snpPatch(vcek, product, report)
	if err != nil {
		return nil, err
	}
	return &Report{
		Chip: Chip{SEVSNP, string(certified)}, Product: product, Patch: patch, Certificate: vcek,
		Image: Image(report[snpImage:]), Data: [64]byte(report[snpData:]),
	}, nil
}

func verifyVCEK(keys map[string]*rsa.PublicKey, der []byte, now time.Time) (vcek *x509.Certificate, product string, err error) {
	if len(der) == 0 {
		return nil, "", Malformed.because("a SEV-SNP report needs its chip's certificate (VCEK)")
	}
	vcek, err = x509.ParseCertificate(der)
	if err != nil {
		return nil, "", Malformed.because("the chip's certificate: %v", err)
	}
	product = strings.ToLower(strings.TrimPrefix(vcek.Issuer.CommonName, "SEV-"))
	key, known := keys[product]
	if !known {
		return nil, "", NotGenuine.because("the chip's certificate is from %q, which is not known", vcek.Issuer.CommonName)
	}
	issuer := x509.Certificate{PublicKey: key}
	if vcek.SignatureAlgorithm != x509.SHA384WithRSAPSS || issuer.CheckSignature(x509.SHA384WithRSAPSS, vcek.RawTBSCertificate, vcek.Signature) != nil {
		return nil, "", NotGenuine.because("AMD did not sign the chip's certificate")
	}
	return vcek, product, checkDates(vcek, now)
}

func snpSigned(vcek *x509.Certificate, report []byte) bool {
	key, ok := vcek.PublicKey.(*ecdsa.PublicKey)
	signature := report[snpSignature:]
	scalar := func(n int) *big.Int {
		b := bytes.Clone(signature[n*snpScalarSize:][:snpScalarSize])
		slices.Reverse(b)
		return new(big.Int).SetBytes(b)
	}
	digest := sha512.Sum384(report[:snpSignature])
	return ok && key.Curve == elliptic.P384() && allZero(signature[2*snpScalarSize:]) && ecdsa.Verify(key, digest[:], scalar(0), scalar(1))
}

// snpPatch returns the level that AMD has certified, since old firmware can claim any. It lowers that to
// the level at the guest's launch: a host that was patched afterwards may have read the guest before. So it does for mitigations.
func snpPatch(vcek *x509.Certificate, product string, report []byte) (patch Patch, _ error) {
	le := binary.LittleEndian
	if le.Uint64(report[snpTCB:]) != le.Uint64(report[snpCommitted:]) || le.Uint32(report[snpBuilds:]) != le.Uint32(report[snpBuilds+4:]) {
		return nil, OldPatch.because("the host has not committed its firmware, and so can take it back")
	}
	for _, c := range componentsOf(product) {
		var level uint8
		if value := cryptobyte.String(amdExtension(vcek, 3, c.arc)); !value.ReadASN1Integer(&level) {
			return nil, Malformed.because("the chip's certificate lacks a part of its patch level")
		}
		if report[snpReported+c.place] != level || report[snpTCB+c.place] < level {
			return nil, OldPatch.because("the chip's certificate is for another patch level than its report")
		}
		patch = append(patch, uint16(min(level, report[snpLaunchTCB+c.place])))
	}
	for rest := le.Uint64(report[snpMitigated:]) & le.Uint64(report[snpMitigated+8:]); rest > 0; rest >>= 1 {
		patch = append(patch, uint16(rest&1))
	}
	return patch, nil
}
