package model

import (
	"bytes"
	"net/http"
	"reflect"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A server's error may quote the question. So the node only looks in it for the phrases that llama.cpp and vLLM
// write, and names the cause in words of its own.

// A serverRefusal is the server's word that a request is at fault. A sick server may say so of any.
type serverRefusal struct {
	cause *problem.Error
	field string // of the request, if the server has named one
}

func refusedAs(format string, args ...any) serverRefusal {
	return serverRefusal{cause: problem.New(problem.Rejected, format, args...)}
}

func (r serverRefusal) Error() string { return r.cause.Error() }
func (r serverRefusal) Unwrap() error { return r.cause }

var (
	errContextExceeded = refusedAs(chat.ContextExceeded)

	tooLong = regexp.MustCompile(`exceed_context_size_error|too large to process\. increase the physical batch size|` + // llama.cpp
		`maximum context length|maximum model length|cannot be greater than max_model_len`) // vLLM
	// namedField finds the field in OpenAI's form of an error, in pydantic's, or in vLLM's words for an effort that its model lacks.
	namedField = regexp.MustCompile(`"param": ?"(\w+)"|'loc': (?:\('body', '|'body\.)(\w+)|support (reasoning_effort)`)
)

// A knownRefusal is the node's refusal for some words of a server's.
type knownRefusal struct {
	said    *regexp.Regexp
	refusal serverRefusal
}

// causes are the other refusals that an app can mend.
var causes = []knownRefusal{
	{regexp.MustCompile(`image input is not supported`), refusedAs(`this model reads no photos: leave out each "image_url"`)},
	{regexp.MustCompile(`audio input is not supported`), refusedAs(`this model hears no recordings: leave out each "input_audio"`)},
	{regexp.MustCompile(`is not a multimodal model`), refusedAs(`this model reads only text: leave out each "image_url" and "input_audio"`)},
	{regexp.MustCompile(`At most \d+ (image|audio)\(s\) may be provided`), refusedAs(`the question has more "image_url" or "input_audio" parts than the model server takes`)},
	{regexp.MustCompile(`Failed to load image or audio file|cannot identify image file`), refusedAs("the model server cannot read a photo or recording in this format")},
	{regexp.MustCompile(`requires --(enable-auto-tool-choice|tool-call-parser)`), refusedAs(`the model server was not started for "tools"`)},
	{regexp.MustCompile(`(?i)does not support matryoshka`), refusedAs(`this model makes vectors of one size: leave out "dimensions"`)},
	{regexp.MustCompile(`(?i)only supports matryoshka`), refusedAs(`this model makes no vectors of that size: give other "dimensions", or none`)},
}

// refusal judges a status other than 200.
func refusal(status int, said []byte) error {
	// pydantic quotes the request from here on, and a user's words must not pass for the server's.
	said, _, _ = bytes.Cut(said, []byte(`'input': `))
	var otherwise error
	switch status {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType, http.StatusUnprocessableEntity:
		otherwise = refusedForField(status, said)
	case http.StatusInternalServerError: // which llama.cpp says of some faults of a request
		otherwise = faultError
		if bytes.Contains(said, []byte("the current context does not logits computation")) {
			otherwise = errEncoder
		}
	case http.StatusNotImplemented:
		return refusedAs("the model does not serve this kind of request")
	case http.StatusServiceUnavailable:
		return errUnavailable
	case http.StatusTooManyRequests:
		return problem.New(problem.Busy, "the model server is full")
	default:
		return faultError
	}
	if tooLong.Match(said) {
		return errContextExceeded
	}
	for _, cause := range causes {
		if cause.said.Match(said) {
			return cause.refusal
		}
	}
	return otherwise
}

// failureIn judges an error inside a stream. vLLM counts a photo's tokens, and checks a grammar and the sampling, only once that has begun.
func failureIn(said jsontext.Value) error {
	var failure struct {
		Status int `json:"code"`
	}
	switch _ = json.Unmarshal(said, &failure, jsontext.AllowInvalidUTF8(true)); { // An error of another form has no status.
	case failure.Status == http.StatusBadRequest:
		return refusal(failure.Status, said)
	case tooLong.Match(said):
		return errContextExceeded
	case bytes.Contains(said, []byte("Failed to parse input")):
		return errUnparsed
	default:
		return faultError
	}
}

// refusedForField names the field that the server has named, if that is one of the allow-list's.
func refusedForField(status int, said []byte) serverRefusal {
	if match := namedField.FindSubmatch(said); match != nil {
		for field := range reflect.TypeFor[chat.Request]().Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name == string(bytes.Join(match[1:], nil)) {
				refused := refusedAs("the model server refused the request's %q", name)
				refused.field = name
				return refused
			}
		}
	}
	return refusedAs("the model server refused the question with status %d", status)
}
