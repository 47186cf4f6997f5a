package proxy

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"larchmere.example/blindlot"
)

// A canned client answers every question in one way.
type canned struct {
	contentType string
	body        func() io.Reader
	err         error
	asked       int
}

func (c *canned) Prepare() { c.asked++ }

func (c *canned) RoundTrip(*http.Request) (*http.Response, error) {
	if c.asked++; c.err != nil {
		return nil, c.err
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {c.contentType}}, Body: io.NopCloser(c.body())}, nil
}

func post(t *testing.T, c Client, change func(*http.Request)) (status int, body string, err error) {
	server := httptest.NewServer(Handler(c))
	defer server.Close()
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/v1/chat/completions", strings.NewReader("{}"))
	if change != nil {
		change(req)
	}
	resp, err := server.Client().Do(req)
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(resp.Body)
	return resp.StatusCode, string(data), err
}

func TestOtherOriginsAreForbidden(t *testing.T) {
	for name, change := range map[string]func(*http.Request){
		"origin":       func(r *http.Request) { r.Header.Set("Origin", "https://site.example") },
		"another port": func(r *http.Request) { r.Header.Set("Origin", "http://127.0.0.1:1") },
		"null origin":  func(r *http.Request) { r.Header.Set("Origin", "null") },
		"no origin":    func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") },
		"preflight":    func(r *http.Request) { r.Method = http.MethodOptions; r.Header.Set("Origin", "https://site.example") },
		"rebound name": func(r *http.Request) { r.Host = "site.example"; r.Header.Set("Origin", "http://site.example") },
	} {
		c := &canned{err: context.Canceled}
		if status, _, _ := post(t, c, change); status != http.StatusForbidden || c.asked > 0 {
			t.Errorf("%s: status %d", name, status)
		}
	}
}

func TestCheckAddress(t *testing.T) {
	for addr, ok := range map[string]bool{
		"127.0.0.1:0": true, "[::1]:80": true, "localhost:8080": true,
		":8080": false, "0.0.0.0:80": false, "[::]:80": false, "192.0.2.1:80": false, "localhost": false, "localhost.example:80": false,
	} {
		if err := CheckAddress(addr); (err == nil) != ok {
			t.Errorf("%s: %v", addr, err)
		}
	}
}

func TestErrorsKeepTheirCodes(t *testing.T) {
	for code, want := range map[blindlot.Code]int{
		blindlot.Rejected: 400, blindlot.Unauthorized: 401, blindlot.TooLarge: 413, blindlot.QuotaExceeded: 429,
		blindlot.SplitView: 502, blindlot.Offline: 503,
	} {
		status, body, _ := post(t, &canned{err: &blindlot.Error{Code: code, Err: io.EOF}}, nil)
		if status != want || !strings.Contains(body, `"code":"`+string(code)+`"`) {
			t.Errorf("%s: %d %s", code, status, body)
		}
	}
}

func TestBrokenAnswerNeverLooksWhole(t *testing.T) {
	const events = "data: 1\n\ndata: 2\r\n\r\ndata: [DONE]\n\n"
	broken := iotest.ErrReader(&blindlot.Error{Code: blindlot.Interrupted, Err: errors.New("cut")})
	c := &canned{contentType: "text/event-stream; charset=utf-8"}

	c.body = func() io.Reader { return iotest.OneByteReader(strings.NewReader(events)) }
	if _, body, err := post(t, c, nil); body != events || err != nil {
		t.Errorf("whole: got %q, %v", body, err)
	}
	for cut := range len(events) + 1 {
		c.body = func() io.Reader { return io.MultiReader(strings.NewReader(events[:cut]), broken) }
		_, body, err := post(t, c, nil)
		before, _, found := strings.Cut(body, `data: {"error":{"code":"interrupted"`)
		if err == nil || !found || before != "" && before != events[:9] && before != events[:20] {
			t.Errorf("cut at %d: got %q, %v", cut, body, err)
		}
	}
	c.contentType = "application/json"
	if status, body, _ := post(t, c, nil); status != http.StatusServiceUnavailable || strings.Contains(body, "DONE") {
		t.Errorf("not streamed: got %d %q", status, body)
	}
}
