package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"strconv"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// pollInterval paces a voting replica's copying.
	pollInterval = 250 * time.Millisecond
	// copyLag polls outlast the slowest spend, which waits for two replicas in turn.
	copyLag = int((2*time.Duration(slowTicks)*watchInterval + voteTimeout) / pollInterval)
	// copyPause leaves the CPU to votes when a voting replica has much to copy.
	copyPause = 20 * time.Millisecond
	// retryInterval paces a starting replica whose peer is not there yet.
	retryInterval = 25 * time.Millisecond
	// peerTimeout is for a request that may wait for the peer's disk. Any other gets greetTimeout, so that a cut connection holds up no start for long.
	peerTimeout, greetTimeout = 10 * time.Second, 2 * time.Second
)

// These are in a request's query. A peer of release 3c689641 sends no life, and an earlier one none of them.
const replacementKey, numberKey, lifeKey = "replacement", "number", "life"

func (s *server) servePeer(call *http.Request, body []byte, header http.Header) ([]byte, error) {
	caller, query := mtls.Caller(call), call.URL.Query()
	from, err := s.placeOf(caller)
	if err != nil {
		return nil, err
	}
	var req core.Request
	if err := req.Parse(body); err != nil {
		return nil, err
	}
	if err := s.checkShape(req.Shape); err != nil {
		return nil, err
	}
	if !query.Has(replacementKey) {
		return nil, problem.New(problem.Forbidden, "%s is too old for %s: upgrade it to v0.6 first", caller.Name, s.cfg.Name)
	}
	for key, field := range map[string]*uint32{replacementKey: &req.Machine.Replacement, numberKey: &req.Number, lifeKey: &req.Life} {
		n, err := strconv.ParseUint(cmp.Or(query.Get(key), "0"), 10, 32)
		if err != nil {
			return nil, problem.New(problem.Malformed, "the query's %q is not a number", key)
		}
		*field = uint32(n)
	}
	var reply *core.Reply
	var ticket core.Ticket
	s.store.with(func(r *core.Replica) { reply, ticket = r.Serve(from, req) })
	if err := s.store.await(call.Context(), ticket); err != nil {
		return nil, err
	}
	if req.Step == core.Copy && reply.Granted {
		s.store.complete(from, req, reply)
	}
	header.Set(keysField, s.store.pins().String())
	body = reply.Append(nil)
	s.noteCopy(len(body))
	return body, nil
}

// placeOf refuses a caller that is no other replica of this shard.
func (s *server) placeOf(caller mtls.Peer) (int, error) {
	place := s.cfg.Shard.index(caller.Name)
	if place < 0 || place == s.index {
		return 0, problem.New(problem.Forbidden, "%s is not a peer of %s", caller.Name, s.cfg.Name)
	}
	return place, nil
}

// checkShape refuses a caller whose config lists another number of replicas.
func (s *server) checkShape(shape core.Shape) error {
	if shape != s.cfg.Shard.shape() {
		return problem.New(problem.Forbidden, "shard %d has %d replicas, and the caller's config lists %d", s.cfg.Shard.ID, len(s.cfg.Shard.Replicas), shape.Replicas())
	}
	return nil
}

// copyFrom takes the replica through its start with one peer, and then keeps it
// close behind that peer.
func (s *server) copyFrom(ctx context.Context, peer int) error {
	endpoint := s.cfg.Shard.Replicas[peer]
	client := replicaClient(s.id, endpoint)
	defer client.CloseIdleConnections()
	for pause, reachable := time.Duration(0), true; sleep.For(ctx, pause) == nil; {
		progress, err := s.step(ctx, client, peer)
		s.otherKey[peer].Store(errors.Is(err, errOtherKey))
		if err == nil || mtls.Disowned(err) {
			s.disowned[peer].Store(err != nil)
		}
		if reachable != (err == nil) && ctx.Err() == nil {
			reachable = err == nil
			s.env.Log.Info("peer changed", "peer", endpoint.Name, "reachable", reachable, "error", err)
		}
		var voting bool
		var displaced error
		s.store.with(func(r *core.Replica) { voting, displaced = r.Voting(), s.displaced(r) })
		switch {
		case displaced != nil:
			return displaced
		case s.isDisowned():
			return fmt.Errorf("%s has been replaced or removed: its peers refuse its certificate", s.cfg.Name)
		case progress == core.Rest && voting:
			pause = pollInterval
		case progress == core.Rest:
			pause = retryInterval
		case voting:
			pause = copyPause
		default:
			pause = 0
		}
	}
	return nil
}

func (s *server) displaced(r *core.Replica) error {
	if !r.Displaced() {
		return nil
	} else if !r.Superseded() {
		return fmt.Errorf("a later process has joined the shard as %s: run each replica on one machine only", s.cfg.Name)
	}
	return fmt.Errorf(`%s has been replaced: its shard knows another machine of generation %d or higher. If this one is to take over, run "topology replace" again, and provision`,
		s.cfg.Name, s.cfg.Generation)
}

// isDisowned reports whether a quorum of peers refuses this machine's certificate.
func (s *server) isDisowned() bool {
	n := 0
	for i := range s.disowned {
		if s.disowned[i].Load() {
			n++
		}
	}
	return n >= s.cfg.Shard.shape().Quorum()
}

// step makes one request of a peer.
func (s *server) step(ctx context.Context, client *http.Client, peer int) (core.Progress, error) {
	var req core.Request
	s.store.with(func(r *core.Replica) { req = r.Ask(peer) })
	timeout := peerTimeout
	if req.Life > 0 && req.Step != core.Copy {
		timeout = greetTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := s.call(ctx, client, peer, req)
	if err != nil {
		return core.Rest, err
	}
	for {
		var progress core.Progress
		s.act(func(r *core.Replica) { progress = r.Receive(peer, reply) })
		switch progress {
		case core.ReceiveAgain:
			runtime.Gosched() // lets waiting votes have the lock
		case core.ReceiveLater:
			if sleep.For(ctx, time.Millisecond) != nil {
				return core.Rest, ctx.Err()
			}
		default:
			return progress, nil
		}
	}
}

// call sends a peer a request, and returns its reply unless it has other digest keys.
func (s *server) call(ctx context.Context, client *http.Client, peer int, req core.Request) (*core.Reply, error) {
	url := fmt.Sprintf("%s?%s=%d&%s=%d&%s=%d", s.cfg.Shard.Replicas[peer].URL(peerPath),
		replacementKey, req.Machine.Replacement, numberKey, req.Number, lifeKey, req.Life)
	header, body, err := post(ctx, client, url, req.Append(nil), core.MaxReplySize)
	if err != nil {
		return nil, err
	}
	if err := s.store.pins().agree(header.Get(keysField)); err != nil {
		return nil, err
	}
	s.noteCopy(len(body))
	reply := new(core.Reply)
	return reply, reply.Parse(body)
}
