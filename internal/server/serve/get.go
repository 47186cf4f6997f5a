package serve

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"

	"larchmere.example/blindlot/internal/wire/problem"
)

const maxReply = 16 << 20

// Call makes one request. It returns a response of status 200, whose body the
// caller must close, or else the problem that the server answered with.
func Call(ctx context.Context, client *http.Client, method, url string, body []byte) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// The callers try again by themselves. net/http's own second try, after a
	// server's GOAWAY, has a data race with the first one's reading of the body.
	req.GetBody = nil
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		return nil, problem.Read(resp)
	}
	return resp, nil
}

// Get returns the body at url, or the problem that the server answered with.
func Get(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	resp, err := Call(ctx, client, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(http.MaxBytesReader(nil, resp.Body, maxReply))
}

// GetJSON decodes the body at url into v.
func GetJSON(ctx context.Context, client *http.Client, url string, v any) error {
	body, err := Get(ctx, client, url)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, v)
}
