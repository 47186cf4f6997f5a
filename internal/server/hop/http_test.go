package hop

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/outer"
)

// hasty answers when it sees an "a", and refuses when it sees an "r".
type hasty struct {
	sink
	caller link.Stream
}

func (h hasty) Data(_ *link.Batch, p []byte, _ bool) {
	if strings.Contains(string(p), "a") {
		h.caller.Send(nil, []byte("answer"), true)
	} else if strings.Contains(string(p), "r") {
		h.caller.Reset(nil, ErrGone)
	}
}

// A stock relay sends many phones' requests over one connection. If the rest of one's
// body were read as a request, the next phone would get the reply to that.
func TestTheRestOfABodyIsNeverReadAsARequest(t *testing.T) {
	server := httptest.NewServer(Acceptor(func(caller link.Stream, _ outer.Mode, _ int64) link.Receiver { return hasty{caller: caller} }))
	defer server.Close()
	post := func(length int) string {
		return fmt.Sprintf("POST / HTTP/1.1\r\nHost: g\r\nContent-Type: message/ohttp-req\r\nContent-Length: %d\r\n\r\n", length)
	}
	hidden := post(1) + "a"
	for _, first := range []string{"a", "r"} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Minute))
		in := bufio.NewReader(conn)
		reply := func(sent string) (*http.Response, error) {
			io.WriteString(conn, sent)
			resp, err := http.ReadResponse(in, nil)
			if err == nil {
				_, err = io.ReadAll(resp.Body)
			}
			return resp, err
		}
		// Requests that came whole keep the connection, however soon they are answered.
		for range 50 {
			if resp, err := reply(post(100_001) + strings.Repeat(".", 100_000) + first); err != nil || resp.Close {
				t.Fatalf("after a whole request: %+v, %v", resp, err)
			}
		}
		if resp, err := reply(post(1+len(hidden)) + first); err != nil || !resp.Close {
			t.Errorf("after part of a request: %+v, %v", resp, err)
		}
		time.Sleep(50 * time.Millisecond)
		if resp, err := reply(hidden); err == nil {
			t.Errorf("the rest of the body got %+v", resp)
		}
	}
}
