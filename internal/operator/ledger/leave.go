package ledger

import (
	"context"
	"errors"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

const (
	// handoverField is "1" in the header of a reply whose Handover is set.
	handoverField = "Blindlot-Handover"
	// handoverLimit bounds a handover. An heir that keeps up needs two polls, and one of an earlier release core.Lag more.
	handoverLimit = 10 * time.Second
)

// ErrAbrupt stops a replica with no handover, if it is the cause of its context's end.
var ErrAbrupt = errors.New("stopped abruptly")

// awaitStop returns when the replica should stop: once ctx ends, or once wanted has ended and the replica has handed over.
func (s *server) awaitStop(ctx, wanted context.Context) {
	select {
	case <-ctx.Done():
	case <-wanted.Done():
		if !errors.Is(context.Cause(wanted), ErrAbrupt) {
			s.handOver(ctx)
		}
	}
}

// handOver gives all that the replica holds to the only peer that votes, so that its next run needs no other.
func (s *server) handOver(ctx context.Context) {
	if !s.status().Voting {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, handoverLimit)
	defer cancel()
	heir, other := (s.index+1)%core.Replicas, (s.index+2)%core.Replicas
	var sound [core.Replicas]bool
	var wg sync.WaitGroup
	for _, peer := range []int{heir, other} {
		wg.Go(func() { sound[peer] = s.isSound(ctx, peer) })
	}
	wg.Wait()
	if sound[heir] == sound[other] {
		return
	}
	if sound[other] {
		heir = other
	}
	s.store.with(func(r *core.Replica) { r.Leave(heir) })
	name := s.cfg.Shard.Replicas[heir].Name
	for waiting := true; waiting; {
		select {
		case <-s.handedOver:
			s.env.Log.Info("handed over to the only peer that votes", "peer", name)
			return
		case <-time.After(pollInterval):
			waiting = ctx.Err() == nil && !s.isGone(ctx, heir)
		}
	}
	s.env.Log.Warn("could not hand over; the next start needs both peers", "peer", name)
}

// probe asks a peer for a copy of nothing, in the name of no run.
func (s *server) probe(ctx context.Context, peer int) (*core.Reply, error) {
	client := replicaClient(s.id, s.cfg.Shard.Replicas[peer])
	defer client.CloseIdleConnections()
	req := core.Request{Step: core.Copy, Generation: s.cfg.Generation}
	return s.call(ctx, client, peer, req)
}

func (s *server) isSound(ctx context.Context, peer int) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*voteTimeout)
	defer cancel()
	reply, err := s.probe(ctx, peer)
	return err == nil && reply.Health == core.Sound
}

func (s *server) isGone(ctx context.Context, peer int) bool {
	_, err := s.probe(ctx, peer)
	return err != nil
}

// noteHandover follows the replies to the heir, and so sees the one that completes its copy.
func (s *server) noteHandover(req core.Request, reply *core.Reply) {
	if req.Step != core.Copy || s.lastHead.CompareAndSwap(nil, &reply.Head) {
		return
	}
	if reply.Done && !req.Until.Before(*s.lastHead.Load()) {
		offer(s.handedOver, struct{}{})
	}
}
