package scenario

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/timing"
)

// An app repeats one errand for some minutes, from either process and through restarts. It stops only if it has an answer that ends the errand.
func TestTheAdversaryWinsNoFreeDraw(t *testing.T) {
	eachErrand(t, func(t *testing.T, name string, seed uint64) {
		simulateChats(t, 100, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
			e, random := errands()[name], randomFor(name, seed, 0)
			a, processes := newAdversary(f, randomFor(name, seed, 1)), []*phone{p, secondProcess(p)}
			e.begin(p, a)
			for range 10 {
				caller := oneOf(random, processes...)
				if random.IntN(4) == 0 {
					caller.restart()
				}
				a.improvises(random)
				caller.fillWallet()
				if err := e.run(caller, oneOf(random, 2*time.Second, 8*time.Second, 30*time.Second)); e.anew && (err == nil || name == "two identical questions") {
					break // Either of two may have been answered.
				}
				time.Sleep(oneOf(random, 0, time.Second, 12*time.Second))
			}
			time.Sleep(time.Minute)
			free, paid := p.freeDraws()+processes[1].freeDraws(), p.count(client.Paid)+processes[1].count(client.Paid)
			a.mu.Lock()
			defer a.mu.Unlock()
			if free > 1 || len(a.sealedTo) > 1+paid || paid > 4 {
				t.Errorf("it was sealed to %d seats, after %d free draws and %d paid ones", len(a.sealedTo), free, paid)
			}
		})
	})
}

// A fate is what became of a draw that the servers saw.
type fate int

const (
	neverDrawn fate = iota
	dropped
	used
)

// Each story is played several times. The plays are the same until the servers have seen a prepared draw. In the first they are then honest,
// and in the others they do their worst. So if the draw is used in one play and dropped in another, the servers could choose.
func TestTheAdversaryHasNoSayInAPreparedDrawsFate(t *testing.T) {
	eachErrand(t, func(t *testing.T, name string, seed uint64) {
		t.Parallel()
		var fates [4]fate
		t.Run("plays", func(t *testing.T) {
			for play := range fates {
				t.Run("", func(t *testing.T) {
					simulateChats(t, 100, func(_ *testing.T, p *phone, f *fabrictest.Fabric) {
						fates[play] = playPrepared(p, f, name, seed, uint64(play))
					})
				})
			}
		})
		for _, other := range fates[1:] {
			if fates[0]*other != 0 && other != fates[0] {
				t.Fatalf("the plays gave %v, where %d is dropped and %d used", fates, dropped, used)
			}
		}
	})
}

// playPrepared has a user wait for one errand, think, and ask a new question. The app prepares before the errand, or while that waits for the servers.
func playPrepared(p *phone, f *fabrictest.Fabric, name string, seed, play uint64) fate {
	e, random := errands()[name], randomFor(name, seed, 0)
	a, other := newAdversary(f, randomFor(name, seed, 10+play)), secondProcess(p)
	e.begin(p, a)
	time.Sleep(oneOf(random, time.Second, 40*time.Second, 5*time.Minute))
	if p.fillWallet(); random.IntN(4) == 0 {
		p.fillWalletWith(0)
	}
	a.mu.Lock()
	a.shortage = random.IntN(3) == 0
	a.mu.Unlock()

	// The servers let the errand's first few requests pass, and hold the rest until they have seen the draw.
	var passes atomic.Int32
	passes.Store(random.Int32N(4))
	seen, caller := make(chan struct{}), oneOf(random, p, other)
	honest := caller.opts.Transport
	caller.opts.Transport = transportFunc(func(req *http.Request) (*http.Response, error) {
		for held := req.Context().Value(errandKey{}) != nil && passes.Add(-1) < 0; held && !isClosed(seen); fabrictest.Heartbeat(req) {
			if err := sleep.For(req.Context(), timing.RelayHeartbeat); err != nil {
				return nil, err
			}
		}
		return honest.RoundTrip(req)
	})
	caller.restart()
	if random.IntN(2) == 0 {
		_ = caller.Refresh(p.t.Context()) // The servers are honest still.
	}
	done := make(chan struct{})
	begin := func() {
		go func() {
			defer close(done)
			_ = e.marked().run(caller, 40*time.Second) // The user goes on either way.
		}()
	}
	overlaps := random.IntN(3) > 0
	if overlaps {
		begin()
		time.Sleep(time.Second)
	}
	oneOf(random, p, other).Prepare()
	time.Sleep(time.Second)
	held := p.state().Draws.Held
	before := p.count(call.Prepared) + other.count(call.Prepared)
	if play == 1 {
		a.plays([]trick{holdUp(23 * time.Second)}, nil, 1)
	} else if play > 1 {
		a.improvises(randomFor(name, seed, play))
	}
	if close(seen); !overlaps {
		begin()
	}
	<-done

	a.plays(nil, nil, 0)
	time.Sleep(oneOf(random, time.Second, 5*time.Second, timing.PreparedHold+5*time.Second))
	asker := oneOf(random, p, other)
	asker.fillWallet()
	_, _ = asker.ask("something new") // Its seat counts, and not its answer.
	return fateOf(held, p.count(call.Prepared)+other.count(call.Prepared) > before)
}

func fateOf(held *draw.Held, taken bool) fate {
	switch {
	case held == nil:
		return neverDrawn
	case taken:
		return used
	}
	return dropped
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
