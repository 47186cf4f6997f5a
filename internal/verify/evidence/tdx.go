package evidence

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"time"
)

// The places of the fields in the body of a TDX quote, and in its quoting enclave's report. Their numbers are little-endian.
const (
	tdModuleSVN    = 0
	tdModuleSigner = 64 // and then the module's attributes, 56 bytes in all
	tdAttributes   = 120
	tdFeatures     = 128
	tdMRTD         = 136
	tdRTMRs        = 328
	tdData         = 520
	tdCurrentSVN   = 584 // from TDX 1.5 on, as is the next
	tdServiceTD    = 600

	enclaveMisc       = 16
	enclaveAttributes = 48
	enclaveSigner     = 128
	enclaveProduct    = 256
	enclaveSVN        = 258
	enclaveData       = 320

	// harmlessAttributes are ICSSD, LASS, SEPT_VE_DISABLE, PKS, KL and PERFMON. The host chooses a guest's attributes, and no
	// measurement covers them. Any other may let it debug, profile or move the guest, now or under a later TDX module.
	harmlessAttributes uint64 = 1<<16 | 1<<27 | septVEDisable | 1<<30 | 1<<31 | 1<<63
	// Without septVEDisable, the host can interrupt the guest at any access to its memory.
	septVEDisable = 1 << 28
	// knownFeatures are the kinds of processor state (XFAM) that the module keeps from the host. Every guest has the first two.
	knownFeatures = 0x6dbe7
)

// The identity of Intel's quoting enclave for TDX, as Intel publishes it. A chip vouches for any
// enclave's key, and only this enclave signs nothing but what a guest has really reported.
const (
	quoterVendor         = "939a7233f79c4ca9940a0db3957f0607"
	quoterSigner         = "dc9e2a7c6f948f17474e34a7fc43ed030f7c1563f1babddf6340c82e0e54a8c5"
	quoterProduct        = 2
	quoterAttributes     = 0x11 // initialised, with the provisioning key, and no debugging
	quoterAttributesMask = ^uint64(4)
)

func verifyTDX(vendors Vendors, data, certificate []byte, now time.Time) (*Report, error) {
	q, err := parseQuote(data)
	if err != nil {
		return nil, err
	}
	pck, err := verifyPCK(vendors, q.chain, certificate, now)
	if err != nil {
		return nil, err
	}
	if err := q.verifySignatures(pck.key); err != nil {
		return nil, err
	}
	le := binary.LittleEndian
	// Stored receipts hold simulated quotes that name no vendor and lack septVEDisable. A simulated vendor's word protects nobody.
	vendor, attributes := q.signed[12:28], le.Uint64(q.body[tdAttributes:])
	stored := allZero(vendor) && vendors.Intel != nil && !vendors.Intel.Equal(RealVendors().Intel)
	if !allZero(q.body[tdModuleSigner:tdAttributes]) || hex.EncodeToString(vendor) != quoterVendor && !stored {
		return nil, NotGenuine.because("the TDX module is not a production module of Intel's, or the quote names another vendor")
	}
	served := len(q.body) > tdServiceTD && !allZero(q.body[tdServiceTD:][:48])
	if attributes&^harmlessAttributes != 0 || attributes&septVEDisable == 0 && !stored || served || le.Uint64(q.body[tdFeatures:])&^(knownFeatures-3) != 3 {
		return nil, Debuggable.because("the guest's attributes allow debugging or migration, lack SEPT_VE_DISABLE, or are not known")
	}
	patch := append(pck.patch, le.Uint16(q.enclave[enclaveSVN:]))
	module := q.body[tdModuleSVN:][:16]
	for i, level := range module {
		if len(q.body) > tdCurrentSVN {
			level = min(level, q.body[tdCurrentSVN+i])
		}
		patch = append(patch, uint16(level))
	}
	return &Report{
		Chip: Chip{TDX, string(pck.ppid)}, Product: fmt.Sprintf("%x-%d", pck.fmspc, module[1]), Patch: patch, Certificate: pck.certificate,
		Image: sha512.Sum384(slices.Concat(q.body[tdMRTD:][:48], q.body[tdRTMRs:tdData])), Data: [64]byte(q.body[tdData:]),
	}, nil
}

// verifySignatures follows the chip's key to the quoting enclave, that to its attestation key, and that to the quote.
func (q *quote) verifySignatures(chip *ecdsa.PublicKey) error {
	le := binary.LittleEndian
	if !signedP256(chip, q.enclave, q.enclaveSignature) {
		return NotGenuine.because("the chip did not sign the quoting enclave's report")
	}
	intels := hex.EncodeToString(q.enclave[enclaveSigner:][:32]) == quoterSigner && le.Uint16(q.enclave[enclaveProduct:]) == quoterProduct
	sealed := le.Uint64(q.enclave[enclaveAttributes:])&quoterAttributesMask == quoterAttributes && le.Uint32(q.enclave[enclaveMisc:]) == 0
	if !intels || !sealed {
		return NotGenuine.because("the quoting enclave is not Intel's, or can be debugged")
	}
	binding := sha256.Sum256(slices.Concat(q.key, q.keyContext))
	if rest, ok := bytes.CutPrefix(q.enclave[enclaveData:], binding[:]); !ok || !allZero(rest) {
		return NotGenuine.because("the quoting enclave did not make the quote's key")
	}
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), append([]byte{4}, q.key...))
	if err != nil || !signedP256(key, q.signed, q.signature) {
		return NotGenuine.because("the quoting enclave did not sign the quote")
	}
	return nil
}

func signedP256(key *ecdsa.PublicKey, message, signature []byte) bool {
	digest := sha256.Sum256(message)
	return ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:]))
}
