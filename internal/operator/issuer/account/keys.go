package account

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/dial"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	defaultRefresh = 5 * time.Minute
	// minRefreshGap keeps tokens with made-up key IDs from flooding the provider.
	minRefreshGap = 5 * time.Second
	fetchTimeout  = 3 * time.Second
	maxJWKSSize   = 1 << 20
	// keylessFor is how long a provider must list no usable key before that withdraws its last ones. One bad reply does not.
	keylessFor = 10 * time.Minute
	// maxMet bounds the key IDs and tokens that are remembered.
	maxMet = 4096
)

// A Verifier checks JWTs. While the provider cannot be reached, it keeps the keys
// that it last read.
type Verifier struct {
	config Config
	client *http.Client
	log    *slog.Logger
	keys   atomic.Pointer[[]jose.JSONWebKey]
	// loaded is when the keys were last read, or else when the Verifier was made.
	loaded atomic.Pointer[time.Time]
	// wanted has Run read the keys as soon as it may.
	wanted chan struct{}

	mu      sync.Mutex
	started time.Time // of the last refresh
	last    *reading
	reads   uint64 // that have begun
	// keyless is when the provider began to list no usable key, or zero.
	keyless time.Time
	// met holds, by the hash of a key ID or of a whole token, what reads was when that was first met.
	met map[[32]byte]uint64

	// set is the one that keys came from, and recalled says that the provider has given this run none.
	set      storedSet
	recalled bool

	dir     string // for the last set, or empty
	storing sync.Mutex
	// disk yields the last run's set once, after askDisk.
	disk    chan storedSet
	askDisk sync.Once
	// peers returns the other issuers, which peerClient calls. It may be nil.
	peers      func() []serve.Endpoint
	peerClient *http.Client
}

// A reading is one try at the provider's keys. err is set before done is closed.
type reading struct {
	done chan struct{}
	err  error
}

// NewVerifier returns a Verifier. A key file must be readable at once, whereas a URL
// may come up later.
func NewVerifier(c Config, log *slog.Logger) (*Verifier, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	if len(c.Algorithms) == 0 {
		c.Algorithms = asymmetric
	}
	c.Algorithms = withSynonyms(c.Algorithms)
	v := &Verifier{config: c, log: log, wanted: make(chan struct{}, 1), met: map[[32]byte]uint64{}, recalled: true, disk: make(chan storedSet, 1), client: &http.Client{
		Timeout: fetchTimeout,
		// Reads are rare, and a connection that has gone silent would fail them all.
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, DialContext: dialProvider},
		CheckRedirect: func(r *http.Request, via []*http.Request) error {
			if r.URL.Scheme != "https" || len(via) > 5 {
				return errors.New("redirected too often, or away from https")
			}
			return nil
		},
	}}
	v.loaded.Store(new(time.Now()))
	if c.JWKSFile != "" {
		if _, err := v.load(); err != nil {
			return nil, err
		}
	}
	return v, nil
}

// dialProvider lets a slow lookup outlive its read, and serve the next.
func dialProvider(ctx context.Context, _, addr string) (net.Conn, error) {
	return dial.TCP(ctx, net.Dialer{Timeout: fetchTimeout}, addr)
}

