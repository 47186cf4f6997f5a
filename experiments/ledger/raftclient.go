package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// A raftLink is a link that is dialled again when it fails.
type raftLink struct {
	mu   sync.Mutex
	link *link.Link
	// waiting holds the spends that await a reply, in order.
	waiting []func(*link.Batch, byte)
}

// A link that is silent for an election's length is given up.
var raftWatcher = sync.OnceValue(func() *link.Watcher {
	const dead = electionTicks * raftTick
	return link.Watch(context.Background(), link.Patience{Tick: raftTick, Idle: raftTick, Suspect: dead, Abandon: dead, Dead: dead})
})

func dialRaft(id *mtls.Identity, e serve.Endpoint) *raftLink {
	r := &raftLink{}
	replies := func(b *link.Batch, p []byte) {
		r.mu.Lock()
		answered := r.waiting[:len(p)]
		r.waiting = r.waiting[len(p):]
		r.mu.Unlock()
		for i, done := range answered {
			done(b, p[i])
		}
	}
	go func() {
		for ; ; time.Sleep(raftTick) {
			config := id.ClientConfig(mtls.Peer{Role: mtls.Ledger, Name: e.Name})
			l, err := link.Dial(context.Background(), e.Addr, config, link.Options{Notice: replies, Watcher: raftWatcher()})
			if err != nil {
				continue
			}
			r.set(l)
			_ = l.Run() // any failure is met by dialling again
			r.set(nil)
		}
	}()
	return r
}

func (r *raftLink) set(l *link.Link) {
	r.mu.Lock()
	lost := r.waiting
	r.link, r.waiting = l, nil
	r.mu.Unlock()
	for _, done := range lost {
		done(nil, replyNotLeader)
	}
}

func (r *raftLink) notify(b *link.Batch, p []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.link != nil {
		r.link.Notify(b, p)
	}
}

func (r *raftLink) ask(b *link.Batch, digest []byte, done func(*link.Batch, byte)) {
	r.mu.Lock()
	if r.link == nil {
		r.mu.Unlock()
		done(b, replyNotLeader)
		return
	}
	r.waiting = append(r.waiting, done)
	r.link.Notify(b, digest)
	r.mu.Unlock()
}

type raftClient struct {
	links  [3]*raftLink
	leader atomic.Uint32
}

func newRaftClient(id *mtls.Identity, shard ledger.Shard) *raftClient {
	c := &raftClient{}
	for i, e := range shard.Replicas {
		c.links[i] = dialRaft(id, e)
	}
	return c
}

// start looks for the leader until it has an answer, so an election shows as wait.
func (c *raftClient) start(b *link.Batch, token [32]byte, done func(*link.Batch, error)) {
	digest := sha256.Sum256(token[:])
	c.try(b, digest[:8], c.leader.Load(), 1, done)
}

func (c *raftClient) try(b *link.Batch, digest []byte, at uint32, tries int, done func(*link.Batch, error)) {
	c.links[at].ask(b, digest, func(b *link.Batch, verdict byte) {
		switch next := (at + 1) % 3; {
		case verdict == replyAccepted:
			c.leader.Store(at)
			done(b, nil)
		case verdict == replySpent || tries == 1000:
			done(b, errors.New("refused"))
		case tries%3 == 0:
			time.AfterFunc(raftTick, func() { c.try(nil, digest, next, tries+1, done) })
		default:
			c.try(b, digest, next, tries+1, done)
		}
	})
}
