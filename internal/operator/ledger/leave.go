package ledger

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/ledger/core"
)

const (
	// handoverField is "1" in the header of a reply whose Handover is set.
	handoverField = "Blindlot-Handover"
	// handoverLimit bounds a handover. An heir that keeps up needs two polls.
	handoverLimit = 10 * time.Second
	// silentTime is how long a replica that stops waits for a peer that it can do without.
	silentTime = 2 * voteTimeout
)

// ErrAbrupt stops a replica with no handover, if it is the cause of its context's end.
var ErrAbrupt = errors.New("stopped abruptly")

// awaitStop returns when the replica should stop: once ctx ends, or once wanted has ended and the replica has handed over.
func (s *server) awaitStop(ctx, wanted context.Context) {
	select {
	case <-ctx.Done():
	case <-wanted.Done():
	}
	if errors.Is(context.Cause(wanted), ErrAbrupt) {
		return
	}
	var withdrawal core.Request
	var withdrawn, voting bool
	s.store.with(func(r *core.Replica) {
		withdrawal, withdrawn = r.Withdraw()
		voting = r.Voting()
	})
	switch {
	case withdrawn:
		s.withdraw(context.WithoutCancel(ctx), withdrawal)
	case voting && ctx.Err() == nil:
		s.handOver(ctx)
	}
}

func (s *server) peers() [2]int {
	return [2]int{(s.index + 1) % core.Replicas, (s.index + 2) % core.Replicas}
}

// withdraw tells the peers that this run never voted, so that the last run's heir answers to the next.
func (s *server) withdraw(ctx context.Context, req core.Request) {
	var wg sync.WaitGroup
	for _, peer := range s.peers() {
		limit := silentTime
		s.store.with(func(r *core.Replica) {
			if r.IsHeir(peer) {
				limit = handoverLimit
			}
		})
		wg.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			_, _ = s.insist(ctx, peer, req) // a peer that does not hear takes the stop for a crash
		})
	}
	wg.Wait()
}

// handOver gives all that the replica holds to the only peer that votes, so that its next run needs no other.
func (s *server) handOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handoverLimit)
	defer cancel()
	sound := s.soundPeers(ctx)
	if len(sound) == 0 {
		s.env.Log.Info("no peer votes; the next start needs both")
	}
	if len(sound) != 1 {
		return
	}
	heir := sound[0]
	s.store.with(func(r *core.Replica) { r.Leave(heir) })
	name := s.cfg.Shard.Replicas[heir].Name
	var err error
	for err == nil && sleep.For(ctx, pollInterval) == nil {
		// The heir is asked what the next run will ask. Only its own word counts, since a peer of an earlier release copies and cannot inherit.
		var reply *core.Reply
		reply, err = s.insist(ctx, heir, core.Request{Step: core.Hello, Generation: s.cfg.Generation})
		if err == nil && reply.Handover {
			s.env.Log.Info("handed over to the only peer that votes", "peer", name)
			return
		}
	}
	s.env.Log.Warn("could not hand over; the next start needs both peers", "peer", name, "error", err)
}

// soundPeers asks both peers for a copy of nothing, in the name of no run. It waits for one with a slow disk only if there is no other.
func (s *server) soundPeers(ctx context.Context) (sound []int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	enough := time.Now().Add(silentTime)
	for _, peer := range s.peers() {
		wg.Go(func() {
			reply, err := s.insist(ctx, peer, core.Request{Step: core.Copy, Generation: s.cfg.Generation})
			if err == nil && reply.Health == core.Sound {
				mu.Lock()
				defer mu.Unlock()
				sound = append(sound, peer)
				time.AfterFunc(time.Until(enough), cancel)
			}
		})
	}
	wg.Wait()
	return sound
}

// insist repeats a call, on a connection of its own, until the peer answers, nothing listens at its address, or ctx ends.
func (s *server) insist(ctx context.Context, peer int, req core.Request) (*core.Reply, error) {
	client := replicaClient(s.id, s.cfg.Shard.Replicas[peer])
	defer client.CloseIdleConnections()
	for {
		reply, err := s.call(ctx, client, peer, req)
		if err == nil || errors.Is(err, syscall.ECONNREFUSED) || sleep.For(ctx, pollInterval) != nil {
			return reply, err
		}
	}
}
