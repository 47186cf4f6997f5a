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
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/openai"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
)

const key = "the-key"

// A canned client answers every question in one way.
type canned struct {
	contentType string
	body        func() io.Reader
	err         error
	asked       int
}

func (c *canned) Prepare() { c.asked++ }

func (c *canned) RoundTrip(req *http.Request) (*http.Response, error) {
	switch openai.RouteOf(req) {
	case openai.ListModels:
		return fabrictest.Reply(http.StatusOK, "application/json", openai.ModelList([]string{openai.Model})), nil
	case openai.GetModel:
		return fabrictest.Reply(http.StatusOK, "application/json", openai.OneModel(openai.WantedModel(req))), nil
	}
	if c.asked++; c.err != nil {
		return nil, c.err
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {c.contentType}}, Body: io.NopCloser(c.body())}, nil
}

func post(t *testing.T, c Client, change func(*http.Request)) (status int, body string, err error) {
	server := httptest.NewServer(Handler(c, Options{Key: key}))
	defer server.Close()
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/v1/chat/completions", strings.NewReader("{}"))
	req.Header.Set("Authorization", "Bearer "+key)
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
		"127.0.0.1:0": true, "[::1]:80": true, "localhost:8080": true, "unix:s/api": true, "unix:@api": false,
		":8080": false, "0.0.0.0:80": false, "[::]:80": false, "192.0.2.1:80": false, "localhost": false, "localhost.example:80": false,
	} {
		if err := CheckAddress(addr); (err == nil) != ok {
			t.Errorf("%s: %v", addr, err)
		}
	}
}

func TestErrorsKeepTheirCodes(t *testing.T) {
	for code, want := range map[blindlot.Code]int{
		blindlot.Rejected: 400, blindlot.Unauthorized: 401, blindlot.Barred: 403, blindlot.TooLarge: 413, blindlot.QuotaExceeded: 429,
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

func TestBaseURLsAsPeopleWriteThem(t *testing.T) {
	c := &canned{contentType: "application/json", body: func() io.Reader { return strings.NewReader(`"answer"`) }}
	for target, want := range map[string]string{
		"POST /chat/completions": "answer", "POST /v1//chat/completions/?api-version=1": "answer", "POST /v1/v1/responses": "answer",
		"POST /embeddings": "answer", "GET /models": `"id":"blindlot"`, "GET /v1/models/org/gpt": `"id":"org/gpt"`,
		"GET /v1/chat/completions": "not-found", "GET /v1/receipts/none": "not-found",
	} {
		_, body, _ := post(t, c, func(r *http.Request) {
			r.Method, r.URL.Opaque, _ = strings.Cut(target, " ")
		})
		if !strings.Contains(body, want) {
			t.Errorf("%s: got %s", target, body)
		}
	}
}

// A thinker takes 40 s to begin its answer, and as long again to end it.
type thinker struct{ canned }

func (th *thinker) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(40 * time.Second)
	return th.canned.RoundTrip(r)
}

type pause struct{}

func (pause) Read([]byte) (int, error) {
	time.Sleep(40 * time.Second)
	return 0, io.EOF
}

// A timedRecorder notes the longest silence between its flushes.
type timedRecorder struct {
	*httptest.ResponseRecorder
	last    time.Time
	longest time.Duration
}

func (r *timedRecorder) Flush() { r.last, r.longest = time.Now(), max(r.longest, time.Since(r.last)) }

func TestAStreamIsNeverSilentForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &thinker{canned{contentType: "text/event-stream", body: func() io.Reader {
			return io.MultiReader(strings.NewReader("data: 1\n\ndata: "), pause{}, strings.NewReader("2\n\n"))
		}}}
		ask := func(body string) *timedRecorder {
			w := &timedRecorder{ResponseRecorder: httptest.NewRecorder(), last: time.Now()}
			req := httptest.NewRequest(http.MethodPost, "http://localhost/v1/responses", strings.NewReader(body))
			req.Header.Set("Authorization", "Bearer "+key)
			Handler(c, Options{Key: key}).ServeHTTP(w, req)
			return w
		}
		w := ask(`{"stream":true}`)
		if got := strings.ReplaceAll(w.Body.String(), ": waiting\n\n", ""); got != "data: 1\n\ndata: 2\n\n" || w.longest != maxSilence {
			t.Errorf("got %q, with a silence of %v", got, w.longest)
		}
		c.err = &blindlot.Error{Code: blindlot.Busy, Err: io.EOF}
		if w := ask(`{"stream":false}`); w.Code != http.StatusServiceUnavailable || strings.Contains(w.Body.String(), "waiting") {
			t.Errorf("an answer that is not streamed gave %d %q", w.Code, w.Body)
		}
	})
}
