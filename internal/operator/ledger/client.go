package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/operator/ledger/spendable"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// voteTimeout is how long a replica may take before it counts as down.
	voteTimeout = time.Second
	// quorumGrace is how long spends wait for a shard that has just lost its
	// quorum. After that they fail at once.
	quorumGrace = 250 * time.Millisecond
	// watchInterval is how often a link to a replica is looked at, or dialled if there is none.
	watchInterval = 100 * time.Millisecond
)

// ErrNotTried is in the error of a spend that was sent to no replica, and has
// left its token unspent. Its code is problem.LedgerUnavailable, or problem.Overloaded
// if the shard is only behind.
var ErrNotTried error = problem.New(problem.LedgerUnavailable, "the ledger cannot be reached")

// ErrSplit refuses a claim that may have won some votes, so that perhaps nobody can win a quorum. Its code is problem.TokenSpent.
var ErrSplit = fmt.Errorf("the votes are split: %w", errSpent)

// An Owner is a random number under which an issuer claims quota.
type Owner = core.Owner

// MaxOwners is the most owners that one claim may name.
const MaxOwners = core.MaxOwners

var errFull = fmt.Errorf("%w (%w)", problem.New(problem.Overloaded, "the ledger is behind with its spends"), ErrNotTried)

// A Client spends tokens or quota. It is safe for concurrent use.
type Client struct {
	id   *mtls.Identity
	log  *slog.Logger
	keys *keyring
	home pool.Tag
	// life ends with Close.
	life context.Context
	end  context.CancelFunc
	// These are replaced, never changed.
	known    atomic.Pointer[knowledge]
	narrowed atomic.Pointer[narrowed]
	lives    atomic.Pointer[loggedLives]
	// manifests is nil until FollowLog.
	manifests atomic.Pointer[Manifests]

	// mu is held while known is replaced, and guards closed.
	mu     sync.Mutex
	closed bool
	wg     sync.WaitGroup
}

// A knowledge is what one version of the config says.
type knowledge struct {
	shards map[uint16]*shard
}

// NewClient returns a client, which keeps in touch with every replica until Close. It stores nothing.
func NewClient(cfg ClientConfig, id *mtls.Identity, env serve.Env) (*Client, error) {
	keys, err := openKeyring(cfg.DigestKeys)
	if err != nil {
		return nil, err
	}
	c := &Client{id: id, log: env.Log, keys: keys, home: pool.Tag(cfg.Home)}
	c.life, c.end = context.WithCancel(env.Background())
	c.known.Store(new(knowledge))
	if err := c.apply(cfg); err != nil {
		return nil, err
	}
	return c, nil
}

// FollowLog has the client read its digest keys again as their files change, and refuse the ballots of a life 0 that the log has ended, until Close.
// The server is not ready while it lacks the key or a shard of an open epoch.
func (c *Client) FollowLog(manifests Manifests, env serve.Env) {
	c.manifests.Store(new(manifests))
	manifests = localManifests{manifests, c.Local}
	c.wg.Go(func() { c.keys.follow(c.life, manifests, c.log, func(keyChecks) error { return nil }) })
	env.Needs("ledger epochs", func() error {
		open, known := openEpochs(manifests), c.known.Load()
		for _, e := range open {
			for _, id := range e.Shards {
				if _, err := known.shardOf(e, id); err != nil {
					return err
				}
			}
		}
		return c.keys.covers(open)
	})
}

// loggedLives is the record of lives in one manifest, and what it means for the client's region.
type loggedLives struct {
	of *manifest.Manifest
	lives.Record
	inUse spendable.Shards
}

// logged reads the server's newest manifest, and returns nil if there is none.
func (c *Client) logged() *loggedLives {
	manifests := c.manifests.Load()
	if manifests == nil {
		return nil
	}
	m, _ := (*manifests).Latest()
	if m == nil {
		return nil
	}
	last := c.lives.Load()
	if last == nil || last.of != m {
		last = &loggedLives{m, lives.In(m), spendable.In(m, c.home)}
		c.lives.Store(last)
	}
	return last
}

// lifeZeroOver goes by the server's newest manifest, which is as new as the one behind any spend under way.
func (c *Client) lifeZeroOver(shard uint16) bool {
	last := c.logged()
	return last != nil && !last.Of(last.of, shard).TrustsDisks()
}

// Follow takes in a changed config: shards and digest keys that were added or removed.
// After a bad one the client carries on as it was.
func (c *Client) Follow(cfg ClientConfig) {
	if err := c.apply(cfg); err != nil {
		c.log.Error("the ledger's section of the changed config cannot be used", "error", err)
	}
}

func (c *Client) apply(cfg ClientConfig) error {
	if err := cfg.Validate(); err != nil {
		return err
	}
	if pool.Tag(cfg.Home) != c.home {
		return errors.New(`key "home" changes only with a restart`)
	}
	c.keys.files.Store(&cfg.DigestKeys)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil
	}
	old, next := c.known.Load(), &knowledge{shards: map[uint16]*shard{}}
	for _, listed := range cfg.Shards {
		next.shards[listed.ID] = old.shards[listed.ID]
		if had := old.shards[listed.ID]; had == nil || !amend.SameMembers(had.members, listed.Members()) {
			s, err := c.connect(listed)
			if err != nil {
				next.stopAllBut(old)
				return err
			}
			next.shards[listed.ID] = s
		}
	}
	c.known.Store(next)
	old.stopAllBut(next)
	return nil
}

func (k *knowledge) stopAllBut(kept *knowledge) {
	for id, s := range k.shards {
		if s != kept.shards[id] {
			s.stop()
		}
	}
}

