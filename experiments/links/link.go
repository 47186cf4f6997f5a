package main

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/problem"
)

// askerConns is the number of connections to the forwarder.
const askerConns = 8

var background = context.Background()

// linked is package link at each hop.
type linked struct {
	aligned bool // each connection's answers tick together
	soon    bool // the forwarder lets later chunks wait for company
}

// data is a link.Receiver of streams too small to be congested.
type data func(b *link.Batch, p []byte, last bool)

func (d data) Data(b *link.Batch, p []byte, last bool) { d(b, p, last) }
func (data) Drained(*link.Batch)                       {}
func (data) Closed(*link.Batch, *problem.Error)        {}

func listenLinks(id *mtls.Identity, newAcceptor func() func(link.Stream) link.Receiver) string {
	l := must(sock.Listen(background, "127.0.0.1:0"))
	go sock.Serve(background, l, link.ServerConfig(id.ServerConfig()), func(c *tls.Conn) {
		_ = link.New(c, link.Options{Accept: newAcceptor()}).Run() // it ends with its peer
	})
	return l.Addr().String()
}

// opener returns a function that opens a stream over one of n links.
func opener(id *mtls.Identity, addr string, n int) func(data) link.Stream {
	links := make([]*link.Link, n)
	for i := range links {
		links[i] = must(link.Dial(background, addr, id.ClientConfig(anyPeer), link.Options{}))
		go links[i].Run() //nolint:errcheck // it ends with its peer
	}
	return func(d data) link.Stream { return links[rand.N(n)].Open(d) }
}

type answer struct {
	link.Stream
	sent int
	buf  [chunkSize]byte
}

func (a *answer) next(b *link.Batch) (last bool) {
	a.sent++
	a.Send(b, chunk(a.buf[:]), a.sent == chunks)
	return a.sent == chunks
}

func (d linked) source(id *mtls.Identity) string {
	return listenLinks(id, func() func(link.Stream) link.Receiver {
		join := ownTimer
		if d.aligned {
			join = sharedTimer()
		}
		return func(s link.Stream) link.Receiver {
			return data(func(b *link.Batch, _ []byte, last bool) {
				if a := (&answer{Stream: s}); last {
					a.next(b)
					join(a)
				}
			})
		}
	})
}

func ownTimer(a *answer) {
	go func() {
		for range time.Tick(pace) {
			if a.next(nil) {
				return
			}
		}
	}()
}

func sharedTimer() func(*answer) {
	var mu sync.Mutex
	var open []*answer
	go func() {
		var b link.Batch
		time.Sleep(rand.N(pace))
		for range time.Tick(pace) {
			mu.Lock()
			open = slices.DeleteFunc(open, func(a *answer) bool { return a.next(&b) })
			mu.Unlock()
			b.Flush()
		}
	}()
	return func(a *answer) {
		mu.Lock()
		defer mu.Unlock()
		open = append(open, a)
	}
}

// soon holds later chunks for a millisecond, so that they share writes.
var soon lateBatch

type lateBatch struct {
	mu    sync.Mutex
	batch link.Batch
	timed bool
}

func (l *lateBatch) send(s link.Stream, p []byte, last bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.Send(&l.batch, p, last)
	if !l.timed {
		l.timed = true
		time.AfterFunc(time.Millisecond, l.flush)
	}
}

func (l *lateBatch) flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.timed = false
	l.batch.Flush()
}

func (d linked) forwarder(id *mtls.Identity, source string) string {
	open := opener(id, source, sources)
	return listenLinks(id, func() func(link.Stream) link.Receiver {
		return func(asker link.Stream) link.Receiver {
			started := false
			source := open(func(b *link.Batch, p []byte, last bool) {
				if started && d.soon {
					soon.send(asker, p, last)
				} else {
					asker.Send(b, p, last)
				}
				started = true
			})
			return data(func(b *link.Batch, p []byte, last bool) { source.Send(b, p, last) })
		}
	})
}

func (linked) asker(id *mtls.Identity, forwarder string) func(func([]byte)) {
	open := opener(id, forwarder, askerConns)
	return func(got func([]byte)) {
		done := make(chan struct{})
		open(func(_ *link.Batch, p []byte, last bool) {
			if got(p); last {
				close(done)
			}
		}).Send(nil, question, true)
		<-done
	}
}
