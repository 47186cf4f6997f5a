package platform

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/platform/sandbox"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A seat keeps one node running.
type seat struct {
	*Platform
	number attest.Seat
	config SeatConfig
	key    attest.RootSigner
	wake   chan struct{} // wanted or next changed
	// quoted is the view under the last quote.
	quoted atomic.Pointer[view.Snapshot]
	// quotedGPUs is the evidence whose digest that quote holds, if any.
	quotedGPUs atomic.Pointer[[]byte]

	// announced is the release that the seat is draining for. Only the goroutine that ranges over Orders uses it.
	announced *Image

	address launch.Address

	// leaving counts the nodes that have been told to stop and have not exited.
	leaving sync.WaitGroup

	// Only the seat's goroutine uses these. roomFreed is closed once no node but the seat's and the one on standby has a model server.
	standby   *standby
	roomFreed <-chan struct{}

	mu     sync.Mutex
	wanted *Image
	next   *Image // what it will soon want
	// former is the node that left the seat last, while it holds the questions with these handles.
	former  *node
	handles []byte
	status  api.SeatHealth
	pid     int
}

const (
	firstBackoff, longestBackoff = 100 * time.Millisecond, 10 * time.Second
	// stableAfter is how long a node must last for its exit to count as its first.
	stableAfter = 30 * time.Second
)

func (p *Platform) newSeat(cfg SeatConfig) (*seat, error) {
	seed, err := config.Secret(cfg.RootKey)
	if err != nil {
		return nil, err
	}
	s := &seat{Platform: p, number: cfg.Certificate.Seat, config: cfg, key: attest.NewRootSigner(seed), wake: make(chan struct{}, 1)}
	if s.key.Key() != cfg.Certificate.RootKey {
		return nil, fmt.Errorf("%s is not the key in the seat's certificate", cfg.RootKey)
	}
	s.status = api.SeatHealth{Seat: s.number, Addr: cmp.Or(cfg.Advertise, cfg.Listen)}
	free := make(chan struct{})
	close(free)
	s.roomFreed = free
	_, err = s.nodeTLS()
	return s, err
}

func (s *seat) nodeTLS() (mtls.Material, error) {
	return mtls.Files{Cert: s.config.Cert, Key: s.config.Key, Authorities: s.cfg.TLS.Authorities, Renewals: s.cfg.TLS.Renewals}.Read()
}

// want sets what the seat should run.
func (s *seat) want(image *Image) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wanted != image {
		s.wanted = image
		nudge(s.wake)
	}
}

// expect sets what the seat will run next.
func (s *seat) expect(image *Image) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != image {
		s.next = image
		nudge(s.wake)
	}
}

func (s *seat) wants() *Image {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wanted
}

func (s *seat) health() api.SeatHealth {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.status
}

// update changes the seat's health, and tells the controller if that matters.
func (s *seat) update(change func(*api.SeatHealth)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.status
	change(&s.status)
	if s.status.Ready != before.Ready || s.status.Crashes != before.Crashes || s.status.Running != before.Running || s.status.Standby != before.Standby {
		s.reportSoon()
	}
}

func (s *seat) run(ctx context.Context) {
	sandbox.RemoveMemoryDirs(s.memoryDirName())
	defer func() {
		s.dropStandby()
		<-s.roomFreed
		s.leaving.Wait()
	}()
	for ctx.Err() == nil {
		var retry <-chan time.Time
		if image := s.wants(); image != nil {
			began := time.Now()
			err := s.runNode(ctx, image)
			if err == nil {
				continue
			}
			s.env.Log.Warn("a node ended", "seat", s.number, "error", err)
			s.models.restarts.Inc()
			s.update(func(h *api.SeatHealth) {
				h.Cause = shorten(err.Error())
				if h.Crashes++; time.Since(began) > stableAfter {
					h.Crashes = 1
				}
				retry = time.After(min(firstBackoff<<min(h.Crashes-1, 10), longestBackoff))
			})
		} else {
			s.dropStandby()
		}
		select {
		case <-ctx.Done():
		case <-s.wake:
		case <-retry:
		}
	}
}

