package e2e

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

// manifestReuse is how long a phone goes on using a manifest without asking again.
const manifestReuse = 5*time.Second + 500*time.Millisecond

// A forger holds every key of a running cluster, and its genuine view and bundles.
type forger struct {
	*fleet
	view      []byte
	bundles   [][]byte
	witnesses []notesign.WitnessSigner
}

func newForger(f *fleet) *forger {
	g := &forger{fleet: f, view: must(f.viewAt(f.root().Relays[0]))}
	w := f.wire()
	for seat := range f.processes(mtls.Node) {
		g.bundles = append(g.bundles, must(w.bundle(attest.Seat(seat))))
	}
	for _, p := range f.processes(mtls.Witness) {
		seed := must(config.Secret(f.Secret(provision.Party(p.Name), provision.WitnessKeyFile)))
		g.witnesses = append(g.witnesses, notesign.NewWitnessSigner(p.Name, seed))
	}
	return g
}

// cosign has the first n witnesses cosign c, as of some time ago.
func (g *forger) cosign(c *checkpoint.Cosigned, n int, age time.Duration) {
	c.Cosignatures = nil
	for _, w := range g.witnesses[:n] {
		c.Cosignatures = append(c.Cosignatures, w.Cosign(c.Text(g.root().Log.Origin), time.Now().Add(-age)))
	}
}

func (g *forger) changeCheckpoint(change func(*checkpoint.Cosigned)) lies {
	v := must(view.Parse(g.view))
	change(&v.Checkpoint)
	return lies{view: func(*http.Request) []byte { return prover.Marshal(v) }}
}

// changeBundle signs each seat's changed quote with its real root key, or with another.
func (g *forger) changeBundle(change func(*attest.Bundle, *attest.RootSigner)) lies {
	return lies{bundle: func(seat attest.Seat) []byte {
		b := must(attest.ParseBundle(g.bundles[seat]))
		key := attest.NewRootSigner(must(config.Secret(g.SealedKey(fmt.Sprint("platform-", seat+1), uint32(seat)))))
		change(b, &key)
		return key.Bundle(b.Certificate, b.Quote)
	}}
}

// fork serves a log that has another entry in place of the real one's last, and
// then some more. The log's key and every witness sign it.
func (g *forger) fork(more int) lies {
	root, size := g.root(), must(view.Parse(g.view)).Checkpoint.Size
	bundle := must(serve.Get(g.t.Context(), g.public(), root.Relays[0]+"/log/"+tiles.Path(tiles.At(tiles.Entries, 0, size))))
	entries := must(tiles.SplitBundle(bundle))
	forked := &viewtest.Log{Origin: root.Log.Origin, Witnesses: g.witnesses}
	forked.AppendRaw(entries[:size-1]...)
	m := must(manifest.Parse(entries[size-1]))
	m.Releases = append(m.Releases, attest.Measurement{0xba, 0xd})
	for range 1 + more {
		forked.Append(m)
	}
	key := must(note.NewSigner(strings.TrimSpace(string(must(os.ReadFile(string(g.Secret(provision.Operator, provision.LogKeyFile))))))))
	return lies{view: func(r *http.Request) []byte {
		v := forked.View(must(strconv.ParseUint(r.FormValue("size"), 10, 64)), 1, time.Now())
		v.Checkpoint.Signatures = []checkpoint.Signature{{KeyID: key.KeyHash(), Signature: [64]byte(must(key.Sign(v.Checkpoint.Text(root.Log.Origin))))}}
		return prover.Marshal(v)
	}}
}

