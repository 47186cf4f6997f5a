// Package exchange names what a phone and a gateway say to each other inside
// Oblivious HTTP, and builds those binary HTTP messages.
//
// The phone's half is in package asks, which it links alone.
package exchange

import (
	"net/http"

	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange/asks"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

// The constants of package asks.
const (
	OHTTPPath         = outer.Path
	BundleType        = asks.BundleType
	ReplySize         = asks.ReplySize
	HardwareReplySize = asks.HardwareReplySize
	Authority         = asks.Authority
	BundlePath        = asks.BundlePath
	AskPath           = asks.AskPath
	MessagePath       = asks.MessagePath
	PartPath          = asks.PartPath
	LogSizePath       = asks.LogSizePath
	RoomPath          = asks.RoomPath
	TokenField        = outer.TokenField
	Unspent           = outer.Unspent
)

// The functions of package asks.
var (
	BundleRequest  = asks.BundleRequest
	LogSizeRequest = asks.LogSizeRequest
	ParseLogSize   = asks.ParseLogSize
	RoomRequest    = asks.RoomRequest
	MessageRequest = asks.MessageRequest
	PartRequest    = asks.PartRequest
	IsBundle       = asks.IsBundle
	IsUnspent      = asks.IsUnspent
)

// AskRequest returns the head of a question. Its content is an envelope.
func AskRequest(t token.Token) *bhttp.Request {
	head := MessageRequest(&t)
	head.Path = AskPath
	return head
}

// AppendAnswerHead appends the head of an answer. The node's envelope follows,
// through bhttp.AppendContent.
func AppendAnswerHead(dst []byte) []byte {
	return (&bhttp.Response{Status: http.StatusOK}).AppendHead(dst, bhttp.Indeterminate)
}

// BundleReply returns the whole reply to a bundle request.
func BundleReply(bundle []byte) []byte { return Reply(http.StatusOK, BundleType, false, bundle) }

// Refusal returns the whole reply that carries err.
func Refusal(err error, unspent bool) []byte {
	e := outgoing.Problem(err)
	message := Reply(e.Code.Status(), problem.ContentType, unspent, outgoing.Body(e))
	if len(message) > ReplySize { // its size would show
		return Refusal(e.Bare(), unspent)
	}
	return message
}

// Reply returns a whole reply that is not an answer, with its padding.
func Reply(status int, mediaType string, unspent bool, content []byte) []byte {
	head := bhttp.Response{Status: status, Header: bhttp.Fields{{Name: "content-type", Value: mediaType}}}
	if unspent {
		head.Header = append(head.Header, bhttp.Field{Name: TokenField, Value: Unspent})
	}
	if status == http.StatusUnauthorized {
		head.Header = append(head.Header, bhttp.Field{Name: "www-authenticate", Value: redeem.Authenticate})
	}
	message := head.Append(make([]byte, 0, ReplySize), content)
	if len(message) > ReplySize {
		return bhttp.Pad(message, HardwareReplySize)
	}
	return bhttp.Pad(message, ReplySize)
}
