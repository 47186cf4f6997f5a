package lean

import (
	"bytes"
	"io"
	"net/http"
	"strings"
)

// RoundTrip implements [http.RoundTripper] for a POST whose response is short, such as one to an issuer.
// It must not be called on the loop.
func (t *Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	defer req.Body.Close()
	body, err := io.ReadAll(req.Body)
	if err != nil {
		return nil, err
	}
	var fields strings.Builder
	_ = req.Header.Write(&fields) // a Builder does not fail
	r := &wholeResponse{ended: make(chan error, 1)}
	var x *Exchange
	t.loop.Post(func() {
		x = t.Start(Request{Addr: req.URL.Host, Path: req.URL.RequestURI(), Fields: fields.String(), Body: body}, r)
	})
	select {
	case err = <-r.ended:
	case <-req.Context().Done():
		t.loop.Post(func() { x.Cancel() })
		err = req.Context().Err()
	}
	if err != nil {
		return nil, err
	}
	return &r.response, nil
}

// A wholeResponse is a Reader that keeps all that it is told.
type wholeResponse struct {
	response http.Response
	body     bytes.Buffer
	ended    chan error
}

func (*wholeResponse) Dialed() {}
func (*wholeResponse) Heard()  {}

func (r *wholeResponse) Head(head Head, _ bool) {
	r.response = http.Response{StatusCode: head.Status, Header: head.Header(), Body: io.NopCloser(&r.body)}
}

func (r *wholeResponse) Body(p []byte, end bool) {
	if r.body.Write(p); end {
		r.ended <- nil
	}
}

func (r *wholeResponse) Failed(err error, _ bool) { r.ended <- err }
