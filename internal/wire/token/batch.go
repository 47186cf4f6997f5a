package token

import (
	"encoding/binary"

	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/varint"
)

// Where and how an issuer is asked.
const (
	RequestPath   = "/v1/token-request"
	DirectoryPath = "/.well-known/private-token-issuer-directory"

	RequestType       = "application/private-token-request"
	ResponseType      = "application/private-token-response"
	BatchRequestType  = "application/private-token-generic-batch-request"
	BatchResponseType = "application/private-token-generic-batch-response"
	DirectoryType     = "application/private-token-issuer-directory"
)

const (
	// MaxBatch is the most tokens that one request may ask for.
	MaxBatch = 256
	// MaxBatchSize bounds the body of a request and of a response.
	MaxBatchSize = varint.MaxSize + MaxBatch*entrySize

	// An entry is a type, a key byte and a number in a request; and a presence
	// byte, a type and a number in a response.
	entrySize = 3 + ModulusSize
)

// A Block is a big-endian number below the modulus: a blinded message, or its
// signature.
type Block = [ModulusSize]byte

// ParseRequest decodes the body of a single or a batch request. Every entry must
// be of type 2 and name the same key, whose truncated ID is returned.
func ParseRequest(body []byte, batch bool) (key uint8, blinded []Block, err error) {
	if batch {
		if body, err = unwrap(body); err != nil {
			return 0, nil, err
		}
	}
	n := len(body) / entrySize
	if n == 0 || len(body)%entrySize != 0 || (!batch && n > 1) {
		return 0, nil, problem.New(problem.Malformed, "not a request for tokens of type 2")
	}
	key, blinded = body[2], make([]Block, n)
	for i := range blinded {
		entry := body[i*entrySize:]
		if binary.BigEndian.Uint16(entry) != Type || entry[2] != key {
			return 0, nil, problem.New(problem.Malformed, "every token requested must be of type 2, under one key")
		}
		blinded[i] = Block(entry[3:])
	}
	return key, blinded, nil
}

func marshalRequest(key uint8, blinded []Block) []byte {
	size := len(blinded) * entrySize
	body := varint.Append(make([]byte, 0, varint.MaxSize+size), size)
	for i := range blinded {
		body = append(append(body, 0, Type, key), blinded[i][:]...)
	}
	return body
}

// MarshalBatchResponse answers the first entries of a batch with signatures, and
// marks the remaining ones, up to requested, as absent.
func MarshalBatchResponse(signatures []Block, requested int) []byte {
	absent := requested - len(signatures)
	size := len(signatures)*entrySize + absent
	body := varint.Append(make([]byte, 0, varint.MaxSize+size), size)
	for i := range signatures {
		body = append(append(body, 1, 0, Type), signatures[i][:]...)
	}
	return append(body, make([]byte, absent)...)
}

// parseBatchResponse returns one signature for each entry requested: nil if absent.
func parseBatchResponse(body []byte, requested int) ([]*Block, error) {
	body, err := unwrap(body)
	if err != nil {
		return nil, err
	}
	errFormat := problem.New(problem.Malformed, "the issuer's reply does not match the request")
	signatures := make([]*Block, requested)
	for i := range signatures {
		switch {
		case len(body) > 0 && body[0] == 0:
			body = body[1:]
		case len(body) >= entrySize && body[0] == 1 && binary.BigEndian.Uint16(body[1:]) == Type:
			signatures[i], body = (*Block)(body[3:]), body[entrySize:]
		default:
			return nil, errFormat
		}
	}
	if len(body) > 0 {
		return nil, errFormat
	}
	return signatures, nil
}

func unwrap(body []byte) ([]byte, error) {
	size, n := varint.Read(body)
	if size > MaxBatch*entrySize {
		return nil, problem.New(problem.TooLarge, "a batch holds at most %d tokens", MaxBatch)
	}
	if n != varint.Size(int(size)) || int(size) != len(body)-n {
		return nil, problem.New(problem.Malformed, "the token batch does not have the length that it declares")
	}
	return body[n:], nil
}
