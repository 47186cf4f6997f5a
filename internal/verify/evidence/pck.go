package evidence

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"slices"
	"time"
)

// A pck is what Intel has certified of one chip, in its provisioning certification key's certificate.
type pck struct {
	certificate *x509.Certificate
	key         *ecdsa.PublicKey
	ppid, fmspc []byte
	patch       Patch // the processor's 16 numbers, and the PCE's
}

// verifyPCK checks the chip's certificate, which comes either in the quote's chain or by itself.
func verifyPCK(vendors Vendors, chain, certificate []byte, now time.Time) (p *pck, err error) {
	var leaf *x509.Certificate
	switch {
	case len(certificate) == 0:
		var all []*x509.Certificate
		if all, err = VerifyChain(vendors.Intel, chain, 3, now); err == nil {
			leaf = all[0]
		}
	case len(chain) == 0:
		leaf, err = verifyLeaf(vendors.IntelPlatform, certificate, now)
	default:
		err = Malformed.because("this TDX quote holds its certificates, and takes no other")
	}
	if err != nil {
		return nil, err
	}
	if p = parsePCK(leaf); p == nil {
		return nil, NoChip.because("the certificate %q is not that of a chip", leaf.Subject.CommonName)
	}
	return p, nil
}

// verifyLeaf checks a certificate, in DER, under the key of Intel's intermediate.
func verifyLeaf(key *ecdsa.PublicKey, der []byte, now time.Time) (*x509.Certificate, error) {
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, Malformed.because("the chip's certificate: %v", err)
	}
	issuer := x509.Certificate{PublicKey: key}
	if key == nil || issuer.CheckSignature(x509.ECDSAWithSHA256, leaf.RawTBSCertificate, leaf.Signature) != nil {
		return nil, NotGenuine.because("Intel did not sign the chip's certificate")
	}
	return leaf, checkDates(leaf, now)
}

// VerifyChain checks so many certificates in PEM, from a chip's to its vendor's root, and returns them.
func VerifyChain(root *ecdsa.PublicKey, text []byte, length int, now time.Time) ([]*x509.Certificate, error) {
	chain := make([]*x509.Certificate, length)
	for i := range chain {
		var block *pem.Block
		if block, text = pem.Decode(text); block == nil {
			return nil, Malformed.because("the chain has fewer than %d certificates", length)
		}
		var err error
		if chain[i], err = x509.ParseCertificate(block.Bytes); err != nil {
			return nil, Malformed.because("a certificate of the chain: %v", err)
		}
	}
	last := len(chain) - 1
	if root == nil || !root.Equal(chain[last].PublicKey) {
		return nil, NotGenuine.because("the certificates do not end in the vendor's root")
	}
	for i, c := range slices.Backward(chain) {
		if err := c.CheckSignatureFrom(chain[min(i+1, last)]); err != nil {
			return nil, NotGenuine.because("the certificate %q: %v", c.Subject.CommonName, err)
		}
		if err := checkDates(c, now); err != nil {
			return nil, err
		}
	}
	return chain, nil
}

var oidSGX = asn1.ObjectIdentifier{1, 2, 840, 113741, 1, 13, 1}

// sgxFields is the form of Intel's extension, and of the patch level within it.
type sgxFields []struct {
	ID    asn1.ObjectIdentifier
	Value asn1.RawValue
}

// read decodes the field whose ID is oidSGX and then the given arcs.
func (fields sgxFields) read(into any, arcs ...int) bool {
	for _, f := range fields {
		if f.ID.Equal(slices.Concat(oidSGX, arcs)) {
			_, err := asn1.Unmarshal(f.Value.FullBytes, into)
			return err == nil
		}
	}
	return false
}

func parsePCK(c *x509.Certificate) *pck {
	key, ok := c.PublicKey.(*ecdsa.PublicKey)
	var fields, levels sgxFields
	if _, err := asn1.Unmarshal(extension(c, oidSGX...), &fields); err != nil || !ok || key.Curve != elliptic.P256() {
		return nil
	}
	p := &pck{certificate: c, key: key}
	if !fields.read(&p.ppid, 1) || allZero(p.ppid) || !fields.read(&levels, 2) || !fields.read(&p.fmspc, 4) {
		return nil
	}
	for arc := 1; arc <= 17; arc++ {
		var level int
		if !levels.read(&level, 2, arc) || level != int(uint16(level)) {
			return nil
		}
		p.patch = append(p.patch, uint16(level))
	}
	return p
}
