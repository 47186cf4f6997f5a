package link_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

// connect returns a running link to a server that passes its end to serve.
func connect(t testing.TB, opts link.Options, serve func(*tls.Conn)) *link.Link {
	t.Helper()
	party := mtlstest.New(t)
	listener, err := sock.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go sock.Serve(t.Context(), listener, link.ServerConfig(party.Identity(mtls.Node, "n").ServerConfig()), func(c *tls.Conn) {
		context.AfterFunc(t.Context(), sock.Under(c).Abort)
		serve(c)
	})
	l, err := link.Dial(t.Context(), listener.Addr().String(), party.Identity(mtls.Gateway, "g").ClientConfig(mtls.Peer{Role: mtls.Node}), opts)
	if err != nil {
		t.Fatal(err)
	}
	go l.Run()
	t.Cleanup(l.Close)
	return l
}

func accepting(accept func(link.Stream) link.Receiver) func(*tls.Conn) {
	return func(c *tls.Conn) { link.New(c, link.Options{Accept: accept}).Run() }
}

// echo returns each byte, and takes no more while its own sending is congested.
type echo struct{ link.Stream }

func newEcho(s link.Stream) link.Receiver { return echo{s} }

func (e echo) Data(b *link.Batch, p []byte, last bool) {
	if e.Send(b, p, last) {
		e.Hold()
	}
}
func (e echo) Drained(b *link.Batch)            { e.Release(b) }
func (echo) Closed(*link.Batch, *problem.Error) {}

type collector struct {
	got     bytes.Buffer
	size    atomic.Int64
	drained chan struct{}
	done    chan error
}

func newCollector() *collector {
	return &collector{drained: make(chan struct{}, 1), done: make(chan error, 1)}
}

func (c *collector) Data(_ *link.Batch, p []byte, last bool) {
	c.got.Write(p)
	if c.size.Add(int64(len(p))); last {
		c.done <- nil
	}
}
func (c *collector) Drained(*link.Batch)                        { c.drained <- struct{}{} }
func (c *collector) Closed(_ *link.Batch, cause *problem.Error) { c.done <- cause }

func (c *collector) send(s link.Stream, b *link.Batch, data []byte, piece int) {
	for last := false; !last; {
		n := min(len(data), piece)
		if last = n == len(data); s.Send(b, data[:n], last) && !last {
			<-c.drained
		}
		data = data[n:]
	}
}

func TestStreamsArriveWholeAndApart(t *testing.T) {
	l := connect(t, link.Options{}, accepting(newEcho))
	var group sync.WaitGroup
	for _, size := range []int{0, 1, 4087, 4088, 4089, link.MaxFrame, link.MaxFrame + 1, link.Window, 3<<20 + 7} {
		for _, piece := range []int{999, 50_000} {
			group.Go(func() {
				data := make([]byte, size)
				rand.Read(data)
				c := newCollector()
				c.send(l.Open(c), nil, data, piece)
				if err := <-c.done; err != nil || !bytes.Equal(c.got.Bytes(), data) {
					t.Errorf("%d bytes in pieces of %d: got %d bytes, %v", size, piece, c.got.Len(), err)
				}
			})
		}
	}
	group.Wait()
	if n := l.Streams(); n != 0 {
		t.Errorf("%d streams are left", n)
	}
}

func TestAHeldStreamStopsOnlyItsOwnSender(t *testing.T) {
	l := connect(t, link.Options{}, accepting(newEcho))
	held := newCollector()
	s := l.Open(held)
	s.Hold()
	go held.send(s, nil, make([]byte, 8<<20), 16<<10)
	for range 200 {
		other := newCollector()
		l.Open(other).Send(nil, []byte("hello"), true)
		if err := <-other.done; err != nil {
			t.Fatal(err)
		}
	}
	if got := held.size.Load(); got > 3*link.Window {
		t.Errorf("a held stream took %d bytes", got)
	}
	s.Release(nil)
	if err := <-held.done; err != nil || held.got.Len() != 8<<20 {
		t.Errorf("after release: %d bytes, %v", held.got.Len(), err)
	}
}

