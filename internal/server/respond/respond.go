// Package respond sends errors to HTTP clients as problem documents.
package respond

import (
	"net/http"

	"larchmere.example/blindlot/internal/wire/problem"
)

// Problem sends err as the response.
func Problem(w http.ResponseWriter, err error) { ProblemAs(w, problem.From(err).Code.Status(), err) }

// ProblemAs is Problem for a protocol that lays down a status of its own.
func ProblemAs(w http.ResponseWriter, status int, err error) {
	w.Header().Set("Content-Type", problem.ContentType)
	w.WriteHeader(status)
	_, _ = w.Write(problem.From(err).Body()) // a caller that has gone needs no error
}