func (c *Client) connect(listed Shard) (*shard, error) {
	ctx, stop := context.WithCancel(c.life)
	h, err := newHedge(ctx)
	if err != nil {
		stop()
		return nil, err
	}
	s := &shard{
		members: listed.Members(), shape: listed.shape(), remotes: make([]*remote, len(listed.Replicas)), hedge: h, stop: stop,
		regained: make(chan struct{}), lostAt: time.Now().Add(voteTimeout - quorumGrace),
	}
	for i, endpoint := range listed.Replicas {
		s.remotes[i] = &remote{
			shard: listed.ID, shape: listed.shape(), index: i, endpoint: endpoint, log: c.log, changed: s.recount, quorum: &s.quorum,
			lifeZeroOver: c.lifeZeroOver, tls: c.id.ClientConfig(mtls.Peer{Role: mtls.Ledger, Name: endpoint.Name}),
		}
		s.remotes[i].tls.NextProtos = []string{linkName}
	}
	for _, r := range s.remotes {
		c.wg.Go(func() { r.run(ctx) })
	}
	return s, nil
}

// Close ends the client's connections.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.end()
	c.wg.Wait()
}

// Spendable returns nil if some token of the key in use can be spent in the client's region now. One shard's outage
// is the same for every gateway, and no reason to avoid this one. A new region must be ready before a key is
// mapped to it, so until then any shard of the config will do.
func (c *Client) Spendable() error {
	known := c.known.Load().shards
	votes := func(id uint16) bool { return known[id] != nil && known[id].quorum.Load() }
	if last := c.logged(); last != nil && len(last.inUse.Mapped) > 0 {
		return last.inUse.Check(votes)
	}
	for id := range known {
		if votes(id) {
			return nil
		}
	}
	return spendable.ErrStopped
}

// Covers reports whether any token of m's open epochs could be spent now: the client has their keys, and each of their shards has a quorum that votes.
func (c *Client) Covers(m *manifest.Manifest) bool {
	known, keys := c.known.Load(), c.keys.keys()
	for _, e := range c.Local(m).Ledger {
		if e.Kind != manifest.Tokens {
			continue
		}
		if _, err := keys.of(e); err != nil {
			return false
		}
		for _, id := range e.Shards {
			if s, err := known.shardOf(e, id); err != nil || !s.quorum.Load() {
				return false
			}
		}
	}
	return true
}

// Shards returns those of the client's config of which it reaches a voting quorum, and the others.
func (c *Client) Shards() (voting, stopped []uint16) {
	for id, s := range c.known.Load().shards {
		if s.quorum.Load() {
			voting = append(voting, id)
		} else {
			stopped = append(stopped, id)
		}
	}
	return voting, stopped
}

// ShardVotes reports whether the shard on which a value lies in an epoch has a quorum that votes.
func (c *Client) ShardVotes(epoch manifest.LedgerEpoch, value [32]byte) bool {
	key, err := c.keys.keys().of(epoch)
	if err != nil || len(epoch.Shards) == 0 {
		return false
	}
	id, _ := key.spend(epoch, value)
	s, err := c.known.Load().shardOf(epoch, id)
	return err == nil && s.quorum.Load()
}

// Spend spends the token whose signed content has the given hash. It returns nil
// at most once for a hash in an epoch, across all clients. Otherwise the error is
// problem.TokenSpent, problem.TokenExpired for an epoch that is closed, also by a break of its shard,
// problem.LedgerUnavailable, or that of ctx. The token may then be lost, unless
// the error is ErrNotTried.
//
// Spend does not wait for a replica that is dead or paused if the other two agree.
func (c *Client) Spend(ctx context.Context, epoch manifest.LedgerEpoch, signed [32]byte) error {
	return c.Claim(ctx, epoch, signed, nil)
}

// Claim is Spend for quota that its owner may ask for again, as it does after a lost reply. If Claim returns nil, then no
// spend of that value, and no claim that names none of these owners, has succeeded or will. Tokens have no owners.
func (c *Client) Claim(ctx context.Context, epoch manifest.LedgerEpoch, value [32]byte, owners []Owner) error {
	result := make(chan error, 1)
	c.start(nil, epoch, value, owners, func(_ *link.Batch, err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Start is Spend for callers that cannot block. Its messages leave with b, or at
// once if b is nil. done is called once, within a few seconds, perhaps before
// Start returns. It must not block, and gets its goroutine's batch or nil.
func (c *Client) Start(b *link.Batch, epoch manifest.LedgerEpoch, signed [32]byte, done func(*link.Batch, error)) Pending {
	return c.start(b, epoch, signed, nil, done)
}

func (c *Client) start(b *link.Batch, epoch manifest.LedgerEpoch, signed [32]byte, owners []Owner, done func(*link.Batch, error)) Pending {
	key, err := c.keys.keys().of(epoch)
	if err != nil {
		done(b, fmt.Errorf("%w: %w", err, ErrNotTried))
		return Pending{}
	}
	if len(epoch.Shards) == 0 {
		done(b, ErrNotTried)
		return Pending{}
	}
	id, spend := key.spend(epoch, signed)
	s, err := c.known.Load().shardOf(epoch, id)
	a := &attempt{spend: spend, owners: owners, done: done}
	switch {
	case err != nil:
		done(b, fmt.Errorf("%w: %w", err, ErrNotTried))
	case s.quorum.Load():
		s.ask(b, a)
	default:
		go func() {
			if s.awaitQuorum() {
				s.ask(nil, a)
			} else {
				done(nil, ErrNotTried)
			}
		}()
	}
	return Pending{a}
}
