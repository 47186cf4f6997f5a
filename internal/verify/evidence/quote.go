package evidence

import (
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"
)

const (
	quoteHeaderSize = 48
	keyTypeP256     = 2
	teeTypeTDX      = 0x81

	// The types of certification data.
	holdsChain   = 5
	holdsEnclave = 6
)

// bodySizes has the size of each type of body. Version 4 always has type 2.
var bodySizes = map[int]int{2: 584, 3: 648, 4: 885}

// A quote is a TDX quote that has been cut into its fields, and not verified.
type quote struct {
	signed, signature []byte
	body              []byte // the guest's report, within signed
	key, keyContext   []byte // the attestation key, and what the quoting enclave hashed with it

	enclave, enclaveSignature []byte // the quoting enclave's report
	chain                     []byte // in PEM, from the chip's certificate to the root
}

// isTDX tells a quote from a SEV-SNP report, whose third byte is always zero.
func isTDX(data []byte) bool {
	le := binary.LittleEndian
	return len(data) >= quoteHeaderSize && le.Uint16(data[2:]) == keyTypeP256 && le.Uint32(data[4:]) == teeTypeTDX
}

// parseQuote ignores what follows the quote, since drivers return it in a larger buffer.
func parseQuote(data []byte) (*quote, error) {
	q := new(quote)
	s := littleEndian{data[quoteHeaderSize:]}
	size := bodySizes[2]
	switch version := binary.LittleEndian.Uint16(data); version {
	case 4:
	case 5:
		var bodyType int
		if !s.number(2, &bodyType) || !s.number(4, &size) || size == 0 || size != bodySizes[bodyType] {
			return nil, Malformed.because("the TDX quote's body has type %d and %d bytes, which is not known", bodyType, size)
		}
	default:
		return nil, Malformed.because("the TDX quote has version %d, and 4 and 5 are known", version)
	}
	ok := s.ReadBytes(&q.body, size)
	q.signed = data[:len(data)-len(s.String)]
	var proof littleEndian
	if !ok || !s.prefixed(4, &proof) || !q.readProof(proof) {
		return nil, Malformed.because("the TDX quote is cut short, or lacks its chip's certificates")
	}
	return q, nil
}

func (q *quote) readProof(s littleEndian) bool {
	var enclave, context, chain littleEndian
	if !s.ReadBytes(&q.signature, 64) || !s.ReadBytes(&q.key, 64) || !s.lastOfType(holdsEnclave, &enclave) {
		return false
	}
	if !enclave.ReadBytes(&q.enclave, 384) || !enclave.ReadBytes(&q.enclaveSignature, 64) {
		return false
	}
	ok := enclave.prefixed(2, &context) && enclave.lastOfType(holdsChain, &chain)
	q.keyContext, q.chain = context.String, chain.String
	return ok
}

// littleEndian reads what cryptobyte reads only in the other order.
type littleEndian struct{ cryptobyte.String }

// number reads at most four bytes, and fails for a value over MaxSize.
func (s *littleEndian) number(size int, n *int) bool {
	var b [4]byte
	if !s.CopyBytes(b[:size]) {
		return false
	}
	value := binary.LittleEndian.Uint32(b[:])
	*n = int(min(value, MaxSize))
	return value <= MaxSize
}

func (s *littleEndian) prefixed(lengthSize int, field *littleEndian) bool {
	var n int
	return s.number(lengthSize, &n) && s.ReadBytes((*[]byte)(&field.String), n)
}

// lastOfType reads certification data of one type, which must end s.
func (s *littleEndian) lastOfType(want int, field *littleEndian) bool {
	var got int
	return s.number(2, &got) && got == want && s.prefixed(4, field) && s.Empty()
}
