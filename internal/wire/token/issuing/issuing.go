// Package issuing is the issuer's end of package token's messages: it reads requests for tokens, and writes the replies.
package issuing

import (
	"encoding/binary"
	"slices"

	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/varint"
)

// A Run is neighbouring entries of a request that name the same key.
type Run struct {
	// Key is the key's truncated ID.
	Key     uint8
	Blinded []token.Block
}

// ParseRuns decodes the body of a single or a batch request, whose entries must all
// be of type 2. The entries of one key must stand together.
func ParseRuns(body []byte, batch bool) (runs []Run, err error) {
	if batch {
		if body, err = token.BatchEntries(body); err != nil {
			return nil, err
		}
	}
	n := len(body) / token.EntrySize
	if n == 0 || len(body)%token.EntrySize != 0 || (!batch && n > 1) {
		return nil, problem.New(problem.Malformed, "not a request for tokens of type 2")
	}
	var seen [256]bool
	for entry := range slices.Chunk(body, token.EntrySize) {
		key := entry[2]
		if !seen[key] {
			seen[key] = true
			runs = append(runs, Run{Key: key})
		}
		last := &runs[len(runs)-1]
		if binary.BigEndian.Uint16(entry) != token.Type || key != last.Key {
			return nil, problem.New(problem.Malformed, "every token requested must be of type 2, and those of one key must stand together")
		}
		last.Blinded = append(last.Blinded, token.Block(entry[3:]))
	}
	return runs, nil
}

// ParseRequest is ParseRuns for a request that must name one key.
func ParseRequest(body []byte, batch bool) (key uint8, blinded []token.Block, err error) {
	runs, err := ParseRuns(body, batch)
	if err != nil {
		return 0, nil, err
	}
	if len(runs) > 1 {
		return 0, nil, problem.New(problem.Malformed, "the request names more than one key")
	}
	return runs[0].Key, runs[0].Blinded, nil
}

// MarshalBatchResponse answers the first entries of a batch with signatures, and
// marks the remaining ones, up to requested, as absent.
func MarshalBatchResponse(signatures []token.Block, requested int) []byte {
	entries := make([]*token.Block, requested)
	for i := range signatures {
		entries[i] = &signatures[i]
	}
	return MarshalEntries(entries)
}

// MarshalEntries answers each entry of a batch with its signature, or as absent if that is nil.
func MarshalEntries(signatures []*token.Block) []byte {
	size := len(signatures)
	for _, signature := range signatures {
		if signature != nil {
			size += token.EntrySize - 1
		}
	}
	body := varint.Append(make([]byte, 0, varint.MaxSize+size), size)
	for _, signature := range signatures {
		if signature == nil {
			body = append(body, 0)
		} else {
			body = append(append(body, 1, 0, token.Type), signature[:]...)
		}
	}
	return body
}

// MarshalKeyList encodes keys as their moduli, one after another.
func MarshalKeyList(keys []*token.PublicKey) []byte {
	list := make([]byte, 0, len(keys)*token.ModulusSize)
	for _, key := range keys {
		n := key.Modulus().Block()
		list = append(list, n[:]...)
	}
	return list
}
