// Package respond sends errors to HTTP clients as problem documents.
package respond

import (
	"net/http"
	"strconv"

	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

// Problem sends err as the response.
func Problem(w http.ResponseWriter, err error) {
	ProblemAs(w, outgoing.Problem(err).Code.Status(), err)
}

// ProblemAs is Problem for a protocol that lays down a status of its own.
func ProblemAs(w http.ResponseWriter, status int, err error) {
	w.Header().Set("Content-Type", problem.ContentType)
	w.WriteHeader(status)
	_, _ = w.Write(outgoing.Body(err)) // a caller that has gone needs no error
}

var overloadedBody = outgoing.Body(problem.Overloaded)

// Overloaded refuses a request, and asks for a wait of some seconds.
func Overloaded(w http.ResponseWriter, wait int) {
	w.Header().Set("Content-Type", problem.ContentType)
	w.Header().Set("Retry-After", strconv.Itoa(wait))
	w.WriteHeader(http.StatusServiceUnavailable)
	_, _ = w.Write(overloadedBody) // a caller that has gone needs no error
}
