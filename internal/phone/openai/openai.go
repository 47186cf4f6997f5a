// Package openai is the part of OpenAI's API that a phone serves by itself: its routes, its list of models, its errors,
// and the Responses API. That one is translated to and from a chat, so it passes the same allow-list, keeps
// to the same rules for conversations, and looks to a node like any other.
package openai

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A Route is one of the API's operations.
type Route int

// The routes.
const (
	NoRoute Route = iota
	Chat
	Responses
	Embeddings
	ListModels
	GetModel
)

// Routes says in words what RouteOf knows.
const Routes = "POST /v1/chat/completions, /v1/responses and /v1/embeddings, and GET /v1/models"

// RouteOf judges a request by the end of its path, since base URLs come with and without /v1 and a last slash.
func RouteOf(req *http.Request) Route {
	clean := path.Clean("/" + req.URL.Path)
	post, get := req.Method == http.MethodPost, req.Method == http.MethodGet || req.Method == ""
	switch {
	case post && strings.HasSuffix(clean, "/chat/completions"):
		return Chat
	case post && strings.HasSuffix(clean, "/responses"):
		return Responses
	case post && strings.HasSuffix(clean, "/embeddings"):
		return Embeddings
	case get && strings.HasSuffix(clean, "/models"):
		return ListModels
	case get && strings.Contains(clean, "/models/"):
		return GetModel
	default:
		return NoRoute
	}
}

// Model is the one name that is listed for a fleet that names none. The release decides which model really answers, under any name.
const Model = "blindlot"

type object = map[string]any

func modelObject(name string) object {
	return object{"id": name, "object": "model", "created": 0, "owned_by": "blindlot"}
}

// ModelList answers ListModels.
func ModelList(names []string) []byte {
	var models []object
	for _, name := range names {
		models = append(models, modelObject(name))
	}
	return chat.Encode(object{"object": "list", "data": models}, 0)
}

// WantedModel returns the name that a GetModel asks for.
func WantedModel(req *http.Request) string {
	_, name, _ := strings.Cut(path.Clean("/"+req.URL.Path), "/models/")
	return name
}

// OneModel answers GetModel.
func OneModel(name string) []byte { return chat.Encode(modelObject(name), 0) }

// ErrorBody returns an error as SDKs expect it, in a response or in an event of either kind of stream.
func ErrorBody(code, message string) []byte {
	kind := "blindlot_error"
	switch problem.Code(code) {
	case problem.Rejected, problem.TooLarge, problem.Truncated, problem.EmptyAnswer, problem.ModelFailed:
		// Once a stream has begun, only this type keeps an SDK from sending the question again, perhaps to crash another node.
		kind = "invalid_request_error"
	case "unknown-model":
		kind, code = "invalid_request_error", "model_not_found" // as OpenAI's are
	case problem.Unauthorized, "barred":
		kind = "authentication_error"
	case problem.QuotaExceeded:
		kind = "insufficient_quota"
		message += " (" + kind + ")" // LangChain reads only the code and the message
	}
	if problem.Code(code) == problem.Rejected && strings.Contains(message, chat.ContextExceeded) {
		code = "context_length_exceeded" // as OpenAI's is, which apps test for
	}
	return chat.Encode(object{
		"error": object{"type": kind, "code": code, "message": message, "param": nil},
		"type":  "error", "sequence_number": 0,
	}, 0)
}

// ReadBody reads and closes a request's body, which may be compressed. One that is over limit gives an *http.MaxBytesError.
func ReadBody(req *http.Request, limit int64) ([]byte, error) {
	if req.Body == nil {
		return nil, nil
	}
	defer req.Body.Close()
	if req.ContentLength > limit {
		return nil, &http.MaxBytesError{Limit: limit}
	}
	var from io.Reader = req.Body
	if req.Header.Get("Content-Encoding") == "gzip" {
		var err error
		if from, err = gzip.NewReader(from); err != nil {
			return nil, fmt.Errorf("reading the request: %w", err)
		}
	}
	body := bytes.NewBuffer(make([]byte, 0, max(req.ContentLength, 0)+bytes.MinRead))
	if _, err := body.ReadFrom(http.MaxBytesReader(nil, io.NopCloser(from), limit)); err != nil {
		return nil, fmt.Errorf("reading the request: %w", err)
	}
	return body.Bytes(), nil
}
