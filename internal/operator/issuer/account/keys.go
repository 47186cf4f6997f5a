package account

import (
	"context"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	defaultRefresh = 5 * time.Minute
	// minRefreshGap keeps tokens with made-up key IDs from flooding the provider.
	minRefreshGap = 5 * time.Second
	fetchTimeout  = 3 * time.Second
	maxJWKSSize   = 1 << 20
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
	v := &Verifier{config: c, log: log, wanted: make(chan struct{}, 1), client: &http.Client{
		Timeout: fetchTimeout,
		// Reads are rare, and a connection that has gone silent would fail them all.
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true},
		CheckRedirect: func(r *http.Request, via []*http.Request) error {
			if r.URL.Scheme != "https" || len(via) > 5 {
				return errors.New("redirected too often, or away from https")
			}
			return nil
		},
	}}
	v.loaded.Store(new(time.Now()))
	if c.JWKSFile != "" {
		if err := v.load(); err != nil {
			return nil, err
		}
	}
	return v, nil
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

// Ready fails until the keys have been read once.
func (v *Verifier) Ready() error {
	if v.keys.Load() == nil {
		return problem.New(problem.Unavailable, "the identity provider's keys have not been read yet")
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
		go func() {
			defer close(r.done)
			if r.err = v.load(); r.err != nil {
				v.log.Warn("cannot read the identity provider's keys", "error", r.err)
			}
		}()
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

// authenticate returns nil if one of the provider's keys passes the test. If none of those at hand does, the provider
// may have a new one, so the token counts as forged only if the latest try at its keys succeeded. Unless the token names a key
// at hand, that try must also have begun after it came.
func (v *Verifier) authenticate(ctx context.Context, header jose.Header, signed func(jose.JSONWebKey) bool) error {
	if slices.ContainsFunc(v.matching(header), signed) {
		return nil
	}
	if wait := v.untilNextRead(); wait > 0 {
		select {
		case v.wanted <- struct{}{}:
		default:
		}
		if header.KeyID == "" || len(v.matching(header)) == 0 {
			_ = sleep.For(ctx, wait)
		}
	}
	err := v.refresh(ctx, minRefreshGap)
	switch {
	case err != nil || ctx.Err() != nil:
		return problem.New(problem.Unavailable, "the identity provider's keys cannot be read")
	case slices.ContainsFunc(v.matching(header), signed):
		return nil
	}
	return unauthorized("bad-signature")
}

func (v *Verifier) matching(header jose.Header) (found []jose.JSONWebKey) {
	if keys := v.keys.Load(); keys != nil {
		for _, k := range *keys {
			if (header.KeyID == "" || k.KeyID == header.KeyID) && (k.Algorithm == "" || k.Algorithm == header.Algorithm) {
				found = append(found, k)
			}
		}
	}
	return found
}

func (v *Verifier) load() error {
	data, err := v.read()
	if err != nil {
		return err
	}
	keys, err := parseJWKS(data)
	if err != nil {
		return fmt.Errorf("%s%s: %w", v.config.JWKSFile, v.config.JWKSURL, err)
	}
	v.keys.Store(&keys)
	v.loaded.Store(new(time.Now()))
	return nil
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
	return io.ReadAll(io.LimitReader(resp.Body, maxJWKSSize))
}

// parseJWKS returns a set's public signing keys. As RFC 7517 asks, it passes over
// keys that it does not understand.
func parseJWKS(data []byte) ([]jose.JSONWebKey, error) {
	data, err := config.Text(data)
	if err != nil {
		return nil, err
	}
	var set struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.Unmarshal(data, &set); err != nil {
		return nil, fmt.Errorf("not a JWKS: %w", err)
	}
	var keys []jose.JSONWebKey
	for _, raw := range set.Keys {
		var k jose.JSONWebKey
		if k.UnmarshalJSON(raw) == nil && k.IsPublic() && (k.Use == "" || k.Use == "sig") && mayVerify(raw) && !weak(k) {
			keys = append(keys, k)
		}
	}
	if len(keys) == 0 {
		return nil, errors.New("the JWKS has no public signing key; an RSA key needs 2048 bits")
	}
	return keys, nil
}

// mayVerify reads a key's "key_ops", which go-jose ignores.
func mayVerify(raw json.RawMessage) bool {
	var key struct {
		Operations []string `json:"key_ops"`
	}
	return json.Unmarshal(raw, &key) == nil && (key.Operations == nil || slices.Contains(key.Operations, "verify"))
}

// weak reports an RSA key that RFC 7518 forbids and go-jose would use.
func weak(k jose.JSONWebKey) bool {
	key, ok := k.Key.(*rsa.PublicKey)
	return ok && key.N.BitLen() < 2048
}