// Run refreshes the keys until ctx ends.
func (v *Verifier) Run(ctx context.Context) {
	for ctx.Err() == nil {
		wait := v.config.Refresh.Or(defaultRefresh)
		if v.refresh(ctx, min(wait, minRefreshGap)) != nil {
			wait = min(wait, minRefreshGap)
		}
		select {
		case <-v.wanted:
			_ = sleep.For(ctx, min(wait, v.untilNextRead()))
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

// untilNextRead returns how long it is until a JWT may cause another read.
func (v *Verifier) untilNextRead() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	return time.Until(v.started.Add(minRefreshGap))
}

// Ready fails until the keys have been read once, from the provider or from what it last gave an issuer.
func (v *Verifier) Ready() error {
	switch keys := v.keys.Load(); {
	case keys == nil:
		return problem.New(problem.Unavailable, "the identity provider's keys have not been read yet")
	case len(*keys) == 0:
		return problem.New(problem.Unavailable, "the identity provider lists no usable key")
	}
	return nil
}

// KeysAge returns how long it is since the provider's keys were last read.
func (v *Verifier) KeysAge() time.Duration { return time.Since(*v.loaded.Load()) }

// refresh reads the keys, or waits for a read that began less than gap ago, and returns how that went.
func (v *Verifier) refresh(ctx context.Context, gap time.Duration) error {
	v.mu.Lock()
	if v.last == nil || time.Since(v.started) >= gap {
		r := &reading{done: make(chan struct{})}
		v.started, v.last = time.Now(), r
		v.reads++
		go v.perform(r)
	}
	last := v.last
	v.mu.Unlock()
	select {
	case <-last.done:
		return last.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (v *Verifier) perform(r *reading) {
	var set storedSet
	if set, r.err = v.load(); r.err != nil {
		v.log.Warn("cannot read the identity provider's keys", "error", r.err)
	}
	withdrawn := v.withdrawsAll(r.err)
	if withdrawn {
		set = storedSet{URL: v.config.JWKSURL, Read: time.Now()}
		v.take(set, nil)
	}
	switch {
	case r.err == nil || withdrawn:
		close(r.done)
		v.store(set)
	case v.keys.Load() == nil:
		v.recall()
		close(r.done)
	default: // JWTs do not wait for the peers.
		close(r.done)
		v.recall()
	}
}

// take puts a set that the provider has just given in use.
func (v *Verifier) take(set storedSet, keys []jose.JSONWebKey) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.set, v.recalled = set, false
	v.keys.Store(&keys)
	for _, k := range keys {
		v.meet(k.KeyID) // so that a token waits for nothing once its key is withdrawn
	}
}

// withdrawsAll takes the outcome of a read, and reports whether the provider has now listed no usable key for long enough.
func (v *Verifier) withdrawsAll(err error) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	keyless := errors.Is(err, errNoKey)
	if err == nil {
		v.keyless = time.Time{}
	} else if keyless && v.keyless.IsZero() {
		v.keyless = time.Now()
	}
	return keyless && time.Since(v.keyless) >= keylessFor
}

// authenticate returns nil if one of the provider's keys passes the test. If none of those at hand does, the provider
// may have a new one, so the token counts as forged only if the latest try at its keys succeeded. That try must also have
// begun after the token's key can first have been met.
func (v *Verifier) authenticate(ctx context.Context, raw string, header jose.Header, signed func(jose.JSONWebKey) bool) error {
	if slices.ContainsFunc(v.matching(header), signed) {
		return nil
	}
	unread := v.mayBeNew(raw, header.KeyID)
	if wait := v.untilNextRead(); wait > 0 {
		select {
		case v.wanted <- struct{}{}:
		default:
		}
		if unread {
			_ = sleep.For(ctx, wait)
		}
	}
	err := v.refresh(ctx, minRefreshGap)
	switch {
	case ctx.Err() == nil && slices.ContainsFunc(v.matching(header), signed):
		return nil
	case err != nil || ctx.Err() != nil:
		return problem.New(problem.Unavailable, "the identity provider's keys cannot be read")
	}
	return unauthorized("bad-signature")
}

// mayBeNew reports whether no read has begun since a token's key was first met. A key ID tells keys apart unless
// the set has it, since a provider may give a new key the old one's ID. Then only the token itself can.
func (v *Verifier) mayBeNew(raw, keyID string) bool {
	name := keyID
	if keys := v.keys.Load(); keyID == "" || keys != nil && slices.ContainsFunc(*keys, hasID(keyID)) {
		name = raw
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.meet(name) == v.reads
}

// meet returns how many reads had begun when a key ID or a token was first met. The caller holds v.mu.
func (v *Verifier) meet(name string) (reads uint64) {
	id := sha256.Sum256([]byte(name))
	reads, known := v.met[id]
	if known {
		return reads
	}
	if len(v.met) >= maxMet {
		clear(v.met)
	}
	v.met[id] = v.reads
	return v.reads
}

func hasID(keyID string) func(jose.JSONWebKey) bool {
	return func(k jose.JSONWebKey) bool { return k.KeyID == keyID }
}

// matching returns the keys that may have signed a token. If none has its key ID they all may, since some providers
// name one key differently in the token and in the set.
func (v *Verifier) matching(header jose.Header) (found []jose.JSONWebKey) {
	keys := v.keys.Load()
	if keys == nil {
		return nil
	}
	named := header.KeyID != "" && slices.ContainsFunc(*keys, hasID(header.KeyID))
	for _, k := range *keys {
		if (!named || k.KeyID == header.KeyID) && (k.Algorithm == "" || sameAlgorithm(k.Algorithm, header.Algorithm)) {
			found = append(found, k)
		}
	}
	return found
}

// load reads the keys, and returns the set that holds them.
func (v *Verifier) load() (storedSet, error) {
	data, err := v.read()
	if err != nil {
		return storedSet{}, err
	}
	keys, err := parseJWKS(data)
	if err != nil {
		return storedSet{}, fmt.Errorf("%s%s: %w", v.config.JWKSFile, v.config.JWKSURL, err)
	}
	set := storedSet{v.config.JWKSURL, time.Now(), data}
	v.take(set, keys)
	v.loaded.Store(&set.Read)
	return set, nil
}

func (v *Verifier) read() ([]byte, error) {
	if v.config.JWKSFile != "" {
		return os.ReadFile(string(v.config.JWKSFile))
	}
	resp, err := v.client.Get(v.config.JWKSURL)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: HTTP status %d", v.config.JWKSURL, resp.StatusCode)
	}
	data, err := io.ReadAll(io.LimitReader(resp.Body, maxJWKSSize+1))
	if len(data) > maxJWKSSize {
		return nil, fmt.Errorf("%s: the key set is over %d MiB", v.config.JWKSURL, maxJWKSSize>>20)
	}
	return data, err
}
