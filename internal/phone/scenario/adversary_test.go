package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
	"larchmere.example/blindlot/internal/wire/timing"
)

// The adversary's tests play every sort of call, from two processes of one device, against servers that may choose any reply, delay or silence.
// A seed decides what the app does and which tricks the servers play. Draws and jitter stay random.
var (
	adversarySeeds = flag.Uint64("adversary-seeds", 3, "how many stories each sort of call has against the adversary")
	adversaryFirst = flag.Uint64("adversary-first", 0, "the first of their seeds")
)

// An errand is one thing that an app does, again and again if it likes. Every question of it must meet one seat, unless the phone pays.
type errand struct {
	do func(ctx context.Context, p *phone) error
	// answered and failed say how the app has done it once before. With neither, it has not.
	answered, failed bool
	// anew says that an answer ends it, so that asking again is a new question.
	anew bool
}

// errands returns every sort of call, by name.
func errands() map[string]errand {
	ask := func(body string) func(context.Context, *phone) error {
		return func(ctx context.Context, p *phone) error { _, err := p.Ask(ctx, []byte(body)); return err }
	}
	stream := func(ctx context.Context, p *phone) error {
		s, err := p.Stream(ctx, []byte("streamed"))
		if err == nil {
			_, err = io.Copy(io.Discard, s)
			s.Close()
		}
		return err
	}
	post := func(path string, request message) func(context.Context, *phone) error {
		body, _ := json.Marshal(request)
		return func(ctx context.Context, p *phone) error {
			req, _ := http.NewRequestWithContext(ctx, http.MethodPost, path, bytes.NewReader(body))
			resp, err := p.RoundTrip(req)
			if err == nil {
				_, err = io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
			}
			return err
		}
	}
	var turns []message
	var talking sync.Mutex
	// Each turn adds to a long history, which the node is asked to keep.
	turn := func(ctx context.Context, p *phone) error {
		talking.Lock()
		turns = append(turns, says("user", strings.Repeat("I have a cough. ", 4000)))
		send := post(chat.Path, message{"messages": turns, "stream": true})
		turns = append(turns, says("assistant", "Very well."))
		talking.Unlock()
		return send(ctx, p)
	}
	opening, title := post(chat.Path, message{"messages": []message{says("user", "hello")}}), post(chat.Path, message{"messages": []message{says("user", "a title")}})
	embed, photo := post(chat.EmbeddingsPath, message{"input": "a note"}), ask(strings.Repeat("a large file ", 30_000))
	named := func(name func(context.Context, string) context.Context, do func(context.Context, *phone) error) func(context.Context, *phone) error {
		return func(ctx context.Context, p *phone) error { return do(name(ctx, "name"), p) }
	}
	together := func(first, second func(context.Context, *phone) error) func(context.Context, *phone) error {
		return func(ctx context.Context, p *phone) error {
			other := make(chan error, 1)
			go func() { other <- second(ctx, p) }()
			return errors.Join(first(ctx, p), <-other)
		}
	}
	return map[string]errand{
		"a question":                  {do: ask("q"), anew: true},
		"a retry":                     {do: ask("q"), failed: true, anew: true},
		"two identical questions":     {do: together(ask("q"), ask("q")), failed: true, anew: true},
		"a stream":                    {do: stream, anew: true},
		"embeddings":                  {do: embed, anew: true},
		"a large question":            {do: photo, anew: true},
		"a named question":            {do: named(blindlot.WithAnswer, ask("q"))},
		"a named retry":               {do: named(blindlot.WithAnswer, ask("q")), failed: true},
		"a recall":                    {do: named(blindlot.WithAnswer, ask("q")), answered: true},
		"a recalled stream":           {do: named(blindlot.WithAnswer, stream), answered: true},
		"recalled embeddings":         {do: named(blindlot.WithAnswer, embed), answered: true},
		"a large recall":              {do: named(blindlot.WithAnswer, photo), answered: true},
		"a recall in a chat":          {do: named(blindlot.WithChat, named(blindlot.WithAnswer, opening)), answered: true},
		"a sender's recall":           {do: named(blindlot.WithAnswer, opening), answered: true},
		"a chat's opening":            {do: named(blindlot.WithChat, turn)},
		"a later turn":                {do: named(blindlot.WithChat, turn), answered: true},
		"a sender's first request":    {do: turn},
		"a sender's later request":    {do: turn, answered: true},
		"a sender's answer and title": {do: together(opening, title), answered: true},
		"a refresh":                   {do: func(ctx context.Context, p *phone) error { return p.Refresh(ctx) }},
		"a refill":                    {do: func(ctx context.Context, p *phone) error { return p.Refill(ctx) }},
	}
}

// eachErrand runs a test for each seed of each errand.
func eachErrand(t *testing.T, test func(t *testing.T, name string, seed uint64)) {
	for name := range errands() {
		for seed := *adversaryFirst; seed < *adversaryFirst+*adversarySeeds; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) { test(t, name, seed) })
		}
	}
}