func TestPhonesRefuseForgeries(t *testing.T) {
	takeTurn(t)
	f, other := startFleet(t, 2), startFleet(t, 1)
	early := must(f.viewAt(f.root().Relays[0]))
	f.publish(`{"slots": 2}`)
	f.awaitLive(2)
	g := newForger(f)
	// A proof from a size that is a power of two cannot show a fork, but only fail.
	longerFork := view.Fork
	if size := must(view.Parse(g.view)).Checkpoint.Size; size&(size-1) == 0 {
		longerFork = view.Unproven
	}

	// A case with no reason is the same forgery with nothing wrong in it, and must be answered.
	cases := map[string]struct {
		lies
		reason view.Reason
		warm   bool // the phone has seen the genuine log first
	}{
		"a quorum of cosignatures": {lies: g.changeCheckpoint(func(c *checkpoint.Cosigned) { g.cosign(c, 5, 5*time.Minute) })},
		"too few cosignatures":     {reason: view.NoQuorum, lies: g.changeCheckpoint(func(c *checkpoint.Cosigned) { g.cosign(c, 4, 0) })},
		"stale cosignatures":       {reason: view.Stale, lies: g.changeCheckpoint(func(c *checkpoint.Cosigned) { g.cosign(c, 7, 11*time.Minute) })},
		"repeated cosignatures": {reason: view.NoQuorum, lies: g.changeCheckpoint(func(c *checkpoint.Cosigned) {
			g.cosign(c, 4, time.Minute)
			earlier := c.Cosignatures
			g.cosign(c, 4, 0)
			c.Cosignatures = slices.Concat(c.Cosignatures, c.Cosignatures, earlier)
		})},
		"another cluster's log": {reason: view.ForeignLog, lies: lies{view: func(*http.Request) []byte {
			return must(other.viewAt(other.root().Relays[0]))
		}}},
		"a fork of the same size":  {reason: view.Fork, warm: true, lies: g.fork(0)},
		"a longer fork":            {reason: longerFork, warm: true, lies: g.fork(3)},
		"a rolled-back checkpoint": {reason: view.Behind, warm: true, lies: lies{view: func(*http.Request) []byte { return early }}},

		"a quote signed again": {lies: g.changeBundle(func(*attest.Bundle, *attest.RootSigner) {})},
		"uncertified hardware": {reason: view.Uncertified, lies: g.changeBundle(func(b *attest.Bundle, key *attest.RootSigner) {
			*key = attest.NewRootSigner(viewtest.Seed())
			b.Certificate = attester.NewAuthoritySigner(viewtest.Seed()).Certify(b.Certificate.Fleet, b.Quote.Seat, key.Key()).Certificate
		})},
		"an uncertified key under a real certificate": {reason: view.BadQuote, lies: g.changeBundle(func(_ *attest.Bundle, key *attest.RootSigner) {
			*key = attest.NewRootSigner(viewtest.Seed())
		})},
		"another seat's quote": {reason: view.WrongSeat, lies: lies{bundle: func(seat attest.Seat) []byte { return g.bundles[1-seat] }}},
		"an expired quote": {reason: view.QuoteExpired, lies: g.changeBundle(func(b *attest.Bundle, _ *attest.RootSigner) {
			b.Quote.Expiry = time.Now().Add(-5 * time.Minute)
		})},
		"a quote that claims to last for years": {reason: view.QuoteExpired, lies: g.changeBundle(func(b *attest.Bundle, _ *attest.RootSigner) {
			g.cosign(&b.Quote.Checkpoint, 5, 2*attest.MaxCheckpointAge)
			b.Quote.Expiry = time.Now().AddDate(5, 0, 0)
		})},
	}
	var wg sync.WaitGroup
	for name, c := range cases {
		wg.Go(func() {
			t.Run(name, func(t *testing.T) {
				spy := newSpy(t, f)
				p := spy.phone()
				if c.warm {
					p.ask()
					time.Sleep(manifestReuse)
				}
				if spy.tell(c.lies); c.reason != "" {
					spy.wantRefusal(p, c.reason)
				} else if p.ask(); len(spy.tokens()) == 0 {
					t.Error("the spy missed a question")
				}
			})
		})
	}
	wg.Wait()
}

// seizePlatforms replaces the platforms with the same code in this process, under
// a host that launches whatever the result points to, or if nothing, what was ordered.
func (f *fleet) seizePlatforms() *atomic.Pointer[platform.Image] {
	image := new(atomic.Pointer[platform.Image])
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	f.t.Cleanup(func() { cancel(); wg.Wait() })
	for _, p := range f.processes(mtls.Platform) {
		f.kill(p.Name)
		var cfg platform.Config
		ok(f.t, config.Load(f.Config(p.Name), &cfg))
		env := serve.NewEnv(p.Name)
		env.Log = slog.New(slog.DiscardHandler)
		seized := must(platform.Open(cfg, env))
		wg.Go(func() {
			for seat, ordered := range seized.Orders(ctx) {
				seized.Launch(seat, cmp.Or(image.Load(), ordered))
			}
		})
		wg.Go(func() {
			err := seized.Serve(ctx)
			if err != nil && ctx.Err() == nil {
				f.t.Error(err)
			}
		})
	}
	return image
}

// The fleet has one seat, which is its floor, so the controller cannot take it
// out. The phone alone stands between the question and the wrong software.
func TestPhonesRefuseTheWrongSoftware(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 1)
	first := f.status().Current.String()
	w, spy, image := f.wire(), newSpy(t, f), f.seizePlatforms()
	node := filepath.Join(bin, "blindlot-node")
	changed := writeTemp(t, append(must(os.ReadFile(node)), 0))
	running := first
	launch := func(binary, nodeConfig string) {
		image.Store(&platform.Image{Binary: binary, Config: []byte(nodeConfig)})
		eventually(t, func() error {
			bundle, err := w.bundle(0)
			if err != nil {
				return err
			}
			quoted := must(attest.ParseBundle(bundle)).Quote.Measurement.String()
			if quoted == running {
				return fmt.Errorf("the seat still runs %s", quoted)
			}
			running = quoted
			return nil
		})
	}
	refused := func(name string) {
		t.Log(name)
		spy.wantRefusal(spy.phone(), view.WrongRelease)
	}

	launch(changed, "{}")
	refused("a changed binary")
	launch(node, `{"rounds": 1}`)
	refused("a changed configuration")
	launch(changed, `{"slots": 3}`)
	refused("a release that was never logged")
	second := f.publish(`{"slots": 4}`)
	launch(node, `{"slots": 4}`)
	refused("a logged release that is not the seat's")

	launch(node, "{}")
	if got := spy.phone().ask().Measurement; got != first {
		t.Fatalf("sealed to %s, want %s", got, first)
	}
	image.Store(nil)
	succeed(t, "release", "revoke", "--dir", f.dir, first)
	succeed(t, "release", "rollout", "--dir", f.dir, second)
	f.awaitLive(1)
	running = second
	launch(node, "{}")
	refused("a revoked release")
}

func TestPhonesRefuseAFleetBelowTheFloor(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 5)
	spy := newSpy(t, f)
	succeed(t, "seat", "retire", "--dir", f.dir, "0,1")
	f.awaitLive(3)
	if r := spy.phone().ask(); r.LiveSeats != 3 || *r.Seat < 2 {
		t.Errorf("at the floor: %+v", r)
	}
	spy.wantRefusal(spy.phone().with(map[string]any{"min_live_seats": 4}), view.BelowFloor)
	succeed(t, "seat", "retire", "--dir", f.dir, "2")
	f.awaitLive(2)
	spy.wantRefusal(spy.phone(), view.BelowFloor)
}
