package hop_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

// watchForStalls returns a function that reports whether the process has since had to wait for a processor.
func watchForStalls(t *testing.T) func() bool {
	var stalled atomic.Bool
	go func() {
		for t.Context().Err() == nil && !stalled.Load() {
			began := time.Now()
			time.Sleep(time.Millisecond)
			stalled.Store(time.Since(began) > 50*time.Millisecond)
		}
	}()
	return stalled.Load
}

// Buffers are pooled, so a request that ends early must let go of each exactly once.
func TestPhonesThatLeaveSpoilNoOtherAnswer(t *testing.T) {
	f := newFabric(t, `{"pace": "2ms"}`)
	starved := watchForStalls(t)
	var group sync.WaitGroup
	for i := range 12 {
		p := f.phone(entries[i%len(entries)])
		to, leaves := p.recipient(), i%2 == 0
		group.Go(func() {
			for asked, late := 0, 0; asked < 10; asked++ {
				text := random(rand.N(1 << (8 + rand.N(14))))
				q := p.seal(to, mint(), text)
				ctx, cancel := context.WithCancel(t.Context())
				body := q.sealed
				if leaves && rand.N(2) == 0 {
					body = body[:rand.N(len(body))]
				} else if leaves {
					time.AfterFunc(rand.N(20*time.Millisecond), cancel)
				}
				var got []byte
				answer, err := p.start(ctx, q, bytes.NewReader(body))
				if err == nil {
					got, err = io.ReadAll(answer)
				}
				cancel()
				// On a starved machine a server is late with a pong, and is rightly taken for dead.
				// On any other, such a refusal is harm that a leaving phone did.
				if _, refused := errors.AsType[*refusal](err); refused && late < 10 && starved() &&
					(errors.Is(err, problem.SeatUnavailable) || errors.Is(err, problem.Unavailable)) {
					asked, late = asked-1, late+1
					time.Sleep(time.Second)
				} else if !bytes.HasPrefix(text, got) || (err == nil && len(got) < len(text)) || (err != nil && !leaves) {
					t.Errorf("asked with %d bytes, got %d, %v", len(text), len(got), err)
				}
			}
		})
	}
	group.Wait()
	eventually(t, "the node held nothing", func() bool { return f.node.Health().Open == 0 })
}

// Whatever a phone seals, with no token that is good, gets a bundle or a sealed
// refusal that spent nothing.
func FuzzGateway(fuzz *testing.F) {
	f := newFabric(fuzz, "")
	p := f.phone("stock")
	p.recipient()
	forged := mint()
	forged.Nonce[0] ^= 1
	fuzz.Add(exchange.BundleRequest(0), false)
	fuzz.Add(exchange.AskRequest(forged).Append(nil, append([]byte{1}, make([]byte, 40)...)), true)
	fuzz.Fuzz(func(t *testing.T, message []byte, plain bool) {
		if p.t, p.mode = t, ohttp.Chunked; plain && len(message) < ohttp.MaxPlain {
			p.mode = ohttp.Plain
		}
		_, err := p.send(message)
		r, refused := errors.AsType[*refusal](err)
		if err != nil && (!refused || !r.unspent || r.sealed == 0 || errors.Is(err, problem.Internal)) || f.calls.Load() > 0 {
			t.Fatalf("%x: %v", message, err)
		}
	})
}
