package proxy

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
)

func TestAnAnswerThatIsLeftUnreadKeepsItsSeat(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux resets a Unix socket that is closed with bytes unread")
	}
	dir, err := os.MkdirTemp("", "proxy") // a socket's path must be short
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	for network, addr := range map[string]string{"tcp": "127.0.0.1:0", "unix": unixPrefix + filepath.Join(dir, "s")} {
		t.Run(network, func(t *testing.T) {
			storage, closed := blindlot.MemoryStorage(), make(chan struct{}, 1)
			l := serveCallers(t, addr, storage, func(state http.ConnState) {
				if state == http.StateClosed {
					closed <- struct{}{}
				}
			})

			// ask returns how many questions are tied to a seat once the proxy has seen its caller go.
			ask := func(words string, read func(net.Conn)) (tied int) {
				conn := send(t, l, words)
				read(conn)
				conn.Close()
				<-closed
				for began := time.Now(); tied == 0 && time.Since(began) < time.Second; time.Sleep(100 * time.Millisecond) {
					st, _ := device.Read(t.Context(), storage)
					for _, tie := range st.Draws.Ties {
						if tie.Of == draw.OfRequest {
							tied++
						}
					}
				}
				return tied
			}
			whole := func(conn net.Conn) {
				resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
				if err != nil || resp.StatusCode != http.StatusOK {
					t.Fatalf("got %v, %v", resp, err)
				}
				io.Copy(io.Discard, resp.Body)
			}
			if ask("read", whole) != 0 {
				t.Error("an answer that was read kept its seat")
			}
			if ask("unread", func(conn net.Conn) { conn.Read(make([]byte, 1)) }) != 1 {
				t.Error("the retry of an answer that was not read would be a new draw")
			}
		})
	}
}

func TestARetryThatComesBeforeTheProxyHasSeenItsCallerGoKeepsItsSeat(t *testing.T) {
	storage := blindlot.MemoryStorage()
	var held atomic.Bool
	written := make(chan struct{})
	l := serveCallers(t, "127.0.0.1:0", storage, func(state http.ConnState) {
		if state == http.StateIdle && !held.Swap(true) {
			close(written)
			time.Sleep(200 * time.Millisecond)
		}
	})
	first := send(t, l, "hello")
	<-written
	first.Read(make([]byte, 1))
	first.Close()
	retry := send(t, l, "hello")
	defer retry.Close()
	if resp, err := http.ReadResponse(bufio.NewReader(retry), nil); err != nil || resp.StatusCode != http.StatusOK {
		t.Fatalf("got %v, %v", resp, err)
	}
	if st, err := device.Read(t.Context(), storage); err != nil || draws(st) != 1 {
		t.Errorf("the retry made a new draw: %v", err)
	}
}

func TestAnsweredRequestsOnOpenConnectionsHoldUpNoOther(t *testing.T) {
	storage := blindlot.MemoryStorage()
	l := serveCallers(t, "127.0.0.1:0", storage, func(http.ConnState) {})
	const requests = 10
	began := time.Now()
	for range requests {
		conn := send(t, l, "hello")
		defer conn.Close()
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || resp.StatusCode != http.StatusOK {
			t.Fatalf("got %v, %v", resp, err)
		}
		io.Copy(io.Discard, resp.Body)
	}
	if st, err := device.Read(t.Context(), storage); err != nil || draws(st) != requests || time.Since(began) >= (requests-1)*settleLimit {
		t.Errorf("they did not each draw at once: %v", err)
	}
}

// draws counts those of a device's chats, some of which may share one.
func draws(st *device.State) (n int) {
	for _, tie := range st.Draws.Ties {
		if tie.Of == draw.OfChat && !tie.Displaced {
			n++
		}
	}
	return n
}

// serveCallers runs a proxy until the test ends, and tells changed of its connections.
func serveCallers(t *testing.T, addr string, storage blindlot.Storage, changed func(http.ConnState)) net.Listener {
	f := fabrictest.New(t, 20)
	cfg, _ := blindlot.ParseConfig(f.Config())
	c, err := blindlot.New(cfg, blindlot.Options{Storage: storage, Transport: f})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	l, _, err := Listen(t.Context(), addr)
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(Handler(c, Options{Key: key}))
	server.ConnState = func(_ net.Conn, state http.ConnState) { changed(state) }
	go server.Serve(l)
	t.Cleanup(func() { server.Close() })
	return l
}

// send opens a chat with a new name on a new connection.
func send(t *testing.T, l net.Listener, words string) net.Conn {
	conn, err := net.Dial(l.Addr().Network(), l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	body := fmt.Sprintf(`{"messages":[{"role":"user","content":%q}]}`, words)
	req, _ := http.NewRequest(http.MethodPost, "http://localhost/v1/chat/completions", strings.NewReader(body))
	req.Header.Set("Authorization", "Bearer "+key)
	req.Header.Set(blindlot.ChatHeader, rand.Text())
	req.Write(conn)
	return conn
}
