package front

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/outer"
)

func nextResponse(t *testing.T, in *bufio.Reader) (*http.Response, string) {
	t.Helper()
	resp, err := http.ReadResponse(in, nil)
	if err != nil {
		t.Fatal(err)
	}
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	return resp, string(body)
}

func TestAPulseLastsUntilTheReplyAndOnlyIfAskedFor(t *testing.T) {
	c, in := start(t)()
	defer c.Close()
	io.WriteString(c, post+"Keep-Alive: pulse\r\nContent-Length: 2\r\n\r\na")
	for range 2 {
		if resp, _ := nextResponse(t, in); resp.StatusCode != http.StatusProcessing || resp.Header.Get(outer.UploadField) != outer.UploadOpen {
			t.Fatalf("during the upload got %v", resp)
		}
	}
	io.WriteString(c, "b")
	resp, body := nextResponse(t, in)
	for resp.StatusCode == http.StatusProcessing {
		resp, body = nextResponse(t, in)
	}
	if body != "ab" {
		t.Fatalf("got %q", body)
	}

	io.WriteString(c, post+"Content-Length: 2\r\n\r\nc")
	time.Sleep(2 * outer.PulseEvery)
	io.WriteString(c, "d")
	if resp, body := nextResponse(t, in); body != "cd" {
		t.Fatalf("a request that asked for no pulse got %v", resp)
	}
}

func TestAPulseSaysWhenTheUploadIsOver(t *testing.T) {
	c, in := start(t)()
	defer c.Close()
	io.WriteString(c, post+"Keep-Alive: pulse\r\nContent-Length: 5\r\n\r\nnever")
	for range 20 {
		if resp, _ := nextResponse(t, in); resp.StatusCode == http.StatusProcessing && resp.Header.Get(outer.UploadField) == "" {
			return
		}
	}
	t.Fatal("every pulse said that the upload goes on")
}
