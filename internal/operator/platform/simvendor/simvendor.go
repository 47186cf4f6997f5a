// Package simvendor plays AMD, Intel and NVIDIA under keys of its own, and issues reports and collateral in their real formats,
// so that a development fleet runs the code that a real one would. Its word protects nobody.
// It shares no layout with package evidence, so that each checks the other. It panics on misuse.
package simvendor

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"filippo.io/keygen"

	"larchmere.example/blindlot/internal/verify/evidence"
)

// A Vendor certifies chips of both kinds, and GPUs.
type Vendor struct {
	seed                 [32]byte
	start, end           time.Time
	amd                  *rsa.PrivateKey
	intel, intelPlatform *ecdsa.PrivateKey
}

const nvidiaRoot = "nvidia"

// Public returns the vendor of every development fleet. Its keys follow from this source, so anybody can issue its reports.
func Public() *Vendor { return public() }

var public = sync.OnceValue(func() *Vendor {
	return derive("blindlot simulated vendor 0", time.Unix(0, 0), 200)
})

// New makes a vendor with new keys, whose certificates last for a year from start.
func New(start time.Time) *Vendor { return derive(rand.Text(), start, 1) }

func derive(name string, start time.Time, years int) *Vendor {
	v := &Vendor{seed: sha256.Sum256([]byte(name)), start: start, end: start.AddDate(years, 0, 0)}
	v.amd, v.intel, v.intelPlatform = must(keygen.RSA(2048, v.seed[:])), v.key(elliptic.P256(), "intel"), v.key(elliptic.P256(), "intel-platform")
	return v
}

// key returns the same key whenever it is given the same name.
func (v *Vendor) key(curve elliptic.Curve, name ...any) *ecdsa.PrivateKey {
	secret := sha512.Sum512(fmt.Append(v.seed[:], name...))
	return must(keygen.ECDSA(curve, secret[:]))
}

// PublicKeys returns what a trust root needs to verify v's reports.
func (v *Vendor) PublicKeys() map[string][]byte {
	keys := map[string][]byte{}
	for name, key := range map[string]crypto.Signer{"amd-genoa": v.amd, "intel": v.intel, "intel-platform": v.intelPlatform, nvidiaRoot: v.key(elliptic.P384(), nvidiaRoot)} {
		keys[name] = must(x509.MarshalPKIXPublicKey(key.Public()))
	}
	return keys
}

// Keys returns PublicKeys, parsed.
func (v *Vendor) Keys() evidence.Vendors { return must(evidence.ParseVendors(v.PublicKeys())) }

// A Guest is what a report says.
type Guest struct {
	// Chip fills the chip's ID, so 0 names no chip.
	Chip uint32 `json:"chip"`
	// Image fills the guest's measurement.
	Image byte `json:"image"`
	// Patch is every number of the chip's patch level.
	Patch byte `json:"patch"`
	// Debug lets the host debug the guest.
	Debug bool `json:"debug"`

	Data [64]byte `json:"-"`
	// Edit, if set, changes the SEV-SNP report or the TDX body before it is signed.
	Edit func([]byte) `json:"-"`
	// EditEnclave does so for the report of TDX's quoting enclave.
	EditEnclave func([]byte) `json:"-"`
}

func (g Guest) id(kind evidence.Kind) []byte {
	words := map[evidence.Kind]int{evidence.SEVSNP: 16, evidence.TDX: 4}
	return slices.Repeat(binary.BigEndian.AppendUint32(nil, g.Chip), words[kind])
}

var le = binary.LittleEndian

// SEVSNP returns the report of a Genoa chip, and that chip's certificate.
func (v *Vendor) SEVSNP(g Guest) (report, certificate []byte) {
	key := v.key(elliptic.P384(), g.Chip, g.Patch)
	amd := func(arcs ...int) asn1.ObjectIdentifier { return append([]int{1, 3, 6, 1, 4, 1, 3704, 1}, arcs...) }
	vcek := v.template("SEV-VCEK", pkix.Extension{Id: amd(4), Value: g.id(evidence.SEVSNP)})
	vcek.SignatureAlgorithm = x509.SHA384WithRSAPSS
	for _, arc := range []int{1, 2, 3, 8} {
		vcek.ExtraExtensions = append(vcek.ExtraExtensions, pkix.Extension{Id: amd(3, arc), Value: must(asn1.Marshal(int(g.Patch)))})
	}
	report = make([]byte, 0x4a0)
	le.PutUint32(report, 3)
	le.PutUint64(report[0x08:], 0x30000)
	le.PutUint32(report[0x34:], 1)
	report[0x40] = 0x20 // its memory has no aliases
	copy(report[0x50:], g.Data[:])
	copy(report[0x90:], fill(g.Image, 48))
	copy(report[0x188:], []byte{0x19, 0x11, 1}) // its family, model and stepping
	copy(report[0x1a0:], g.id(evidence.SEVSNP))
	for _, tcb := range []int{0x38, 0x180, 0x1e0, 0x1f0} {
		copy(report[tcb:], []byte{g.Patch, g.Patch, 0, 0, 0, 0, g.Patch, g.Patch})
	}
	if g.Debug {
		report[0x0a] |= 8
	}
	edit(g.Edit, report)
	digest := sha512.Sum384(report[:0x2a0])
	for i, scalar := range sign(key, digest[:], 72) {
		slices.Reverse(scalar)
		copy(report[0x2a0+72*i:], scalar)
	}
	return report, certify(vcek, key, v.template("SEV-Genoa"), v.amd).Raw
}

