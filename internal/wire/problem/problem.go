// Package problem defines the typed errors that travel between roles and to
// phones, as RFC 9457 problem documents.
//
// Test for a cause with errors.Is(err, problem.Busy). A detail never holds
// request data or anything that identifies a user.
package problem

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"unicode"
)

// A Code names a cause. Codes are part of the protocol and never change meaning.
type Code string

// The causes of a failed request.
const (
	Malformed         Code = "malformed"
	TooLarge          Code = "too-large"
	Unauthorized      Code = "unauthorized"
	Forbidden         Code = "forbidden"
	NotFound          Code = "not-found"
	TokenInvalid      Code = "token-invalid"
	TokenExpired      Code = "token-expired"
	TokenSpent        Code = "token-spent"
	Replayed          Code = "replayed"
	QuotaExceeded     Code = "quota-exceeded"
	NotHeld           Code = "not-held"
	PartMissing       Code = "part-missing"
	StaleKey          Code = "stale-key"
	UnknownGatewayKey Code = "unknown-gateway-key"
	SeatUnavailable   Code = "seat-unavailable"
	Busy              Code = "busy"
	Overloaded        Code = "overloaded"
	LedgerUnavailable Code = "ledger-unavailable"
	Unavailable       Code = "unavailable"
	NotLeader         Code = "not-leader"
	Conflict          Code = "conflict"
	UpdateApp         Code = "update-app"
	Internal          Code = "internal"
)

// How a node's engine can end a question. A phone believes these only when the node has sealed them.
const (
	// Rejected is the question's own fault, so another node would refuse it too.
	Rejected Code = "rejected"
	// Truncated means that the model reached its limit of tokens before it had finished.
	Truncated Code = "truncated"
	// EmptyAnswer means that the model finished without saying anything.
	EmptyAnswer Code = "empty-answer"
	// EngineFailed means that the engine died, stalled or broke off.
	EngineFailed Code = "engine-failed"
	// ModelFailed means that the engine failed on the question, and that the node cannot tell whose fault that is.
	// The question may be sound, or may end the next node too, so the phone does not send it on.
	ModelFailed Code = "model-failed"
)

func (c Code) Error() string { return string(c) }

// Status returns the HTTP status that carries c.
func (c Code) Status() int {
	switch c {
	case Malformed, UnknownGatewayKey, UpdateApp, Rejected:
		return http.StatusBadRequest
	case Truncated, EmptyAnswer, ModelFailed:
		return http.StatusUnprocessableEntity
	case EngineFailed:
		return http.StatusBadGateway
	case TooLarge:
		return http.StatusRequestEntityTooLarge
	case Unauthorized, TokenInvalid, TokenExpired, TokenSpent:
		return http.StatusUnauthorized
	case Forbidden:
		return http.StatusForbidden
	case NotFound, NotHeld:
		return http.StatusNotFound
	case Replayed, PartMissing, StaleKey, Conflict:
		return http.StatusConflict
	case QuotaExceeded:
		return http.StatusTooManyRequests
	case SeatUnavailable, Busy, Overloaded, LedgerUnavailable, Unavailable, NotLeader:
		return http.StatusServiceUnavailable
	default:
		return http.StatusInternalServerError
	}
}

// An Error is a cause with words for a person.
type Error struct {
	Code   Code
	Detail string
}

// New returns an Error with a formatted detail.
func New(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string {
	if e.Detail == "" {
		return string(e.Code)
	}
	return string(e.Code) + ": " + e.Detail
}

func (e *Error) Unwrap() error { return e.Code }

// Bare returns e with none of its sender's own words: no detail, and only a code that is known here.
func (e *Error) Bare() *Error {
	if e.Code.Status() == http.StatusInternalServerError {
		return &Error{Code: Internal}
	}
	return &Error{Code: e.Code}
}

// ContentType is the media type of a problem document.
const ContentType = "application/problem+json"

const (
	// TypePrefix precedes the code in a document's type.
	TypePrefix = "urn:blindlot:problem:"
	// OHTTPKeyType is the type that RFC 9458 registers for an unknown key.
	OHTTPKeyType = "https://iana.org/assignments/http-problem-types#ohttp-key"
	maxBody      = 8 << 10
	maxText      = 1 << 10
)

// A Document is an Error as it travels. Package outgoing writes it.
type Document struct {
	Type   string `json:"type"`
	Detail string `json:"detail,omitempty"`
	// Uncertain makes Rejected stand for ModelFailed. Released phones would take a type that they do not know to another node.
	Uncertain bool `json:"uncertain,omitempty"`
}

// Parse reads a failed response. The sender is not trusted, so its text is
// bounded and made printable. A body that is not ours, such as a proxy's error
// page, is judged by its status.
func Parse(status int, body []byte) *Error {
	var doc Document
	if json.Unmarshal(body, &doc) == nil {
		if doc.Type == OHTTPKeyType {
			return &Error{Code: UnknownGatewayKey, Detail: printable(doc.Detail)}
		}
		if doc.Type == TypePrefix+string(Rejected) && doc.Uncertain {
			return Received(string(ModelFailed), doc.Detail)
		}
		if code, ok := strings.CutPrefix(doc.Type, TypePrefix); ok && code != "" {
			return Received(code, doc.Detail)
		}
	}
	if status == http.StatusRequestEntityTooLarge {
		return New(TooLarge, "HTTP status %d", status)
	}
	return New(Unavailable, "HTTP status %d", status)
}

// Received returns the Error that a peer sent as a code and a detail, each cut to a bounded length of printable text.
func Received(code, detail string) *Error {
	return &Error{Code: Code(printable(code)), Detail: printable(detail)}
}

func printable(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, s[:min(len(s), maxText)])
}

// Read returns the Error in a failed response. It does not close the body.
func Read(resp *http.Response) *Error {
	body, _ := io.ReadAll(io.LimitReader(resp.Body, maxBody)) // a cut body is judged by its status
	return Parse(resp.StatusCode, body)
}
