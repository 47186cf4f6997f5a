package session_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestMain(m *testing.M) { simhost.Main(m) }

// A pair is a server and a caller of it. The server echoes each notice but "ignore me".
type pair struct {
	*session.Transport
	t        *testing.T
	addr     string
	party    *mtlstest.Party
	handler  http.HandlerFunc
	answer   func(*session.Caller, []byte) ([]byte, error)
	sessions atomic.Int64
	removed  atomic.Bool
}

type echo struct{ *session.Caller }

func (echo) Leave() {}

func (e echo) Hear(notice []byte) error {
	if string(notice) != "ignore me" {
		e.Notify(notice)
	}
	return nil
}

func newPair(t *testing.T, h http.HandlerFunc) *pair {
	p := &pair{t: t, addr: mtlstest.FreeAddr(t), party: mtlstest.New(t), handler: h}
	id := p.party.Identity(mtls.Gateway, "gateway")
	p.Transport = session.NewTransport(func() *http.Transport { return id.Transport(mtls.Peer{Role: mtls.Log}) })
	t.Cleanup(p.Close)
	return p
}

func (p *pair) start(withSessions bool) (stop func()) {
	ctx, cancel := context.WithCancel(simhost.Context(p.t))
	config := p.party.Identity(mtls.Log, "log").ServerConfig()
	admit := func(tls.ConnectionState) error {
		if p.removed.Load() {
			return problem.Forbidden
		}
		return nil
	}
	sessions := &session.Server{Admit: admit, Handler: p.handler, Yield: true, Answer: p.answer, Attend: func(c *session.Caller) session.Listener { return echo{c} }}
	var serving sync.WaitGroup
	serving.Go(func() {
		if !withSessions {
			serve.HTTP(ctx, p.addr, config, p.handler)
			return
		}
		config.NextProtos = []string{session.Protocol}
		serve.Links(ctx, p.addr, config, p.handler, func(conn *tls.Conn) {
			p.sessions.Add(1)
			sessions.Accept(ctx, conn)
		})
	})
	for _, err := p.Connect(ctx, p.addr); err != nil; _, err = p.Connect(ctx, p.addr) {
		time.Sleep(10 * time.Millisecond)
	}
	return func() { cancel(); serving.Wait(); time.Sleep(100 * time.Millisecond) }
}

func (p *pair) call(path string, body []byte) ([]byte, error) {
	resp, err := serve.Call(simhost.Context(p.t), &http.Client{Transport: p}, http.MethodPost, "https://"+p.addr+path, body)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

func (p *pair) client() *session.Client {
	conn, err := p.Connect(simhost.Context(p.t), p.addr)
	if err != nil {
		p.t.Fatal(err)
	}
	return conn.(*session.Client)
}

func TestCallsShareOneSessionAndEachGetsItsOwnResponse(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		p := newPair(t, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			time.Sleep(time.Duration(len(body)%7) * time.Millisecond)
			fmt.Fprint(w, mtls.Caller(r).Name, r.URL, session.Carries(r), len(body))
		})
		defer p.start(true)()
		var calling sync.WaitGroup
		for i := range 50 {
			calling.Go(func() {
				path := fmt.Sprint("/call?n=", i)
				if got, err := p.call(path, make([]byte, 1000*i)); string(got) != fmt.Sprint("gateway", path, " ", true, 1000*i) {
					t.Errorf("call %d: %q, %v", i, got, err)
				}
			})
		}
		if calling.Wait(); p.sessions.Load() != 1 {
			t.Errorf("%d sessions", p.sessions.Load())
		}
	})
}

// On a real socket an idle session waits outside crypto/tls, which may hold the next message already.
func TestNoMessageIsOverlookedOnARealSocket(t *testing.T) {
	p := newPair(t, func(http.ResponseWriter, *http.Request) {})
	defer p.start(true)()
	c := p.client()
	for round := range 300 {
		for range round % 5 {
			c.Notify([]byte("ignore me"), time.Minute)
		}
		notice := bytes.Repeat([]byte{byte(round)}, 200*round)
		if got, err := c.Ask(t.Context(), notice, time.Minute); err != nil || !bytes.Equal(got, notice) {
			t.Fatalf("round %d: %d bytes, %v", round, len(got), err)
		}
	}
}

func TestAMessageThatIsTooLargeIsRefused(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		p := newPair(t, func(w http.ResponseWriter, r *http.Request) {
			w.Write(bytes.Repeat([]byte("x"), len(r.URL.Path)*session.MaxMessage/2))
		})
		defer p.start(true)()
		if _, err := p.call("/twice", nil); !errors.Is(err, problem.TooLarge) {
			t.Errorf("a large response: %v", err)
		}
		if _, err := p.call("/", make([]byte, session.MaxMessage)); err == nil {
			t.Error("a large request was sent")
		}
		time.Sleep(time.Second)
		if got, err := p.call("/", nil); len(got) != session.MaxMessage/2 {
			t.Errorf("afterwards: %d bytes, %v", len(got), err)
		}
	})
}

