package scenario

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/phototest"
)

// A photo's EXIF block and a message's name would tell the node who asks, and from where.
func TestANodeLearnsNoNameOrPlace(t *testing.T) {
	const exif = "\xff\xe1\x00\x1cExif\x00\x00GPS 51.5007N 0.1246W"
	tagged, clean, url := phototest.JPEG("abc", exif), phototest.JPEG("abc"), phototest.URL
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var got []byte
		f.Engine = func(_ context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			got = bytes.Clone(q.Body)
			return write("{}")
		}
		if _, err := p.ask(tagged); err != nil || string(got) != clean {
			t.Errorf("Ask: the node got %q, %v", got, err)
		}
		const identity = `"role":"user","name":"account-4711","metadata":{"device":"pixel-8842"}`
		want := `{"messages":[{"content":[{"image_url":{"url":"` + url(clean) + `"},"type":"image_url"}],"role":"user"}]}`
		for path, body := range map[string]string{
			"chat/completions": `{"messages":[{` + identity + `,"content":[{"type":"image_url","uuid":"photo-1","image_url":{"url":"` + url(tagged) + `"}}]}]}`,
			"responses":        `{"input":[{` + identity + `,"content":[{"type":"input_image","uuid":"photo-1","image_url":"` + url(tagged) + `"}]}]}`,
		} {
			got = nil
			resp, err := (&http.Client{Transport: p.Client}).Post("https://any.invalid/v1/"+path, "application/json", strings.NewReader(body))
			if err != nil {
				t.Fatal(err)
			}
			io.Copy(io.Discard, resp.Body)
			resp.Body.Close()
			if string(got) != want {
				t.Errorf("%s: the node got %s", path, got)
			}
		}
	})
}
