package path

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

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A leaver is a phone that goes once so many bytes have passed.
type leaver struct {
	io.Reader
	left  int
	leave func()
}

var errLeft = errors.New("the phone has left")

func (l *leaver) Read(p []byte) (int, error) {
	if l.left == 0 {
		l.leave()
		return 0, errLeft
	}
	n, err := l.Reader.Read(p[:min(len(p), l.left)])
	l.left -= n
	return n, err
}

// A departure is a way in which a phone cuts its request.
type departure int

const (
	stays departure = iota
	endsItsUploadShort
	leavesInItsUpload
	leavesWhileItWaits
	leavesInItsAnswer
)

// askAndDepart returns as much of the answer as the phone has read.
func (p *phone) askAndDepart(to *view.Recipient, text []byte, how departure) ([]byte, error) {
	ctx, cancel := context.WithCancel(p.t.Context())
	defer cancel()
	q := p.seal(to, world.Mint(), text)
	var body io.Reader = bytes.NewReader(q.sealed)
	switch how {
	case endsItsUploadShort:
		body = bytes.NewReader(q.sealed[:rand.N(len(q.sealed))])
	case leavesInItsUpload:
		body = &leaver{body, rand.N(len(q.sealed)), func() { time.Sleep(rand.N(echoPause)); cancel() }}
	case leavesWhileItWaits:
		time.AfterFunc(rand.N(echoParts*echoPause), cancel)
	case stays, leavesInItsAnswer:
	}
	answer, err := p.start(ctx, q, body)
	if how == leavesInItsAnswer {
		answer = &leaver{answer, rand.N(len(text)), cancel}
	}
	return readAll(answer, err)
}

// The node in the next test echoes a question in echoParts parts, with a pause before each.
const echoParts, echoPause = 10, 2 * time.Millisecond

// Buffers are pooled, so a request that ends early must let go of each exactly once.
// Under the race detector a freed buffer is overwritten, and a second Free panics.
func TestPhonesThatLeaveSpoilNoOtherAnswer(t *testing.T) {
	simulate(t, `{"pace": "2ms"}`, func(t *testing.T, f *fabric) {
		const phones, questions = 12, 16
		var finished atomic.Int32
		f.AnswerWith(func(ctx context.Context, _ attest.Seat, q *node.Question, a node.Answer) error {
			for i := range echoParts {
				if err := sleep.For(ctx, echoPause); err != nil {
					return err
				}
				if _, err := a.Write(q.Body[i*len(q.Body)/echoParts : (i+1)*len(q.Body)/echoParts]); err != nil {
					return err
				}
			}
			finished.Add(1)
			return a.Finish(nil)
		})
		var group sync.WaitGroup
		for i := range phones {
			p := f.phone(t, entries[i%len(entries)])
			to := p.recipient()
			group.Go(func() {
				for n := range departure(questions) {
					text, how := random(rand.N(1<<(8+rand.N(14)))), stays
					if i%2 == 0 {
						text, how = append(text, 0), 1+n%leavesInItsAnswer
					}
					got, err := p.askAndDepart(to, text, how)
					if !bytes.HasPrefix(text, got) || (err == nil && len(got) < len(text)) || (err != nil && how == stays) {
						t.Errorf("departure %d: asked with %d bytes, got %d, %v", how, len(text), len(got), err)
					}
				}
			})
		}
		group.Wait()
		f.Eventually("the node held nothing", func() bool { return f.node.Health().Open == 0 })
		const departures = phones / 2 * questions
		cut := phones*questions - finished.Load()
		if t.Logf("%d of %d departures cut a request before the node had finished it", cut, departures); 3*cut < 2*departures {
			t.Error("want two in three")
		}
	})
}

// Whatever a phone seals, with no token that is good, gets a bundle or a sealed
// refusal that spent nothing.
func FuzzGateway(fuzz *testing.F) {
	f := fabricOf(world.New(fuzz, world.Config{})) // on the real clock, since the inputs come from outside any bubble
	p := f.phone(fuzz, "stock")
	p.recipient()
	forged := world.Mint()
	forged.Nonce[0] ^= 1
	fuzz.Add(exchange.BundleRequest(0), false)
	fuzz.Add(exchange.AskRequest(forged).Append(nil, append([]byte{1}, make([]byte, 40)...)), true)
	fuzz.Fuzz(func(t *testing.T, message []byte, plain bool) {
		if p.t, p.mode = t, ohttp.Chunked; plain && len(message) < ohttp.MaxPlain {
			p.mode = ohttp.Plain
		}
		_, err := p.send(message)
		r, refused := errors.AsType[*refusal](err)
		if err != nil && (!refused || !r.unspent || r.sealed == 0 || errors.Is(err, problem.Internal)) || f.Started() > 0 {
			t.Fatalf("%x: %v", message, err)
		}
	})
}