// counter answers a stream once all of it has come.
type counter struct{ echo }

func (c counter) Data(b *link.Batch, _ []byte, last bool) {
	if last {
		c.Send(b, nil, true)
	}
}

// Each stream's window is a megabyte, so together they could bury a peer that is merely slow.
func TestManyLargeStreamsWaitForASlowPeerInBoundedMemory(t *testing.T) {
	const streams, size = 200, 800 << 10
	reading := make(chan struct{})
	l := connect(t, link.Options{}, func(c *tls.Conn) {
		<-reading
		accepting(func(s link.Stream) link.Receiver { return counter{echo{s}} })(c)
	})
	var stopped, group sync.WaitGroup
	piece := make([]byte, link.MaxFrame)
	for range streams {
		stopped.Add(1)
		group.Go(func() {
			c, stop := newCollector(), sync.OnceFunc(stopped.Done)
			s := l.Open(c)
			for sent := 0; sent < size; sent += len(piece) {
				if s.Send(nil, piece, false) {
					stop()
					<-c.drained
				}
			}
			stop() // The first streams may fit in the kernel's buffers.
			s.Send(nil, nil, true)
			if err := <-c.done; err != nil {
				t.Error(err)
			}
		})
	}
	stopped.Wait()
	if backlog := l.Backlog(); backlog > 16<<20 {
		t.Errorf("%d MiB wait for the peer", backlog>>20)
	}
	close(reading)
	group.Wait()
}

func TestAReceiverLearnsWhichDataWasPaced(t *testing.T) {
	paced := make(chan bool, 3)
	l := connect(t, link.Options{}, accepting(func(s link.Stream) link.Receiver { return pacedWatcher{echo{s}, paced} }))
	s, b := l.Open(newCollector()), link.Batch{Paced: true}
	s.Send(nil, []byte("first"), false)
	s.Send(&b, []byte("middle"), false)
	s.Send(nil, []byte("bulk"), false)
	if got := [...]bool{<-paced, <-paced, <-paced}; got != [...]bool{false, true, false} {
		t.Errorf("got %v", got)
	}
}

type pacedWatcher struct {
	echo
	paced chan bool
}

func (w pacedWatcher) Data(b *link.Batch, _ []byte, _ bool) { w.paced <- b.IsPaced() }

func TestASenderThatIgnoresItsWindowIsReset(t *testing.T) {
	l := connect(t, link.Options{}, accepting(func(s link.Stream) link.Receiver {
		s.Hold()
		return newCollector()
	}))
	c := newCollector()
	l.Open(c).Send(nil, make([]byte, 5*link.Window), true)
	if err := <-c.done; !errors.Is(err, problem.Malformed) {
		t.Errorf("got %v", err)
	}
}

func TestAResetCarriesItsCause(t *testing.T) {
	cause := problem.New(problem.Busy, "no slot is free")
	l := connect(t, link.Options{}, accepting(func(s link.Stream) link.Receiver {
		s.Reset(nil, cause)
		return echo{s}
	}))
	c := newCollector()
	l.Open(c).Send(nil, []byte("hello"), false)
	if err := <-c.done; *outgoing.Problem(err) != *cause {
		t.Errorf("got %v", err)
	}
}

func TestALostLinkEndsItsStreams(t *testing.T) {
	server := make(chan *tls.Conn, 1)
	l := connect(t, link.Options{}, func(c *tls.Conn) {
		server <- c
		accepting(newEcho)(c)
	})
	c := newCollector()
	l.Open(c).Send(nil, []byte("hello"), false)
	for c.size.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	sock.Under(<-server).Abort()
	if err := <-c.done; !errors.Is(err, link.ErrLost) {
		t.Errorf("got %v", err)
	}
	if l.Open(c) != nil || !l.Suspect() {
		t.Error("a failed link still takes streams")
	}
}

