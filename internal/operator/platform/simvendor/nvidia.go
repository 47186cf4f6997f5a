package simvendor

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha512"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/json"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/verify/gpu"
)

var firmwareDigest = fill(7, 48)

// released is the one measurement of every simulated device.
var released = gpu.Measurement(fill(9, 48))

// References returns what the image of a simulated machine with so many NVSwitches accepts.
func References(switches int) gpu.References {
	r := gpu.References{GPUs: []gpu.Reference{{1: {released}}}, SwitchCount: switches}
	if switches > 0 {
		r.Switches = r.GPUs
	}
	return r
}

// GPUs returns what NVIDIA's collector would print on a machine, for a nonce.
func (v *Vendor) GPUs(m Machine, nonce [32]byte) []byte {
	var c gpu.Collection
	for n := range m.GPUs {
		c.Devices = append(c.Devices, v.GPU(m.Chip, n, nonce, nil))
	}
	return must(json.Marshal(c))
}

// GPU returns the evidence of GPU number n of the machine with a chip. change, if set, edits the report before it is signed.
func (v *Vendor) GPU(chip uint32, n uint8, nonce [32]byte, change func([]byte)) gpu.Evidence {
	return v.device("GH100", chip, n, nonce, change)
}

// Switch is GPU for an NVSwitch.
func (v *Vendor) Switch(chip uint32, n uint8, nonce [32]byte, change func([]byte)) gpu.Evidence {
	return v.device("LS_10", chip, n, nonce, change)
}

func (v *Vendor) device(model string, chip uint32, n uint8, nonce [32]byte, change func([]byte)) gpu.Evidence {
	measurement := slices.Concat([]byte{1, 1, 51, 0, 1, 48, 0}, released[:])
	report := slices.Concat(
		[]byte{0x11, 0xe0, 1, 0xff}, nonce[:], []byte{0},
		[]byte{0x11, 0x60, 0, 0, 1, byte(len(measurement)), 0, 0}, measurement, fill(8, 32), []byte{52, 0, 20, 0, 48, 0}, firmwareDigest,
	)
	edit(change, report)
	chain, keys := v.gpuChain(model, chip, n)
	digest := sha512.Sum384(report)
	return gpu.Evidence{Report: append(report, slices.Concat(sign(keys[0], digest[:], 48)...)...), Chain: inPEM(chain...)}
}

// gpuChain returns a device's certificates and their keys, from its firmware's to the root.
func (v *Vendor) gpuChain(model string, chip uint32, n uint8) (chain []*x509.Certificate, keys []*ecdsa.PrivateKey) {
	own := fmt.Sprint(chip, n)
	for i, link := range [][2]string{
		{"NVIDIA Device Identity CA", nvidiaRoot}, {"NVIDIA GH100 Identity", "gh100"}, {"NVIDIA GH100 Provisioner ICA 1", "provisioner"},
		{model + " A01 GSP BROM", "rom " + own}, {model + " A01 GSP FMC LF", "firmware " + own},
	} {
		c, key := v.template(link[0]), v.key(elliptic.P384(), link[1])
		if c.IsCA = i < 4; !c.IsCA {
			c.ExtraExtensions = []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 23, 133, 5, 4, 1}, Value: must(asn1.Marshal([][]byte{firmwareDigest}))}}
		}
		issuer, issuerKey := c, key
		if i > 0 {
			issuer, issuerKey = chain[0], keys[0]
		}
		chain, keys = slices.Insert(chain, 0, certify(c, key, issuer, issuerKey)), slices.Insert(keys, 0, key)
	}
	return chain, keys
}
