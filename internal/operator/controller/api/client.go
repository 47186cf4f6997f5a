package api

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A Client calls the controller. It carries out an order once, however many copies arrive, so a call tries
// the log's replicas in turn until the leader answers or its context ends.
type Client struct {
	// Zone is the one that a gateway says it stands in. Set it before the first call.
	Zone string

	logs     []serve.Endpoint
	http     *http.Client
	sessions *session.Transport // under http, in a platform's, a gateway's or a ledger replica's client
	// Only a platform's client has these. They fetch releases from other platforms, and from the replicas.
	platforms, binaries *http.Client
	known               replicas     // logs, and any that they have referred to
	leader              atomic.Int64 // index in known of the replica to try first

	toldDirectory atomic.Pointer[toldVersion]
	heldDirectory uint64 // the version that DirectoryChanges has reached
}

// NewClient returns a client for the log's replicas.
func NewClient(logs []serve.Endpoint, id *mtls.Identity) *Client {
	return &Client{logs: logs, known: replicas{list: slices.Clone(logs)}, http: id.HTTPClient(mtls.Log)}
}

// newServerClient returns a client that calls over sessions, and follows its server's list of the log's replicas.
func newServerClient(logs []serve.Endpoint, id *mtls.Identity, env serve.Env, sessions *session.Transport) *Client {
	c := NewClient(logs, id)
	c.sessions, c.http.Transport = sessions, sessions
	serve.FollowLogServers(env, func(next serve.LogServers) { c.AddLogs(next.Replicas) })
	return c
}

// Close drops sessions and idle connections.
func (c *Client) Close() {
	if c.http.CloseIdleConnections(); c.sessions != nil {
		c.sessions.Close()
	}
}

// How long one replica may take. An order waits for the witnesses.
const (
	readPatience  = 2 * time.Second
	orderPatience = 10 * time.Second
	maxReply      = 16 << 20

	nextReplicaAfter = 500 * time.Millisecond
)

// tellAll tells every replica, and returns the leader's reply if that comes within wait.
func tellAll[Reply any](c *Client, wait time.Duration, tell func(serve.Endpoint) (Reply, error)) (none Reply, _ error) {
	replicas, replies := c.known.all(), make(chan *Reply)
	gone := make(chan struct{})
	defer close(gone)
	for i, at := range replicas {
		go func() {
			var reply *Reply
			said, err := tell(at)
			if err == nil {
				c.leader.Store(int64(i))
				reply = &said
			}
			select {
			case replies <- reply:
			case <-gone:
			}
		}()
	}
	late := time.After(wait)
	for range replicas {
		select {
		case reply := <-replies:
			if reply != nil {
				return *reply, nil
			}
		case <-late:
			return none, problem.Unavailable
		}
	}
	return none, problem.NotLeader
}

// Status returns the leader's picture of the fleet.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, "status", struct{}{}, readPatience)
}

// Confirmed is Status from a leader that has just shown that it still leads, for callers that act on it.
// It waits for the witnesses, as an order does.
func (c *Client) Confirmed(ctx context.Context) (Status, error) {
	if _, err := c.SetSeats(ctx, SeatOrder{Action: In, Guard: Guard{Preview: true}}); err != nil {
		return Status{}, err
	}
	return c.Status(ctx)
}

// Await calls look with the status until it says that it has seen enough, also of a confirmed one.
func (c *Client) Await(ctx context.Context, look func(Status) (enough bool)) error {
	for confirming := false; ; {
		read := c.Status
		if confirming {
			read = c.Confirmed
		}
		status, err := read(ctx)
		if err != nil {
			return err
		}
		enough := look(status)
		if enough && confirming {
			return nil
		}
		if confirming = enough; !enough && sleep.For(ctx, 250*time.Millisecond) != nil {
			return ctx.Err()
		}
	}
}

// Rollout starts a rollout, in place of any that is under way. Follow it with
// Status or AwaitRollout.
func (c *Client) Rollout(ctx context.Context, r Rollout) error {
	_, err := call[struct{}](ctx, c, "rollout", r, orderPatience)
	return err
}

// AwaitRollout calls show with the progress of an order's rollout until it ends. It fails if the
// rollout halts, or if another takes its place that has another target or excepts other seats.
func (c *Client) AwaitRollout(ctx context.Context, order Rollout, show func(Status)) (p Progress, err error) {
	replaced := false
	err = c.Await(ctx, func(s Status) bool {
		order.Pool, _ = PoolFor(order.Pool, order.Release, s.Approved()) // The controller took the order, so it has a pool.
		s = s.In(order.Pool)
		replaced = s.Rollout == nil || s.Rollout.Release != order.Release ||
			manifest.NewRoster(s.Rollout.Except...).Without(manifest.NewRoster(order.Except...)).Len() > 0
		if replaced {
			return true
		}
		p = *s.Rollout
		show(s)
		return p.Phase == Done || p.Phase == Halted || p.Cramped
	})
	switch {
	case err != nil:
		return p, err
	case replaced:
		return Progress{}, errors.New("another rollout took this one's place")
	case p.Phase == Halted:
		return p, fmt.Errorf("the rollout halted: %s", p.Reason)
	case p.Cramped:
		return p, fmt.Errorf(`the rollout cannot finish: %s. It goes on by itself after "blindlot seat in" or "seat add", or once the old release is revoked`, p.HeldBack)
	}
	return p, nil
}

