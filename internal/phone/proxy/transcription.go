package proxy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"path"
	"strings"

	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/transcription"
)

const maxFormFields = 32

var errForm = errors.New("a transcription must be a whole multipart form, with each field once")

func isTranscription(r *http.Request) bool {
	return r.Method == http.MethodPost && strings.HasSuffix(path.Clean("/"+r.URL.Path), "/audio/transcriptions")
}

// withTranscription returns a context that has RoundTrip send the form's cleaned request. The file's name and type stay behind.
func withTranscription(ctx context.Context, header http.Header, body []byte) (context.Context, error) {
	fields, err := formAsJSON(header, body)
	if err != nil {
		return nil, err
	}
	request, err := transcription.Parse(fields)
	if err != nil {
		return nil, err
	}
	return context.WithValue(ctx, client.CleanerKey{}, func(q *client.Question) {
		q.Chat, q.Path, q.Body = false, transcription.Path, request.Encode()
		q.Fields, q.Model = chat.CallerIn(fields), cmp.Or(string(request.Model), q.Model)
	}), nil
}

// formAsJSON does not use the standard library's ReadForm, which may put a file on the disk.
func formAsJSON(header http.Header, body []byte) ([]byte, error) {
	_, params, _ := mime.ParseMediaType(header.Get("Content-Type")) // With no boundary, the first part fails.
	parts, fields := multipart.NewReader(bytes.NewReader(body), params["boundary"]), map[string]any{}
	for range maxFormFields {
		part, err := parts.NextPart()
		if err == io.EOF { //nolint:errorlint // a form that is cut short gives a wrapped one
			return chat.Encode(fields, len(body)*4/3), nil
		}
		if err != nil {
			break
		}
		name := part.FormName()
		value, err := io.ReadAll(part)
		if err != nil || fields[name] != nil {
			break
		}
		if fields[name] = string(value); name == "file" {
			fields[name] = chat.Bytes(value)
		}
	}
	return nil, errForm
}