// randomFor returns the source of one story's choices, or of one play of it.
func randomFor(name string, seed, play uint64) *rand.Rand {
	var key [32]byte
	copy(key[:], fmt.Sprint(seed, play, name))
	return rand.New(rand.NewChaCha8(key))
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// run does the errand once, within a limit.
func (e errand) run(p *phone, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(p.t.Context(), limit)
	defer cancel()
	return e.do(ctx, p)
}

// begin does what the app has done before the story.
func (e errand) begin(p *phone, a *adversary) {
	if err := p.Refresh(p.t.Context()); err != nil {
		p.t.Fatal(err)
	}
	if e.failed {
		a.plays(nil, []error{problem.LedgerUnavailable}, 1)
	}
	if (e.answered || e.failed) && (e.run(p, time.Second) != nil) != e.failed {
		p.t.Fatal("the first call did not end as it should")
	}
	p.settle()
	a.plays(nil, nil, 0)
}

// A trick is what the servers do with a request. serve is what honest ones would.
type trick func(req *http.Request, serve transportFunc) (*http.Response, error)

// holdUp keeps a request waiting, with a relay's signs of life, and then serves it.
func holdUp(d time.Duration) trick {
	return func(req *http.Request, serve transportFunc) (*http.Response, error) {
		for end := time.Now().Add(d); time.Now().Before(end); fabrictest.Heartbeat(req) {
			if err := sleep.For(req.Context(), min(time.Until(end), timing.RelayHeartbeat)); err != nil {
				return nil, err
			}
		}
		return serve(req)
	}
}

func refuseWith(status int, retryAfter string) trick {
	return func(*http.Request, transportFunc) (*http.Response, error) {
		resp := fabrictest.Reply(status, "text/plain", nil)
		resp.Header.Set("Retry-After", retryAfter)
		return resp, nil
	}
}

var tricks = []trick{
	holdUp(300 * time.Millisecond), holdUp(3 * time.Second), holdUp(9 * time.Second), holdUp(23 * time.Second),
	refuseWith(http.StatusTooManyRequests, "0"), refuseWith(http.StatusTooManyRequests, "2"), refuseWith(http.StatusServiceUnavailable, "22"), refuseWith(http.StatusBadGateway, ""),
	func(req *http.Request, _ transportFunc) (*http.Response, error) { return hang(req) },
	func(*http.Request, transportFunc) (*http.Response, error) { return nil, io.ErrUnexpectedEOF },
	func(req *http.Request, serve transportFunc) (*http.Response, error) { // The reply is lost.
		if resp, err := serve(req); err == nil {
			resp.Body.Close()
		}
		return nil, io.ErrUnexpectedEOF
	},
}

var refusals = []error{
	problem.NotHeld, problem.NotHeld, problem.SeatUnavailable, problem.Busy, problem.Overloaded, problem.LedgerUnavailable, problem.Unavailable,
	problem.TokenSpent, problem.TokenExpired, problem.StaleKey, problem.PartMissing, problem.Replayed, problem.UnknownGatewayKey,
}

// An adversary is all of a fabric's servers, in collusion.
type adversary struct {
	fabric *fabrictest.Fabric

	mu       sync.Mutex
	random   *rand.Rand
	tricks   []trick
	refusals []error
	rate     float64 // the share of requests that meet a trick, and of the rest that meet a refusal
	shortage bool    // views say that the pool is short of nodes
	// sealedTo has each seat for which a gateway has had an envelope.
	sealedTo map[uint32]bool
}

func newAdversary(f *fabrictest.Fabric, random *rand.Rand) *adversary {
	a := &adversary{fabric: f, random: random, sealedTo: map[uint32]bool{}}
	f.Intercept, f.Gateway = a.relay, a.gateway
	return a
}

func (a *adversary) plays(tricks []trick, refusals []error, rate float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tricks, a.refusals, a.rate = tricks, refusals, rate
}

// improvises picks a few tricks and refusals, since a phone is misled by the same one in a row more than by a mixture.
func (a *adversary) improvises(random *rand.Rand) {
	var played []trick
	var said []error
	for range 1 + random.IntN(3) {
		if random.IntN(2) == 0 {
			played = append(played, oneOf(random, tricks...))
		} else {
			said = append(said, oneOf(random, refusals...))
		}
	}
	a.plays(played, said, oneOf(random, 0.4, 0.7, 0.9, 1))
}

func (a *adversary) relay(req *http.Request) (*http.Response, error) {
	a.mu.Lock()
	play, shortage := holdUp(0), a.shortage
	if a.tricks != nil && a.random.Float64() < a.rate {
		play = oneOf(a.random, a.tricks...)
	}
	a.mu.Unlock()
	resp, err := play(req, a.fabric.Serve)
	if err == nil && shortage {
		resp.Header.Set(refusal.ShortageField, "1")
	}
	return resp, err
}

func (a *adversary) gateway(r fabrictest.Request) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r.Sealed {
		a.sealedTo[r.Seat] = true
	}
	if a.refusals == nil || a.random.Float64() >= a.rate {
		return nil
	}
	// A refusal that only a message can get would be wasted on a bundle's request.
	if said := oneOf(a.random, a.refusals...); r.Sealed || r.Resume || r.Part || a.rate < 0.8 {
		return said
	}
	return nil
}

// secondProcess returns another client on a phone's storage.
func secondProcess(p *phone) *phone {
	other := newPhone(p.t, p.fabric, p.opts.Storage)
	other.opts.MaxAttempts = 0
	other.restart()
	return other
}

type errandKey struct{}

// marked returns the errand with an errandKey in the context of each of its requests.
func (e errand) marked() errand {
	return errand{do: func(ctx context.Context, p *phone) error { return e.do(context.WithValue(ctx, errandKey{}, true), p) }}
}
