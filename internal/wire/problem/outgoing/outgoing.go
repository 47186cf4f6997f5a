// Package outgoing turns a server's errors into what it sends. Phones only read problems, and do not link it.
package outgoing

import (
	"encoding/json"
	"errors"

	"larchmere.example/blindlot/internal/wire/problem"
)

// Problem returns what to send for err. An error that has no code becomes
// Internal, and its text stays behind.
func Problem(err error) *problem.Error {
	if e, ok := errors.AsType[*problem.Error](err); ok {
		return e
	}
	if code, ok := errors.AsType[problem.Code](err); ok {
		return &problem.Error{Code: code}
	}
	return &problem.Error{Code: problem.Internal}
}

// Body returns the Problem for err as a problem document.
func Body(err error) []byte {
	e := Problem(err)
	doc := problem.Document{Type: problem.TypePrefix + string(e.Code), Detail: e.Detail}
	switch e.Code {
	case problem.UnknownGatewayKey:
		doc.Type = problem.OHTTPKeyType
	case problem.ModelFailed:
		doc.Type, doc.Uncertain = problem.TypePrefix+string(problem.Rejected), true
	}
	body, _ := json.Marshal(doc) // its fields always encode
	return body
}
