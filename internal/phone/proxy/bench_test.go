package proxy

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/testkit/phototest"
	"larchmere.example/blindlot/internal/wire/chat"
)

// scrubbing does what the client does to a request before it is a question, and then answers at once.
type scrubbing struct{ canned }

func (s *scrubbing) RoundTrip(r *http.Request) (*http.Response, error) {
	body := make([]byte, r.ContentLength, r.ContentLength+bytes.MinRead)
	io.ReadFull(r.Body, body)
	request, err := chat.Parse(body)
	if err != nil {
		return nil, err
	}
	request.Encode()
	return s.canned.RoundTrip(r)
}

// BenchmarkAddedWait is all that the proxy adds to a question: a loopback request, and the scrubbing.
func BenchmarkAddedWait(b *testing.B) {
	economy.Gather(b.Context(), Garbage)
	photo := func(size int) string {
		pixels := make([]byte, size/4*3)
		rand.Read(pixels)
		return `[{"type":"image_url","image_url":{"url":"` + phototest.URL(phototest.JPEG(string(pixels))) + `"}}]`
	}
	for _, c := range []struct{ name, content string }{
		{"text", `"` + strings.Repeat("q", 3000) + `"`},
		{"photo", photo(400_000)},
		{"photo-escaped", strings.ReplaceAll(photo(400_000), "/", `\/`)},
		{"7MB", photo(7_000_000)},
		{"32MiB", photo(blindlot.MaxQuestion - 200)},
	} {
		b.Run(c.name, func(b *testing.B) {
			server := httptest.NewServer(Handler(&scrubbing{canned{
				contentType: "text/event-stream", body: func() io.Reader { return strings.NewReader("data: {}\n\ndata: [DONE]\n\n") },
			}}, Options{Key: key}))
			defer server.Close()
			body := []byte(`{"model":"m","messages":[{"role":"user","content":` + c.content + `}]}`)
			for b.Loop() {
				req, _ := http.NewRequest(http.MethodPost, server.URL+"/v1/chat/completions", bytes.NewReader(body))
				req.Header.Set("Authorization", "Bearer "+key)
				resp, err := server.Client().Do(req)
				if err != nil || resp.StatusCode != http.StatusOK {
					b.Fatal(resp, err)
				}
				io.Copy(io.Discard, resp.Body)
			}
		})
	}
}
