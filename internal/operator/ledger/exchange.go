package ledger

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// exchange serves one binary message, of at most limit bytes, with another, to which answer may add header fields.
func exchange(limit int64, answer func(*http.Request, []byte, http.Header) ([]byte, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := readBody(r.Body, r.ContentLength, limit)
		if err == nil {
			body, err = answer(r, body, w.Header())
		}
		if err != nil {
			respond.Problem(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = w.Write(body) // a lost reply is the caller's to notice
	})
}

// replicaClient returns a client that talks to one replica and no other.
func replicaClient(id *mtls.Identity, e serve.Endpoint) *http.Client {
	return &http.Client{Transport: id.Transport(mtls.Peer{Role: mtls.Ledger, Name: e.Name})}
}

// post is the other end of exchange.
func post(ctx context.Context, client *http.Client, url string, body []byte, limit int64) (http.Header, []byte, error) {
	resp, err := serve.Call(ctx, client, http.MethodPost, url, body)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	reply, err := readBody(resp.Body, resp.ContentLength, limit)
	return resp.Header, reply, err
}

func readBody(r io.Reader, length, limit int64) ([]byte, error) {
	if length < 0 || length > limit {
		return nil, problem.New(problem.TooLarge, "this message must state its length, of at most %d bytes", limit)
	}
	body := make([]byte, length)
	_, err := io.ReadFull(r, body)
	return body, err
}
