package line

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"larchmere.example/blindlot/drill/workload"
)

// echo starts a server that returns each request's body, and reports the bodies that broke off.
func echo(t *testing.T, link workload.Link) (pool *Pool, host string, broken <-chan error) {
	failures := make(chan error, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if w.Write(body); err != nil {
			failures <- err
		}
	}))
	pool = NewPool(server.Client().Transport.(*http.Transport).TLSClientConfig, link, 1)
	t.Cleanup(func() { pool.Close(); server.CloseClientConnections(); server.Close() })
	return pool, server.Listener.Addr().String(), failures
}

func post(l *Line, body []byte) ([]byte, error) {
	req, _ := http.NewRequest(http.MethodPost, "https://"+l.Host, bytes.NewReader(body))
	resp, err := l.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

func take(t *testing.T, pool *Pool, host string) *Line {
	l, err := pool.Take(t.Context(), host)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestALinkTakesAtLeastItsTime(t *testing.T) {
	up, down := 8000.0, 16000.0
	link := workload.Link{RTTMs: 40, UpKbitS: &up, DownKbitS: &down}
	pool, host, _ := echo(t, link)
	began := time.Now()
	l := take(t, pool, host)
	if took := time.Since(began); took < 80*time.Millisecond {
		t.Errorf("two handshakes took %v", took)
	}
	body := bytes.Repeat([]byte("question"), 25_000)
	began = time.Now()
	got, err := post(l, body)
	if took := time.Since(began); err != nil || !bytes.Equal(got, body) || took < 340*time.Millisecond {
		t.Errorf("%d bytes came back in %v: %v", len(got), took, err)
	}
}

func TestLinesAreKeptButNeverShared(t *testing.T) {
	pool, host, _ := echo(t, workload.Link{})
	a, b := take(t, pool, host), take(t, pool, host)
	a.Return()
	b.Donate()
	if a == b || take(t, pool, host) != a || b.Ready() {
		t.Error("the pool should have kept the first line, and had no room for the second")
	}
}

func TestVanishing(t *testing.T) {
	for _, silent := range []bool{false, true} {
		pool, host, broken := echo(t, workload.Link{})
		l := take(t, pool, host)
		l.AfterWriting(50_000, func() { l.Cut(silent) })
		if _, err := post(l, make([]byte, 100_000)); err == nil || l.Ready() {
			t.Fatal("the upload went through")
		}
		l.Close()
		patience := time.Minute
		if silent {
			patience = 300 * time.Millisecond
		}
		select {
		case err := <-broken:
			if silent {
				t.Errorf("the server heard of a silent phone's going: %v", err)
			}
		case <-time.After(patience):
			if !silent {
				t.Error("the server saw no reset")
			}
		}
	}
}

func TestAShortPoolGrowsSlowlyButReplacesBrokenLinesAtOnce(t *testing.T) {
	pool, host, _ := echo(t, workload.Link{})
	first := take(t, pool, host)
	pool.growth = 0 // as if that many handshakes were under way
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := pool.Take(ctx, host); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a line was made: %v", err)
	}
	go first.Return()
	if take(t, pool, host) != first {
		t.Fatal("the line that came free was not handed on")
	}
	first.Close()
	go first.Return()
	if l := take(t, pool, host); l == first || !l.Ready() {
		t.Error("the broken line was not replaced")
	}
}

// Every process of phones would otherwise keep a relay's worth of idle lines to each issuer.
func TestFewSpareLinesAreKeptToAHostThatWasNotFilled(t *testing.T) {
	pool, host, _ := echo(t, workload.Link{})
	pool.spare = 32
	for range 20 {
		l, err := pool.Dial(t.Context(), host)
		if err != nil {
			t.Fatal(err)
		}
		l.Donate()
	}
	if n := len(pool.stock(host).idle); n != 6 {
		t.Errorf("%d lines were kept", n)
	}
}
