package proxy

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/device"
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
			f, storage := fabrictest.New(20), blindlot.MemoryStorage()
			defer f.Close()
			cfg, _ := blindlot.ParseConfig(f.Config())
			c, err := blindlot.New(cfg, blindlot.Options{Storage: storage, Transport: f})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			l, _, err := Listen(t.Context(), addr)
			if err != nil {
				t.Fatal(err)
			}
			server, closed := NewServer(Handler(c, Options{Key: key})), make(chan struct{}, 1)
			server.ConnState = func(_ net.Conn, state http.ConnState) {
				if state == http.StateClosed {
					closed <- struct{}{}
				}
			}
			go server.Serve(l)
			defer server.Close()

			// ask returns how many questions are tied to a seat once the proxy has seen its caller go.
			ask := func(words string, read func(net.Conn)) (tied int) {
				conn, err := net.Dial(network, l.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				body := fmt.Sprintf(`{"messages":[{"role":"user","content":%q}]}`, words)
				req, _ := http.NewRequest(http.MethodPost, "http://localhost/v1/chat/completions", strings.NewReader(body))
				req.Header.Set("Authorization", "Bearer "+key)
				req.Write(conn)
				read(conn)
				conn.Close()
				<-closed
				for began := time.Now(); tied == 0 && time.Since(began) < time.Second; time.Sleep(100 * time.Millisecond) {
					st, _ := device.Read(t.Context(), storage)
					for _, tie := range st.Draws.Ties {
						tied += len(tie.Questions)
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
