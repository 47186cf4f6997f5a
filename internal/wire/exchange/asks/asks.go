// Package asks names what a phone asks of a gateway inside Oblivious HTTP, and builds those requests. Package exchange adds the replies.
package asks

import (
	"encoding/binary"

	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/wire/bhttp/framed"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// The targets inside an encapsulated request.
const (
	Authority  = "gateway.invalid"
	BundlePath = "/v1/bundle"
	// AskPath takes an envelope of version 1.
	AskPath = "/v1/ask"
	// MessagePath takes an envelope.Resume, which a version 2 envelope may follow.
	MessagePath = "/v2/ask"
	// PartPath takes a part of a question, ahead of its envelope.
	PartPath = "/v2/part"
	// LogSizePath asks how much of the log the gateway has seen.
	LogSizePath = "/v2/log-size"
	// RoomPath asks which pools have room for a new question. The reply has a byte for each: the seconds to stay away, or 0.
	// Then it has another for each, which is 1 if the gateway reaches under a quarter of the pool's seats.
	RoomPath = "/v2/room"
)

// BundleType is the media type of a seat's bundle. With status 200 it answers a
// bundle request. With 409 it says that a question's key was stale.
const BundleType = "application/blindlot-bundle"

// ReplySize is the size of every reply that is not an answer, so that a relay
// cannot tell a bundle from a refusal, or one refusal from another.
// It leaves room for the longest head, and no more, since every refetch pays for it.
const ReplySize = nodeid.MaxBundleSize + longestHead

// HardwareReplySize takes the place of ReplySize in a fleet whose trust root demands hardware. See Widen.
const HardwareReplySize = nodeid.MaxHardwareBundleSize + longestHead

const longestHead = 76

const contentType = "content-type"

func post(path string, header ...framed.Field) *framed.Request {
	return &framed.Request{Method: "POST", Scheme: "https", Authority: Authority, Path: path, Header: header}
}

// BundleRequest returns the whole request for a seat's bundle.
func BundleRequest(seat nodeid.Seat) []byte {
	return post(BundlePath).Append(make([]byte, 0, 64), binary.BigEndian.AppendUint32(nil, uint32(seat)))
}

// LogSizeRequest returns the whole request for the size of the gateway's newest checkpoint.
func LogSizeRequest() []byte { return post(LogSizePath).Append(nil, nil) }

// ParseLogSize decodes the content of the reply to it.
func ParseLogSize(content []byte) (uint64, error) {
	if len(content) != 8 {
		return 0, problem.New(problem.Malformed, "a log's size has 8 bytes")
	}
	return binary.BigEndian.Uint64(content), nil
}

// RoomRequest returns the whole request for room. It is the same for every pool.
func RoomRequest() []byte { return post(RoomPath).Append(nil, nil) }

// MessageRequest returns the head of a version 2 message. It has a token if an
// envelope follows its resume, and otherwise t is nil.
func MessageRequest(t *token.Token) *framed.Request {
	if t == nil {
		return post(MessagePath)
	}
	return post(MessagePath, framed.Field{Name: "authorization", Value: t.Authorization()})
}

// PartRequest returns the head of a part's upload.
func PartRequest() *framed.Request { return post(PartPath) }

// IsBundle reports whether a reply's content is a bundle.
func IsBundle(head *framed.Response) bool { return head.Header.Get(contentType) == BundleType }

// IsUnspent reports whether a reply says that no spend of the token was tried.
func IsUnspent(head *framed.Response) bool { return head.Header.Get(outer.TokenField) == outer.Unspent }
