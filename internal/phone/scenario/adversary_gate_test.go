package scenario

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/unpack"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/stream"
)

// A customs is one process's transport. It takes each body a little at a time, opens it with the gateway's key,
// and fails the test if the process lets it have bytes that a release could read, after accepting that release's revocation.
type customs struct {
	t       *testing.T
	fabric  *fabrictest.Fabric
	release attest.Measurement
	// step is how long each 32 KiB take.
	step time.Duration

	mu sync.Mutex
	// revokedAt is the size of the log that revokes the release, or 0. accepted is when the process first accepted such a log, or zero.
	revokedAt uint64
	accepted  time.Time
	// oldKeys are those of the release's nodes. told has the seats to which the errand has sent one of its envelopes.
	oldKeys map[[8]byte]bool
	told    map[uint32]bool
	// oldParts says of each part whether such an envelope has its key: it began to leave before the revocation, or before a seal to the release.
	oldParts map[envelope.PartID]bool
}

// watchCustoms puts a customs behind a phone. suspension is how long its app is stopped just after each seal.
func watchCustoms(t *testing.T, p *phone, step, suspension time.Duration) *customs {
	c := &customs{
		t: t, fabric: p.fabric, release: p.fabric.Release.Measurement(), step: step,
		oldKeys: map[[8]byte]bool{}, told: map[uint32]bool{}, oldParts: map[envelope.PartID]bool{},
	}
	record := p.watcher.Seal
	p.watcher.View = func(_ context.Context, v client.View) {
		c.with(func() {
			if c.accepted.IsZero() && c.revokedAt > 0 && v.Size >= c.revokedAt {
				c.accepted = time.Now()
			}
		})
	}
	p.watcher.Seal = func(ctx context.Context, s client.Seal) {
		c.with(func() {
			c.oldKeys[s.KeyID] = s.Measurement == c.release
			for id, old := range c.oldParts {
				c.oldParts[id] = old || c.oldKeys[s.KeyID]
			}
		})
		if record(ctx, s); ctx.Value(errandKey{}) != nil {
			time.Sleep(suspension)
		}
	}
	p.opts.Transport = c
	p.restart()
	return c
}

func (c *customs) with(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *customs) RoundTrip(req *http.Request) (*http.Response, error) {
	mode, sealed := outer.ModeOf(req.Header.Get("Content-Type"))
	if !sealed {
		return c.fabric.RoundTrip(req)
	}
	defer req.Body.Close()
	var body bytes.Buffer
	for int64(body.Len()) < req.ContentLength {
		var knew bool
		c.with(func() { knew = !c.accepted.IsZero() && time.Now().After(c.accepted) }) // A Watcher is told just before the view is stored.
		if _, err := io.CopyN(&body, req.Body, min(32<<10, req.ContentLength-int64(body.Len()))); err != nil {
			return nil, err
		}
		c.inspect(mode, body.Bytes(), int64(body.Len()) == req.ContentLength, knew)
		if fabrictest.Heartbeat(req); req.Context().Value(errandKey{}) != nil && body.Len() >= 32<<10 && sleep.For(req.Context(), c.step) != nil {
			return nil, req.Context().Err()
		}
	}
	whole := req.Clone(req.Context())
	whole.Body, whole.GetBody = io.NopCloser(&body), nil
	return c.fabric.RoundTrip(whole)
}

// inspect judges the latest bytes of a request, given all so far. knew is from before they were handed over.
func (c *customs) inspect(mode outer.Mode, body []byte, whole, knew bool) {
	decoder := bhttp.NewRequestDecoder()
	opener := ohttp.NewRequestOpener(func(uint8) *ohttp.PrivateKey { return c.fabric.GatewayKey }, mode)
	content, _ := stream.Chain{opener, decoder}.Append(nil, bytes.Clone(body), whole) // One that is not whole yields what it can.
	c.mu.Lock()
	defer c.mu.Unlock()
	switch path := decoder.Request.Path; {
	case path == exchange.MessagePath && len(content) > envelope.ResumeSize:
		header, err := envelope.ParseHeader(content[envelope.ResumeSize:])
		if err != nil || !c.oldKeys[header.KeyID] {
			return
		}
		if c.told[uint32(header.Seat)] = true; knew {
			c.t.Errorf("an envelope for the revoked release left for seat %d", header.Seat)
		}
	case path == exchange.PartPath:
		header, err := unpack.ParsePartHeader(content)
		if c.oldParts[header.ID] = c.oldParts[header.ID] || c.revokedAt == 0; err == nil && knew && c.oldParts[header.ID] && c.told[uint32(header.Seat)] {
			c.t.Errorf("a part whose key the revoked release has left for seat %d", header.Seat)
		}
	}
}

// revoke gives every seat a new release, in place of the first, and returns the log's size.
func revoke(f *fabrictest.Fabric) uint64 {
	next, m := f.NewRelease("fixed"), f.Log.Manifest()
	m.Releases = []attest.Measurement{next.Measurement()}
	f.Approve(m)
	f.Log.Append(next, m)
	f.Log.Update(func(*manifest.Manifest) {})
	f.Rekey()
	return f.Log.Size() - 1
}

// The release is revoked in the midst of an errand, on a slow link or in an app that is suspended. Another call of the same process soon learns of that.
func TestNothingLeavesForAReleaseThatItsProcessKnowsToBeRevoked(t *testing.T) {
	eachErrand(t, func(t *testing.T, name string, seed uint64) {
		simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
			e, random := errands()[name], randomFor(name, seed, 0)
			a, other := newAdversary(f, randomFor(name, seed, 1)), secondProcess(p)
			c := watchCustoms(t, p, oneOf(random, 0, 300*time.Millisecond, 3*time.Second), oneOf(random, 0, 0, 4*time.Second))
			e.begin(p, a)
			c.with(func() { clear(c.told) })
			time.Sleep(oneOf(random, time.Second, 40*time.Second))
			if random.IntN(3) == 0 {
				f.Restart() // so that a history must be sent again
			}
			if random.IntN(2) == 0 {
				a.improvises(random)
			}
			var calls sync.WaitGroup
			calls.Go(func() { _ = e.marked().run(p, time.Minute) }) // Whether it is answered is up to the servers.
			time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
			size := revoke(f)
			c.with(func() { c.revokedAt = size })
			for _, process := range []*phone{other, p} {
				time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
				calls.Go(func() { _ = errands()["a refresh"].run(process, time.Minute) })
			}
			calls.Wait()
			a.plays(nil, nil, 0)
			time.Sleep(time.Minute)
			p.fillWallet()
			if err := e.run(p, time.Minute); err != nil {
				t.Errorf("the new release did not answer: %v", err)
			}
		})
	})
}
