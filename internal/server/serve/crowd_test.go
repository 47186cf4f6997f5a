package serve_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

// descriptors is the test's limit, which its phones share with its server.
const descriptors = 400

// crowded starts a public server, whose path /wait is answered in part until the test ends.
func crowded(t *testing.T) (addr string, client *tls.Config) {
	party, addr := mtlstest.New(t), mtlstest.FreeAddr(t)
	certPEM, keyPEM, err := party.IssuePublic([]string{"127.0.0.1"}, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	cert, _ := tls.X509KeyPair(certPEM, keyPEM)
	client = &tls.Config{RootCAs: x509.NewCertPool()}
	client.RootCAs.AppendCertsFromPEM(party.CertPEM)

	var limit syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptors, Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() {
		done <- serve.Public(ctx, addr, &tls.Config{Certificates: []tls.Certificate{cert}}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			if r.URL.Path == "/wait" {
				http.NewResponseController(w).Flush()
				<-ctx.Done()
			}
		}))
	}()
	t.Cleanup(func() {
		stop()
		<-done
		syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)
	})
	for {
		if c, err := tls.Dial("tcp", addr, client); err == nil {
			c.Close()
			return addr, client
		}
		time.Sleep(time.Millisecond)
	}
}

func canOpenFiles(t *testing.T) {
	t.Helper()
	for range 5 {
		f, err := os.Open(os.DevNull)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
	}
}

func TestIdleConnectionsMakeRoom(t *testing.T) {
	for name, http2 := range map[string]bool{"HTTP 1.1": false, "HTTP 2": true} {
		t.Run(name, func(t *testing.T) {
			addr, config := crowded(t)
			get := func(path string) (*http.Response, error) { // on a connection that the phone never closes
				transport := &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: http2, TLSHandshakeTimeout: time.Minute}
				t.Cleanup(transport.CloseIdleConnections)
				return (&http.Client{Transport: transport}).Get("https://" + addr + path)
			}
			busy, err := get("/wait")
			if err != nil {
				t.Fatal(err)
			}
			defer busy.Body.Close()
			cut := make(chan error, 1)
			go func() { _, err := io.ReadAll(busy.Body); cut <- err }()
			for failures, served := 0, 0; served < descriptors; canOpenFiles(t) {
				if resp, err := get("/"); err == nil {
					served++
					resp.Body.Close()
				} else if failures++; failures > descriptors {
					t.Fatalf("after %d phones: %v", served, err)
				} else {
					time.Sleep(10 * time.Millisecond) // room is made in the background
				}
			}
			select {
			case err := <-cut:
				t.Fatalf("a connection that was in use ended: %v", err)
			default:
			}
		})
	}
}

func TestBusyConnectionsLeaveDescriptorsForTheServer(t *testing.T) {
	addr, config := crowded(t)
	for open := 0; ; open++ {
		canOpenFiles(t)
		c, err := tls.Dial("tcp", addr, config)
		if err == nil {
			defer c.Close()
			io.WriteString(c, "GET /wait HTTP/1.1\r\nHost: h\r\n\r\n")
			_, err = http.ReadResponse(bufio.NewReader(c), nil)
		}
		if err != nil && open < descriptors*4/10 {
			t.Fatalf("connection %d: %v", open, err)
		} else if err != nil {
			return
		}
	}
}

func TestConnectionsThatDripABodyMakeRoom(t *testing.T) {
	addr, config := crowded(t)
	var dripping []*tls.Conn
	for range descriptors {
		c, err := tls.Dial("tcp", addr, config)
		if err != nil {
			break
		}
		defer c.Close()
		io.WriteString(c, "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 100000\r\n\r\n")
		dripping = append(dripping, c)
	}
	// The server would otherwise wait for those for ever.
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		for _, c := range dripping {
			io.WriteString(c, "x")
		}
		if c, err := tls.Dial("tcp", addr, config); err == nil {
			c.Close()
			return
		}
	}
	t.Error("no newcomer got in")
}

func TestASlowUploadIsNotAStalledOne(t *testing.T) {
	var p serve.Progress
	p.Mark()
	for range 7 {
		p.Add(1 << 10)
	}
	before := p.Since()
	time.Sleep(time.Millisecond)
	p.Add(1)
	if p.Since() != before {
		t.Error("a drip counted as progress")
	}
	p.Add(1 << 10)
	if p.Since() == before {
		t.Error("8 KiB did not count as progress")
	}
}
