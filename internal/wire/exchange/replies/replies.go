// Package replies has what a gateway needs, beside package exchange, to reply to a phone's requests.
package replies

import (
	"encoding/binary"
	"net/http"
	"slices"

	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
)

// ParseSeat decodes the content of a bundle request.
func ParseSeat(content []byte) (nodeid.Seat, error) {
	if len(content) != 4 {
		return 0, problem.New(problem.Malformed, "a bundle request holds a seat's number in 4 bytes")
	}
	return nodeid.Seat(binary.BigEndian.Uint32(content)), nil
}

// LogSize returns the whole reply to exchange.LogSizeRequest.
func LogSize(size uint64) []byte {
	return exchange.Reply(http.StatusOK, "application/octet-stream", false, binary.BigEndian.AppendUint64(nil, size))
}

// Room returns the whole reply to exchange.RoomRequest.
func Room(waits, down []byte) []byte {
	return exchange.Reply(http.StatusOK, "application/octet-stream", false, slices.Concat(waits, down))
}

// Part returns the whole reply to a part that its node has stored.
func Part() []byte { return exchange.Reply(http.StatusOK, "application/octet-stream", false, nil) }

// StaleKey returns the whole reply to a question that was sealed to a key that
// its seat no longer has.
func StaleKey(bundle []byte, unspent bool) []byte {
	return exchange.Reply(http.StatusConflict, exchange.BundleType, unspent, bundle)
}

// Widen returns a copy of a whole reply, padded to HardwareReplySize.
func Widen(message []byte) []byte {
	return bhttp.Pad(append(make([]byte, 0, exchange.HardwareReplySize), message...), exchange.HardwareReplySize)
}
