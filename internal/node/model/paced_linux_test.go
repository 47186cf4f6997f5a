package model

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A pacedAnswer comes from a server on a real socket. The test says when each tick is, so it depends on no duration.
type pacedAnswer struct {
	node.Answer
	// says takes what the server writes, which hangs up when it is closed. gone closes when the server's request has ended.
	says chan string
	gone chan struct{}
	// Whenever the node is about to sleep, it sends on sleepy, and then takes the time until its next tick from ticks.
	sleepy chan struct{}
	ticks  chan time.Duration
	writes chan string
	result chan error
}

func (a *pacedAnswer) WriteHeader(int, http.Header) {}
func (a *pacedAnswer) Finish(p []byte) error        { _, err := a.Write(p); return err }
func (a *pacedAnswer) Write(p []byte) (int, error)  { a.writes <- string(p); return len(p), nil }

func (a *pacedAnswer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch body, _ := io.ReadAll(r.Body); {
	case r.URL.Path == "/v1/models":
		io.WriteString(w, `{"data":[{"id":"m"}]}`)
	case !bytes.Contains(body, []byte("paced")):
		io.WriteString(w, word("13")+ended("length")+done)
	default:
		context.AfterFunc(r.Context(), func() { close(a.gone) })
		for events := range a.says {
			send(w, events)
		}
	}
}

// say returns once the server has written the events, each by itself.
func (a *pacedAnswer) say(events ...string) {
	for _, event := range append(events, "") {
		a.says <- event
	}
}

func askPaced(ctx context.Context, t *testing.T, fields string) (_ *pacedAnswer, hangUp func()) {
	a := &pacedAnswer{says: make(chan string), gone: make(chan struct{}), sleepy: make(chan struct{}, 1), ticks: make(chan time.Duration), writes: make(chan string, 1<<12), result: make(chan error, 1)}
	dir, _ := os.MkdirTemp("", "") // A test's own folder may be too long for a socket's path.
	listener, err := net.Listen("unix", filepath.Join(dir, "s"))
	if err != nil {
		t.Fatal(err)
	}
	go http.Serve(listener, a)
	hangUp = sync.OnceFunc(func() { close(a.says) })
	t.Cleanup(func() { hangUp(); listener.Close(); os.RemoveAll(dir) })
	e, err := connect(ctx, &launch.Model{Stall: config.Duration(24 * time.Hour)}, 0, dialer(listener.Addr().String()))
	if err != nil {
		t.Fatal(err)
	}
	q := &node.Question{Method: "POST", Path: chat.Path, Body: []byte(chatOf("paced", fields))}
	q.NextTick = func(after time.Time) time.Time { a.sleepy <- struct{}{}; return after.Add(<-a.ticks) }
	go func() { a.result <- e.Answer(ctx, q, a) }()
	return a, hangUp
}

// flow gives an answer its first token, and lets the node sleep for an hour.
func (a *pacedAnswer) flow() {
	a.say(word("a"))
	<-a.sleepy
	a.ticks <- time.Hour
}

func TestAFlowingAnswerIsReadOnceATick(t *testing.T) {
	a, hangUp := askPaced(t.Context(), t, `"stream":true`)
	a.say(word("a"))
	for _, want := range []string{"a", "bcd", "bcd"} {
		<-a.sleepy
		if len(a.writes) != 1 || !strings.Contains(<-a.writes, `"content":"`+want+`"`) {
			t.Fatalf("a tick has not one write, of %q", want)
		}
		a.say(word("b"), word("c"), word("d"))
		a.ticks <- 0
	}
	<-a.sleepy
	hangUp()
	a.ticks <- time.Hour
	if err := <-a.result; err == nil {
		t.Error("an answer that broke off passed for whole")
	}
}

func TestAPacedAnswerEndsAsSoonAsItsServerHangsUp(t *testing.T) {
	for _, fields := range []string{`"stream":true`, `"stream":false`} {
		a, hangUp := askPaced(t.Context(), t, fields)
		a.flow()
		a.say(word("b"), ended("stop"), done)
		hangUp()
		if err := <-a.result; err != nil {
			t.Errorf("with %s: %v", fields, err)
		}
	}
}

func TestAPacedAnswerStopsItsServerWhenThePhoneGoes(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	a, _ := askPaced(ctx, t, `"stream":true`)
	a.flow()
	cancel()
	<-a.gone
	if err := <-a.result; !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

// A read that comes after its tick makes its tokens wait for the next.
func TestAReadIsInTimeThoughItsTimerIsAsLateAsItMayBe(t *testing.T) {
	if spare := readLead - economy.TimerSlack; spare < 5*time.Millisecond {
		t.Errorf("a late timer leaves a read only %v", spare)
	}
}

// The node gets no tick here, so it would wait for ever if it paced these reads.
func TestNoTickStandsBeforeAnAnswersFirstOutput(t *testing.T) {
	a, _ := askPaced(t.Context(), t, `"stream":false,"stop":"b"`)
	a.say(word("a"))
	time.Sleep(10 * time.Millisecond) // which only makes it likely that the node reads the two apart
	a.says <- word("b")
	a.says <- ended("stop") + done
	<-a.writes
}

func TestAFastServerIsNotHeldToASocketsBufferATick(t *testing.T) {
	a, _ := askPaced(t.Context(), t, `"stream":false`)
	a.say(word("a"))
	<-a.sleepy
	a.say(strings.Repeat(word("b"), 2*maxBurst/len(word("b"))))
	a.ticks <- 0
	<-a.sleepy
	a.ticks <- time.Hour
	<-a.sleepy // long before that tick
	a.ticks <- time.Hour
}