// TDX returns a quote of version 4.
func (v *Vendor) TDX(g Guest) []byte {
	header, body, enclave := make([]byte, 48), make([]byte, 584), make([]byte, 384)
	copy(header, []byte{4, 0, 2, 0, 0x81})
	copy(header[12:], must(hex.DecodeString("939a7233f79c4ca9940a0db3957f0607"))) // Intel made the quoting enclave
	copy(body, fill(g.Patch, 16))
	body[1] = 1      // the module's major version
	body[123] = 0x10 // SEPT_VE_DISABLE
	body[128] = 3    // the least set of processor features
	copy(body[136:], fill(g.Image, 48))
	copy(body[520:], g.Data[:])
	if g.Debug {
		body[120] |= 1
	}
	edit(g.Edit, body)

	chip, attester := v.key(elliptic.P256(), g.Chip), v.key(elliptic.P256(), "attester", g.Chip)
	public, context := must(attester.PublicKey.Bytes())[1:], fill(1, 32)
	binding := sha256.Sum256(slices.Concat(public, context))
	enclave[48], enclave[256], enclave[258] = 0x15, 2, g.Patch
	copy(enclave[128:], must(hex.DecodeString("dc9e2a7c6f948f17474e34a7fc43ed030f7c1563f1babddf6340c82e0e54a8c5")))
	copy(enclave[320:], binding[:])
	edit(g.EditEnclave, enclave)

	signed := slices.Concat(header, body)
	certification := slices.Concat(enclave, signP256(chip, enclave), []byte{32, 0}, context, []byte{5, 0}, sized(inPEM(v.intelChain(g)...)))
	return slices.Concat(signed, sized(slices.Concat(signP256(attester, signed), public, []byte{6, 0}, sized(certification))))
}

// intelChain returns the certificates from an Intel chip to the root.
func (v *Vendor) intelChain(g Guest) []*x509.Certificate {
	type field struct {
		ID    asn1.ObjectIdentifier
		Value any
	}
	sgx := func(arcs ...int) asn1.ObjectIdentifier { return append([]int{1, 2, 840, 113741, 1, 13, 1}, arcs...) }
	var levels []field
	for arc := 1; arc <= 17; arc++ {
		levels = append(levels, field{sgx(2, arc), int(g.Patch)})
	}
	levels = append(levels, field{sgx(2, 18), fill(g.Patch, 16)})
	fields := must(asn1.Marshal([]field{{sgx(1), g.id(evidence.TDX)}, {sgx(2), levels}, {sgx(3), fill(0, 2)}, {sgx(4), fill(0xab, 6)}}))
	root := v.authority("Intel SGX Root CA", v.intel, nil, nil)
	middle := v.authority("Intel SGX PCK Platform CA", v.intelPlatform, root, v.intel)
	// Other verifiers want Intel's names, and its six extensions.
	leaf := v.template("Intel SGX PCK Certificate", pkix.Extension{Id: sgx(), Value: fields})
	leaf.KeyUsage, leaf.SubjectKeyId, leaf.AuthorityKeyId = x509.KeyUsageDigitalSignature, []byte{1}, []byte{2}
	leaf.CRLDistributionPoints = []string{"https://crl.invalid"}
	return []*x509.Certificate{certify(leaf, v.key(elliptic.P256(), g.Chip), middle, v.intelPlatform), middle, root}
}

// authority certifies a key that signs certificates and revocation lists. Without an issuer it is a root.
func (v *Vendor) authority(name string, key crypto.Signer, issuer *x509.Certificate, issuerKey crypto.Signer) *x509.Certificate {
	c := v.template(name)
	c.IsCA, c.KeyUsage = true, x509.KeyUsageCertSign|x509.KeyUsageCRLSign
	if issuer == nil {
		issuer, issuerKey = c, key
	}
	return certify(c, key, issuer, issuerKey)
}

func inPEM(chain ...*x509.Certificate) (text []byte) {
	for _, c := range chain {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Raw})...)
	}
	return text
}

func (v *Vendor) template(name string, extensions ...pkix.Extension) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: v.start, NotAfter: v.end,
		BasicConstraintsValid: true, ExtraExtensions: extensions,
	}
}

// certify gives each key and name the same serial number every time, so that a revocation list can name it.
func certify(c *x509.Certificate, key crypto.Signer, issuer *x509.Certificate, issuerKey crypto.Signer) *x509.Certificate {
	digest := sha256.Sum256(append(must(x509.MarshalPKIXPublicKey(key.Public())), c.Subject.CommonName...))
	c.SerialNumber = new(big.Int).SetBytes(digest[:9])
	return must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, c, issuer, key.Public(), issuerKey))))
}

// sign returns a signature's two numbers, big-endian and of the given size.
func sign(key *ecdsa.PrivateKey, digest []byte, size int) [][]byte {
	r, s, err := ecdsa.Sign(rand.Reader, key, digest)
	return [][]byte{must(r, err).FillBytes(make([]byte, size)), s.FillBytes(make([]byte, size))}
}

func signP256(key *ecdsa.PrivateKey, message []byte) []byte {
	digest := sha256.Sum256(message)
	return slices.Concat(sign(key, digest[:], 32)...)
}

func sized(data []byte) []byte { return append(le.AppendUint32(nil, uint32(len(data))), data...) }

func fill(b byte, n int) []byte { return slices.Repeat([]byte{b}, n) }

func edit(change func([]byte), data []byte) {
	if change != nil {
		change(data)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
