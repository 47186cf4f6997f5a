package token

import (
	"encoding/binary"

	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/varint"
)

// Where and how an issuer is asked.
const (
	RequestPath = "/v1/token-request"

	BatchRequestType  = "application/private-token-generic-batch-request"
	BatchResponseType = "application/private-token-generic-batch-response"
)

const (
	// MaxBatch is the most tokens that one request may ask for.
	MaxBatch = 256
	// MaxBatchSize bounds the body of a request and of a response.
	MaxBatchSize = varint.MaxSize + MaxBatch*EntrySize
	// MaxAccountToken bounds the JWT in a request. It leaves room for the other fields in a head of 32 KiB.
	MaxAccountToken = 30 << 10

	// EntrySize is the size of an entry: a type, a key byte and a number in a request; and a presence
	// byte, a type and a number in a response.
	EntrySize = 3 + ModulusSize
)

// A Block is a big-endian number below the modulus: a blinded message, or its
// signature.
type Block = [ModulusSize]byte

// parseBatchResponse returns one signature for each entry requested: nil if absent.
func parseBatchResponse(body []byte, requested int) ([]*Block, error) {
	body, err := BatchEntries(body)
	if err != nil {
		return nil, err
	}
	errFormat := problem.New(problem.Malformed, "the issuer's reply does not match the request")
	signatures := make([]*Block, requested)
	for i := range signatures {
		switch {
		case len(body) > 0 && body[0] == 0:
			body = body[1:]
		case len(body) >= EntrySize && body[0] == 1 && binary.BigEndian.Uint16(body[1:]) == Type:
			signatures[i], body = (*Block)(body[3:]), body[EntrySize:]
		default:
			return nil, errFormat
		}
	}
	if len(body) > 0 {
		return nil, errFormat
	}
	return signatures, nil
}

// BatchEntries checks the length that the body of a batch declares, and returns what follows it.
func BatchEntries(body []byte) ([]byte, error) {
	size, n := varint.Read(body)
	if size > MaxBatch*EntrySize {
		return nil, problem.New(problem.TooLarge, "a batch holds at most %d tokens", MaxBatch)
	}
	if n != varint.Size(int(size)) || int(size) != len(body)-n {
		return nil, problem.New(problem.Malformed, "the token batch does not have the length that it declares")
	}
	return body[n:], nil
}
