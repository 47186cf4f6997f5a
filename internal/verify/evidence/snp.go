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
	snpPlatform  = 0x040
	snpKeyInfo   = 0x048
	snpData      = 0x050
	snpImage     = 0x090
	snpChip      = 0x1a0
	snpLaunchTCB = 0x1f0
	snpSignature = 0x2a0 // all before it is signed
	snpSize      = 0x4a0

	snpScalarSize = 72

	policyMigration = 1 << 18
	policyDebug     = 1 << 19
	// keyNotTheChips covers the bit that masks the chip's key, and those that name another signer.
	keyNotTheChips = 0b11110
	// From version 3 on, platformNoAliases says that the firmware has found no memory that answers at two addresses.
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
	if le.Uint64(report[snpPolicy:])&(policyDebug|policyMigration) != 0 {
		return nil, Debuggable.because("the guest's policy allows debugging or a migration agent")
	}
	if version >= 3 && le.Uint64(report[snpPlatform:])&platformNoAliases == 0 {
		return nil, Debuggable.because("the firmware has not checked the memory for aliases")
	}
	patch, err := snpPatch(vcek, product, report[snpLaunchTCB:])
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
// the level at the guest's launch: a host that was patched afterwards may have read the guest before.
func snpPatch(vcek *x509.Certificate, product string, atLaunch []byte) (Patch, error) {
	var patch Patch
	for _, c := range componentsOf(product) {
		var level uint8
		if value := cryptobyte.String(amdExtension(vcek, 3, c.arc)); !value.ReadASN1Integer(&level) {
			return nil, Malformed.because("the chip's certificate lacks a part of its patch level")
		}
		patch = append(patch, uint16(min(level, atLaunch[c.place])))
	}
	return patch, nil
}
