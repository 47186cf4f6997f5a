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
	peerTimeout   = 10 * time.Second
)

// These have the asker's core.Machine.Replacement and core.RunNumber in a request's query. A peer of the last release neither sends nor reads any.
const replacementKey, numberKey = "replacement", "number"

func (s *server) servePeer(call *http.Request, body []byte, header http.Header) ([]byte, error) {
	caller, query := mtls.Caller(call), call.URL.Query()
	from := s.cfg.Shard.index(caller.Name)
	if from < 0 || from == s.index {
		return nil, problem.New(problem.Forbidden, "%s is not a peer of %s", caller.Name, s.cfg.Name)
	}
	var req core.Request
	if err := req.Parse(body); err != nil {
		return nil, err
	}
	if err := s.checkShape(req.Shape); err != nil {
		return nil, err
	}
	id, err := strconv.ParseUint(cmp.Or(query.Get(replacementKey), "0"), 10, 32)
	number, badNumber := strconv.ParseUint(cmp.Or(query.Get(numberKey), "0"), 10, 32)
	if err != nil || badNumber != nil {
		return nil, problem.New(problem.Malformed, "malformed ID of a replacement, or number of a run")
	}
	req.Machine.Replacement, req.Number = uint32(id), core.RunNumber(number)
	var reply *core.Reply
	var ticket core.Ticket
	s.store.with(func(r *core.Replica) { reply, ticket = r.Serve(from, req) })
	if err := s.store.await(call.Context(), ticket); err != nil {
		return nil, err
	}
	if err := s.store.journal.Complete(req, reply); err != nil {
		return nil, problem.New(problem.LedgerUnavailable, "%v", err)
	}
	if !query.Has(replacementKey) {
		reply.DropIDs()
	}
	header.Set(keysField, s.store.pins().String())
	body = reply.Append(nil)
	s.noteCopy(len(body))
	return body, nil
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
		var superseded error
		s.store.with(func(r *core.Replica) {
			voting, superseded = r.Voting(), s.superseded(r)
			if r.InDoubt() {
				s.wantManifest()
			}
		})
		switch {
		case superseded != nil:
			return superseded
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

func (s *server) superseded(r *core.Replica) error {
	if !r.Superseded() {
		return nil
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
	var ok bool
	if s.store.with(func(r *core.Replica) { req, ok = r.Ask(peer) }); !ok {
		return core.Rest, nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	reply, err := s.call(ctx, client, peer, req)
	if err != nil {
		return core.Rest, err
	}
	for {
		var progress core.Progress
		s.store.with(func(r *core.Replica) {
			was := r.Health()
			wasVoting := r.Voting()
			progress = r.Receive(peer, reply)
			if was != core.Damaged && r.Health() == core.Damaged {
				s.env.Log.Warn("the disk is older than a peer has seen it; catching up from the peers")
			}
			if !wasVoting && r.Voting() {
				s.env.Log.Info("caught up; voting")
			}
		})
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
	url := fmt.Sprintf("%s?%s=%d&%s=%d", s.cfg.Shard.Replicas[peer].URL(peerPath), replacementKey, req.Machine.Replacement, numberKey, req.Number)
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
