// Package trim shortens a TDX quote for its bundle. Only platforms need that, so no phone links it.
package trim

import (
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/verify/evidence"
)

// After a quote's signed part come its signatures, and last its chain. These are their places, from the end of the signed part.
const (
	proofLength, enclaveLength, chainLength = 0, 134, 622 // each of which counts all that follows it
	chainStart                              = chainLength + 4
)

// Quote takes the chain out of a TDX quote, and returns the chip's certificate in DER. That saves 2.4 KB of each bundle,
// since verifiers have Intel's keys. No signature covers the chain's place in a quote. The caller must verify the result.
func Quote(data []byte) (trimmed, certificate []byte, err error) {
	le := binary.LittleEndian
	signed := 48 + 584 // the header and the body of version 4
	if len(data) > signed && le.Uint16(data) == 5 {
		signed = 54 + int(le.Uint16(data[50:]))
	}
	leaf, _ := pem.Decode(data[min(signed+chainStart, len(data)):])
	if leaf == nil {
		return nil, nil, fmt.Errorf("%w: it is not a TDX quote with a certificate", evidence.Malformed)
	}
	trimmed = slices.Clone(data[:signed+chainStart])
	for _, place := range []int{proofLength, enclaveLength, chainLength} {
		le.PutUint32(trimmed[signed+place:], uint32(chainLength-place))
	}
	return trimmed, leaf.Bytes, nil
}