// Revoke withdraws a release, and takes out at once every seat that runs it.
func (c *Client) Revoke(ctx context.Context, r Revocation) (Effect, error) {
	return call[Effect](ctx, c, "revoke", r, orderPatience)
}

// Name labels a logged release.
func (c *Client) Name(ctx context.Context, n Naming) error {
	_, err := call[struct{}](ctx, c, "name", n, orderPatience)
	return err
}

// SetSeats applies an order to seats.
func (c *Client) SetSeats(ctx context.Context, o SeatOrder) (Effect, error) {
	return call[Effect](ctx, c, "seats", o, orderPatience)
}

// PublishRoot logs a signed successor of the trust root, given as its log entry.
func (c *Client) PublishRoot(ctx context.Context, entry []byte) (Logged, error) {
	return call[Logged](ctx, c, "root", entry, orderPatience)
}

// Restate logs the present manifest again, from 1 to 255 times. That shows whether the log can
// still be written, and lets a drill age a phone's checkpoint.
func (c *Client) Restate(ctx context.Context, times uint8) error {
	_, err := call[struct{}](ctx, c, "restate", times, orderPatience)
	return err
}

// OrderHeader holds a random ID, which is the same in every copy of one call.
const OrderHeader = "Blindlot-Order"

type orderKey struct{}

// call asks the replicas in turn, until the leader answers or ctx ends. A replica that has not answered after
// nextReplicaAfter keeps its request, and the others are asked meanwhile.
func call[Reply any](ctx context.Context, c *Client, name string, request any, patience time.Duration) (none Reply, _ error) {
	if len(c.logs) == 0 {
		return none, errNoReplicas
	}
	type result struct {
		from  int
		reply Reply
		err   error
	}
	ctx, cancel := context.WithCancel(context.WithValue(ctx, orderKey{}, rand.Text()))
	defer cancel()
	results, open, last := make(chan result), map[int]bool{}, errors.New("none has answered")
	for i, tries := int(c.leader.Load()), 1; ; i, tries = (i+1)%len(c.known.all()), tries+1 {
		if at := c.known.all()[i]; !open[i] {
			open[i] = true
			go func() {
				reply, err := callAt[Reply](ctx, c, at, name, request, patience)
				select {
				case results <- result{i, reply, err}:
				case <-ctx.Done():
				}
			}()
		}
		select {
		case r := <-results:
			if Final(r.err) {
				c.leader.Store(int64(r.from))
				return r.reply, r.err
			}
			open[r.from] = false
			// Only the leader says unavailable, and its reason is worth more than what the others say.
			if errors.Is(r.err, problem.Unavailable) || !errors.Is(last, problem.Unavailable) {
				last = r.err
			}
		case <-time.After(nextReplicaAfter):
		case <-ctx.Done():
		}
		if tries%len(c.known.all()) == 0 && sleep.For(ctx, 100*time.Millisecond) != nil || ctx.Err() != nil {
			return none, fmt.Errorf("no log replica took the call (last: %w): %w", last, ctx.Err())
		}
	}
}

var errNoReplicas = problem.New(problem.Malformed, "the config names no log replica")

// callNext asks the replica that is thought to lead. If that fails, the next is thought to.
func callNext[Reply any](ctx context.Context, c *Client, name string, request any, patience time.Duration) (reply Reply, err error) {
	if len(c.logs) == 0 {
		return reply, errNoReplicas
	}
	first := c.leader.Load()
	reply, err = callAt[Reply](ctx, c, c.known.all()[first], name, request, patience)
	if !Final(err) && !errors.Is(ctx.Err(), context.Canceled) {
		c.leader.CompareAndSwap(first, (first+1)%int64(len(c.known.all())))
	}
	return reply, err
}

func callAt[Reply any](ctx context.Context, c *Client, at serve.Endpoint, name string, request any, patience time.Duration) (reply Reply, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, problem.New(problem.Malformed, "%v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = c.do(ctx, at, http.MethodPost, name, bytes.NewReader(body), func(r io.Reader) error {
		return json.NewDecoder(io.LimitReader(r, maxReply)).Decode(&reply)
	})
	return reply, err
}

// Final reports whether trying again, here or at another replica, is pointless.
func Final(err error) bool {
	_, refused := errors.AsType[*problem.Error](err)
	return err == nil || refused && !errors.Is(err, problem.NotLeader) && !errors.Is(err, problem.Unavailable)
}

func (c *Client) send(ctx context.Context, at serve.Endpoint, method, name string, body io.Reader) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, at.URL(Prefix+name), body)
	if err != nil {
		return nil, err
	}
	if id, ok := ctx.Value(orderKey{}).(string); ok {
		req.Header.Set(OrderHeader, id)
	}
	return c.http.Do(req)
}

func (c *Client) do(ctx context.Context, at serve.Endpoint, method, name string, body io.Reader, read func(io.Reader) error) error {
	resp, err := c.send(ctx, at, method, name, body)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		c.AddLogs(referred(resp.Header))
		return problem.Read(resp)
	}
	return read(resp.Body)
}
