package front

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
)

// A request with a known head must read just as net/http reads it.
func FuzzKnownHeads(f *testing.F) {
	f.Add(post+"Content-Length: 4\r\n\r\n", "abcdGET")
	f.Add(post+"Content-Length: 4\r\n\r\n", "ab")
	f.Add(post+"Content-Length: 3000\r\n\r\n", strings.Repeat("x", 3001))
	f.Add(post+"Transfer-Encoding: chunked\r\n\r\n", "1\r\na\r\n0\r\n\r\n")
	f.Add("GET /v1/view?size=1&root=1 HTTP/1.1\r\nHost: r\r\n\r\n", "GET")
	f.Add("GET / HTTP/1.0\n\n", "\r\n\r\n")
	f.Fuzz(func(t *testing.T, head, rest string) {
		first := bufio.NewReader(strings.NewReader(head))
		req, err := http.ReadRequest(first)
		if err != nil || first.Buffered() > 0 {
			return
		}
		var k knownHeads
		k.keep([]byte(head), req)

		plain, in := bufio.NewReader(strings.NewReader(head+rest)), bufio.NewReaderSize(strings.NewReader(head+rest), 1<<10)
		in.Peek(1)
		got := k.read(in, new(knownRequest))
		if got == nil {
			return
		}
		want, err := http.ReadRequest(plain)
		if err != nil {
			t.Fatal(err)
		}
		gotBody, gotErr := io.ReadAll(got.Body)
		wantBody, wantErr := io.ReadAll(want.Body)
		gotRest, _ := io.ReadAll(in)
		wantRest, _ := io.ReadAll(plain)
		got.Body, want.Body = nil, nil
		if !reflect.DeepEqual(got, want) || string(gotBody) != string(wantBody) || !errors.Is(gotErr, wantErr) || string(gotRest) != string(wantRest) {
			t.Errorf("got %+v, %q, %v, then %q\nwant %+v, %q, %v, then %q", got, gotBody, gotErr, gotRest, want, wantBody, wantErr, wantRest)
		}
	})
}

func TestOnlyHeadsThatMarkNobodyAreKept(t *testing.T) {
	for fields, want := range map[string]bool{
		"Content-Length: 1\r\n":                         true,
		"Content-Length: 1\r\nExpect: 100-continue\r\n": true,
		"Content-Length: 1\r\nCookie: me\r\n":           false,
		"Content-Length: 1\r\nUser-Agent: mine\r\n":     false,
		"Transfer-Encoding: chunked\r\n":                false,
	} {
		head := post + fields + "\r\n"
		req, err := http.ReadRequest(bufio.NewReader(strings.NewReader(head)))
		if err != nil {
			t.Fatal(err)
		}
		var k knownHeads
		k.keep([]byte(head), req)
		in := bufio.NewReader(strings.NewReader(head))
		in.Peek(1)
		if got := k.read(in, new(knownRequest)) != nil; got != want {
			t.Errorf("%q: kept is %v", fields, got)
		}
	}
}