func TestASilentPeerIsAvoidedAndThenTrustedAgain(t *testing.T) {
	const tick = time.Millisecond
	watcher := link.Watch(t.Context(), link.Patience{Tick: tick, Open: tick, Idle: time.Hour, Suspect: tick, Abandon: 50 * tick, Dead: time.Hour})
	resume := make(chan struct{})
	l := connect(t, link.Options{Watcher: watcher}, func(c *tls.Conn) {
		<-resume
		accepting(newEcho)(c)
	})
	c := newCollector()
	l.Open(c).Send(nil, []byte("hello"), true)
	if err := <-c.done; !errors.Is(err, link.ErrUnread) || !l.Suspect() || !l.Silent() {
		t.Fatalf("got %v, suspect %v", err, l.Suspect())
	}
	close(resume)
	for l.Suspect() || l.Silent() {
		time.Sleep(tick)
	}
	if c.size.Load() != 0 {
		t.Error("an abandoned stream was answered")
	}
}

// freezing answers a stream that says "answer", only reads any other, and hears nothing after one that says "freeze".
type freezing struct {
	echo
	frozen chan struct{}
	resume chan struct{}
}

func (f freezing) Data(_ *link.Batch, p []byte, _ bool) {
	switch string(p) {
	case "answer":
		f.Send(nil, p, false)
	case "freeze":
		f.frozen <- struct{}{}
		<-f.resume
	}
}

func TestASilentPeerLosesOnlyTheStreamsThatItHasNotAnswered(t *testing.T) {
	const tick = time.Millisecond
	watcher := link.Watch(t.Context(), link.Patience{
		Tick: tick, Open: tick, Idle: time.Hour, Suspect: tick, Abandon: time.Second, Unanswered: time.Second, Dead: time.Hour,
	})
	frozen, resume := make(chan struct{}), make(chan struct{})
	defer close(resume)
	l := connect(t, link.Options{Watcher: watcher}, accepting(func(s link.Stream) link.Receiver { return freezing{echo{s}, frozen, resume} }))
	read, answered := newCollector(), newCollector()
	l.Open(read).Send(nil, []byte("read"), true)
	l.Open(answered).Send(nil, []byte("answer"), true)
	for answered.size.Load() == 0 {
		time.Sleep(tick)
	}
	l.Open(newCollector()).Send(nil, []byte("freeze"), true)
	<-frozen
	if err := <-read.done; !errors.Is(err, link.ErrLost) {
		t.Errorf("the stream that was read ended with %v", err)
	}
	select {
	case err := <-answered.done:
		t.Errorf("the stream that was answered ended with %v", err)
	case <-time.After(20 * tick):
	}
}

func TestAPeerThatStaysSilentIsDropped(t *testing.T) {
	const tick = time.Millisecond
	watcher := link.Watch(t.Context(), link.Patience{Tick: tick, Suspect: tick, Abandon: time.Hour, Dead: 50 * tick})
	l := connect(t, link.Options{Watcher: watcher}, func(*tls.Conn) {})
	c := newCollector()
	if s := l.Open(c); s != nil {
		s.Send(nil, nil, true)
		if err := <-c.done; !errors.Is(err, problem.Unavailable) {
			t.Errorf("got %v", err)
		}
	}
	if l.Open(c) != nil {
		t.Error("a dead link still takes streams")
	}
}

func TestNoticesKeepTheirOrderAndBounds(t *testing.T) {
	got := make(chan int, 100)
	connect(t, link.Options{Notice: func(_ *link.Batch, p []byte) { got <- len(p) }}, func(c *tls.Conn) {
		l := link.New(c, link.Options{})
		var b link.Batch
		for i := range cap(got) {
			l.Notify(&b, make([]byte, i*300))
		}
		b.Flush()
		l.Close()
	})
	for i := range cap(got) {
		if size := <-got; size != i*300 {
			t.Fatalf("notice %d has %d bytes", i, size)
		}
	}
}
