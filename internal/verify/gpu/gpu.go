// Package gpu verifies the evidence of NVIDIA's confidential GPUs and NVSwitches. Platforms and monitors use it, and phones do not.
//
// It shows that a genuine device, whose boot ROM certified the firmware that signed, has answered a nonce, and compares
// its measurements with reference values. It does no I/O, so it knows nothing of revocation.
package gpu

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha512"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/verify/evidence"
)

const (
	// MaxSize bounds the evidence of all of a machine's devices.
	MaxSize = 1 << 20
	// chainLength counts the certificates of the firmware, the boot ROM, two intermediates and the root.
	chainLength = 5
)

// A Collection is what "nvattest collect-evidence --format json" prints, as far as it is read.
type Collection struct {
	Devices []Evidence `json:"evidences"`
}

// Evidence is one device's report, and its certificates in PEM.
type Evidence struct {
	Report []byte `json:"evidence"`
	Chain  []byte `json:"certificate"`
}

// A Device is a genuine GPU or switch.
type Device struct {
	// Nonce is what it answered.
	Nonce [32]byte
	// Chain leads from its firmware's certificate, through its own, to NVIDIA's root.
	Chain []*x509.Certificate
	// Measurements are what it says that it runs, by index.
	Measurements map[uint8]Measurement
}

// String returns the device's name and the serial number that NVIDIA gave it.
func (d *Device) String() string {
	return fmt.Sprintf("%s %x", d.Chain[1].Subject.CommonName, d.Chain[1].SerialNumber)
}

// IsSwitch tells an NVSwitch from a GPU by its boot ROM's name, which NVIDIA signed.
func (d *Device) IsSwitch() bool { return strings.HasPrefix(d.Chain[1].Subject.CommonName, "LS_10 ") }

// VerifyAll checks a Collection in JSON, which must have at least one device, and none twice.
func VerifyAll(root *ecdsa.PublicKey, collection []byte, now time.Time) (devices []*Device, err error) {
	var c Collection
	if len(collection) > MaxSize || json.Unmarshal(collection, &c) != nil || len(c.Devices) == 0 {
		return nil, fmt.Errorf("%w: the evidence lists no GPU, or is not JSON of at most %d KiB", evidence.Malformed, MaxSize>>10)
	}
	for i, e := range c.Devices {
		d, err := Verify(root, e, now)
		if err != nil {
			return nil, fmt.Errorf("GPU %d: %w", i, err)
		}
		if slices.ContainsFunc(devices, func(other *Device) bool { return other.String() == d.String() }) {
			return nil, fmt.Errorf("GPU %d: %w: %s stands twice", i, evidence.WrongChip, d)
		}
		devices = append(devices, d)
	}
	return devices, nil
}

// Verify checks one device's evidence under NVIDIA's root key. Each error wraps an evidence.Reason.
func Verify(root *ecdsa.PublicKey, e Evidence, now time.Time) (*Device, error) {
	r, ok := parseReport(e.Report)
	if !ok || len(e.Chain) > evidence.MaxSize {
		return nil, fmt.Errorf("%w: it is not a signed SPDM 1.1 exchange of measurements with its certificates", evidence.Malformed)
	}
	chain, err := evidence.VerifyChain(root, e.Chain, chainLength, now)
	if err != nil {
		return nil, err
	}
	key, ok := chain[0].PublicKey.(*ecdsa.PublicKey)
	digest, half := sha512.Sum384(r.signed), len(r.signature)/2
	if !ok || key.Curve != elliptic.P384() || !ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(r.signature[:half]), new(big.Int).SetBytes(r.signature[half:])) {
		return nil, fmt.Errorf("%w: the certificate's device did not sign the report", evidence.NotGenuine)
	}
	d := &Device{r.nonce, chain, r.measurements}
	excused := r.firmware == nil && d.IsSwitch() // Only a switch may name no firmware.
	if !excused && !certifiesFirmware(chain[0], r.firmware) {
		return nil, fmt.Errorf("%w: the report names other firmware than the device's boot ROM certified", evidence.NotGenuine)
	}
	return d, nil
}

// The extensions of TCG's DICE in which Hopper and Blackwell hold the digest of their firmware.
var diceExtensions = []asn1.ObjectIdentifier{{2, 23, 133, 5, 4, 1}, {2, 23, 133, 5, 4, 1, 1}}

// certifiesFirmware looks for a digest as an octet string, since the two extensions nest it differently.
func certifiesFirmware(c *x509.Certificate, digest []byte) bool {
	field := append([]byte{asn1.TagOctetString, byte(len(digest))}, digest...)
	return digest != nil && slices.ContainsFunc(c.Extensions, func(e pkix.Extension) bool {
		return slices.ContainsFunc(diceExtensions, e.Id.Equal) && bytes.Contains(e.Value, field)
	})
}