// shorten keeps a cause's start, which says what ended, and its end, which has room for all the kept output of a model server.
// Any line of that may say why: some servers print their usage after the error.
func shorten(cause string) string {
	const head, tail = 90, api.MaxCause - 90 - len("…")
	if len(cause) <= head+tail {
		return cause
	}
	return strings.ToValidUTF8(cause[:head]+"…"+cause[len(cause)-tail:], "")
}

// quoteOutdated reports whether the node should ask for a quote ahead of its own schedule. A new
// trust root may not know the last quote's witnesses, and a new approval may refuse the machine.
// And a quote ages by the witnesses' clocks, which run on while the log is down or this machine is suspended, and may be set back.
func (s *seat) quoteOutdated() bool {
	quoted, latest := s.quoted.Load(), s.mirror.Latest()
	return quoted != nil && latest != nil && (latest.Root().Version != quoted.Root().Version || latest.Time().Sub(quoted.Time()) > maxQuoteLag ||
		quoted.Time().Sub(latest.Time()) > view.ClockSlack || termsChanged(quoted, latest))
}

// awaitManifest waits until the platform's copy of the log, which may be 20 s old, no longer gives the seat to the release before
// an ordered one. A phone whose view is as old would take a quote over that checkpoint for a wrong release, and not for news.
func (s *seat) awaitManifest(ctx context.Context, measurement attest.Measurement) error {
	outdated := func() bool {
		latest := s.mirror.Latest()
		if latest == nil || measurement != (*s.orders.Load())[s.number] {
			return false
		}
		state, release := latest.Manifest().Seat(s.number)
		return state != manifest.Out && release != measurement
	}
	for wait := 10 * time.Millisecond; outdated(); wait *= 2 {
		if s.mirror.Refresh(ctx) == nil && !outdated() {
			break
		}
		if sleep.For(ctx, wait) != nil {
			return errors.New("the log still gives the seat to another release")
		}
	}
	return nil
}

// quote signs a bundle for a node's key. The node chooses nothing else in it.
func (s *seat) quote(ctx context.Context, measurement attest.Measurement, key, gpuEvidence []byte) ([]byte, error) {
	if len(key) != attest.MaxHPKEKeySize {
		return nil, errors.New("that is not an MLKEM768-X25519 key")
	}
	for refreshed := false; ; {
		changed := s.mirror.Changed()
		if v := s.mirror.Latest(); v != nil {
			// The quote lasts as long as its checkpoint, by the witnesses' clocks.
			expiry := v.Time().Add(attest.MaxCheckpointAge)
			if expiry.Sub(s.env.Now()) > attest.MaxCheckpointAge/2 || s.mirror.Age() < 5*time.Second {
				proof, err := s.chipProof(ctx, v)
				if errors.Is(err, errNotEnrolled) && !refreshed && s.mirror.Refresh(ctx) == nil {
					refreshed = true
					continue
				} else if err != nil {
					return nil, err
				}
				q := attest.Quote{Seat: s.number, Measurement: measurement, HPKEKey: key, Checkpoint: v.Checkpoint(), Expiry: expiry, ChipProof: proof}
				if gpuEvidence != nil {
					q.GPUs = sha256.Sum256(gpuEvidence)
				}
				bundle, report, err := s.config.bundle(s.key, q, v, s.env.Now())
				if err == nil {
					s.update(func(h *api.SeatHealth) { h.Guest = api.GuestOf(report) })
					s.quoted.Store(v)
					s.quotedGPUs.Store(&gpuEvidence)
				}
				return bundle, err
			}
			if !refreshed {
				refreshed = s.mirror.Refresh(ctx) == nil
				if refreshed {
					continue
				}
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, errors.New("there is no recent checkpoint")
		}
	}
}