func TestASessionEndsOnlyIfItsServerLeavesAMessageUnanswered(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		p := newPair(t, nil)
		defer p.start(true)()
		c := p.client()
		c.Notify([]byte("hello"), time.Second)
		if got := <-c.Notices(); string(got) != "hello" {
			t.Errorf("got %q", got)
		}
		if time.Sleep(time.Minute); c.Err() != nil {
			t.Fatal("an idle session has ended:", c.Err())
		}
		began := time.Now()
		for range 4 { // later messages must not put the end off
			c.Notify([]byte("ignore me"), 5*time.Second)
			time.Sleep(time.Second)
		}
		if <-c.Done(); time.Since(began) != 5*time.Second {
			t.Errorf("it ended after %v: %v", time.Since(began), c.Err())
		}
	})
}

func TestAnAnswerThatIsMissedDelaysNoLaterOne(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		p := newPair(t, nil)
		defer p.start(true)()
		c, ctx := p.client(), simhost.Context(t)
		go c.Ask(ctx, []byte("ignore me"), time.Minute)
		time.Sleep(time.Second)
		if got, err := c.Ask(ctx, []byte("hello"), time.Minute); string(got) != "hello" {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestACallerThatIsRemovedIsHeardNoMore(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		p := newPair(t, func(http.ResponseWriter, *http.Request) { t.Error("its request was served") })
		defer p.start(true)()
		c := p.client()
		p.removed.Store(true)
		c.Notify([]byte("hello"), time.Hour)
		if time.Sleep(time.Second); c.Err() == nil || len(c.Notices()) > 0 {
			t.Error("its notice was heard")
		}
		if _, err := p.call("/", nil); err == nil {
			t.Error("its call succeeded")
		}
	})
}

func TestAServerIsCalledOverHTTPUntilItIsUpgradedAndAgainOnceThatIsUndone(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		p := newPair(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, session.Carries(r)) })
		for _, withSessions := range []bool{false, true, false} {
			stop := p.start(withSessions)
			for range 3 {
				if got, err := p.call("/", nil); string(got) != fmt.Sprint(withSessions) {
					t.Errorf("with sessions %v: %q, %v", withSessions, got, err)
				}
			}
			stop()
		}
	})
}

func TestAResponseThatKeepsComingMayTakeLongerThanTheCallersPatience(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		p := newPair(t, nil)
		ctx, cancel := context.WithCancel(simhost.Context(t))
		config := p.party.Identity(mtls.Log, "log").ServerConfig()
		config.NextProtos = []string{session.Protocol}
		var serving sync.WaitGroup
		defer serving.Wait()
		defer cancel()
		// The server sends a byte a second: one whole notice, and the start of another.
		serving.Go(func() {
			serve.Links(ctx, p.addr, config, p.handler, func(conn *tls.Conn) {
				defer conn.Close()
				conn.SetReadDeadline(time.Time{})
				for _, b := range []byte("\x00\x00\x00\x00\x00\x00\x00\x00\x05hello\x00") {
					time.Sleep(time.Second)
					conn.Write([]byte{b})
				}
				io.Copy(io.Discard, conn)
			})
		})
		time.Sleep(time.Second)
		c := p.client()
		if got, err := c.Ask(ctx, nil, 2*time.Second); string(got) != "hello" {
			t.Fatalf("got %q, %v", got, err)
		}
		began := time.Now()
		if _, err := c.Ask(ctx, nil, 2*time.Second); err == nil || time.Since(began) != 3*time.Second {
			t.Errorf("one that has stopped coming ended after %v: %v", time.Since(began), err)
		}
	})
}

func TestAHandlerThatPanicsEndsOnlyItsSession(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		p := newPair(t, func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/panic" {
				panic("a bug")
			}
		})
		defer p.start(true)()
		if _, err := p.call("/panic", nil); err == nil {
			t.Error("the call succeeded")
		}
		if _, err := p.call("/", nil); err != nil {
			t.Error("afterwards:", err)
		}
	})
}

// A held is a listener that takes each notice only when it is told to.
type held struct{ take chan struct{} }

func (held) Leave() {}

func (h held) Hear([]byte) error {
	h.take <- struct{}{}
	<-h.take
	return nil
}

func TestAMessageIsUnreadUntilItHasBeenTaken(t *testing.T) {
	p, listener, callers := newPair(t, nil), held{make(chan struct{})}, make(chan *session.Caller, 1)
	config := p.party.Identity(mtls.Log, "log").ServerConfig()
	config.NextProtos = []string{session.Protocol}
	sessions := &session.Server{Admit: config.VerifyConnection, Attend: func(c *session.Caller) session.Listener { callers <- c; return listener }}
	go serve.Links(t.Context(), p.addr, config, nil, func(conn *tls.Conn) { sessions.Accept(t.Context(), conn) })
	for _, err := p.Connect(t.Context(), p.addr); err != nil; _, err = p.Connect(t.Context(), p.addr) {
		time.Sleep(10 * time.Millisecond)
	}
	caller := <-callers
	for round := range 10 {
		for caller.Unread() {
			time.Sleep(time.Millisecond)
		}
		p.client().Notify([]byte("hello"), time.Minute)
		if <-listener.take; !caller.Unread() && runtime.GOOS == "linux" {
			t.Errorf("notice %d counts as taken", round)
		}
		listener.take <- struct{}{}
	}
}
