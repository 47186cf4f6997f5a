package blindlot

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"larchmere.example/blindlot/internal/phone/client"
)

// RoundTrip implements [http.RoundTripper] for an SDK of the OpenAI chat API, whatever its base URL.
//
// Only the body of a POST to a path that ends in /chat/completions is sent. Headers are not, nor fields
// that identify the user. A remote image URL is refused. The response's Body is a [*Stream].
func (c *Client) RoundTrip(req *http.Request) (*http.Response, error) {
	body, err := chatBody(req)
	if err != nil {
		return nil, err
	}
	s, err := c.client.Stream(req.Context(), client.Question{Body: body, Chat: true, MaxAttempts: c.maxAttempts})
	if err != nil {
		return nil, err
	}
	return &http.Response{
		Status:        strconv.Itoa(s.Status) + " " + http.StatusText(s.Status),
		StatusCode:    s.Status,
		Proto:         "HTTP/1.1",
		ProtoMajor:    1,
		ProtoMinor:    1,
		Header:        http.Header{"Content-Type": {s.ContentType}}, // a node may set no cookie or redirect
		Body:          s,
		ContentLength: -1,
		Request:       req,
	}, nil
}

func chatBody(req *http.Request) ([]byte, error) {
	if req.Body != nil {
		defer req.Body.Close()
	}
	if req.Method != http.MethodPost || !strings.HasSuffix(req.URL.Path, "/chat/completions") || req.Body == nil {
		return nil, &Error{Code: Rejected, Err: errors.New("only a POST with a body to /v1/chat/completions can be sent")}
	}
	if req.ContentLength > MaxQuestion {
		return nil, client.ErrTooLarge
	}
	body := bytes.NewBuffer(make([]byte, 0, max(req.ContentLength, 0)+bytes.MinRead))
	if _, err := body.ReadFrom(io.LimitReader(req.Body, MaxQuestion+1)); err != nil {
		return nil, &Error{Code: Rejected, Err: fmt.Errorf("reading the request: %w", err)}
	}
	return body.Bytes(), nil
}
