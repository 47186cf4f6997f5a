package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

// addView puts a view before a reply that has none.
func addView(resp *http.Response, data []byte) {
	if resp.Header.Get("Content-Type") == joint.ContentType {
		return
	}
	resp.Header.Set("Content-Type", joint.ContentType)
	resp.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(joint.AppendView(nil, data)), resp.Body), resp.Body}
}

// addViews has a relay put a view before each of its replies, whether or not the phone has asked for one.
func addViews(f *fabrictest.Fabric, relay string, data []byte) {
	f.Intercept = func(req *http.Request) (*http.Response, error) {
		if req.URL.Host != relay || req.Method != http.MethodPost {
			return nil, nil
		}
		resp, err := f.Serve(req)
		if err == nil {
			addView(resp, data)
		}
		return resp, err
	}
}

func TestAViewInTheReplyToACancelDoesNotCrashTheApp(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = func(ctx context.Context, _ *fabrictest.Question, write fabrictest.Writer) error {
			write("a start")
			<-ctx.Done()
			return ctx.Err()
		}
		s, err := p.Stream(t.Context(), []byte("q"))
		if err != nil {
			t.Fatal(err)
		}
		addViews(f, p.relay(), []byte("a view"))
		s.Close()
		synctest.Wait()
		f.Engine = fabrictest.Echo
		p.answer("the app is still running")
	})
}

// A phone that doubts a view asks every relay. One relay must not supply all the opinions.
func TestOneRelayCannotVouchForItsOwnOldView(t *testing.T) {
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Root.Relays = f.Root.Relays[:2]
		p.restart()
		p.answer("before")
		hostile, old, revoked := p.relay(), f.Log.View(f.Log.Size(), 1, time.Now()), f.Release.Measurement()
		next := f.NewRelease("fixed")
		m := f.Log.Manifest()
		m.Releases = []attest.Measurement{next.Measurement()}
		f.Approve(m)
		f.Log.Append(next, m)
		forge(f, func(q *attest.Quote) { q.Measurement, q.Checkpoint = revoked, old.Checkpoint })
		f.Views = func(relay string, _ uint64) ([]byte, int) {
			if relay == hostile {
				return prover.Marshal(old), 0
			}
			time.Sleep(20 * time.Millisecond)
			return nil, 0
		}
		addViews(f, hostile, prover.Marshal(old))
		f.Gateway = func(fabrictest.Request) error {
			time.Sleep(time.Millisecond) // The photo leaves meanwhile.
			return nil
		}
		time.Sleep(5 * time.Minute)
		p.opts.Transport = connectedTo{f, hostile}
		p.restart()
		if _, err := p.ask(strings.Repeat("a photo ", 5000)); err == nil || len(p.seals) != 1 {
			t.Error("sealed to a release that was revoked five minutes ago")
		}
	})
}

func TestARelayCannotSayThatTheAppIsTooOld(t *testing.T) {
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		successor, _ := logentry.Marshal((&manifest.Successor{Root: []byte("{}")}))
		for i := range 2 {
			v := f.Log.View(0, 1, time.Now())
			v.Successors = []view.Proven{{Entry: bytes.Clone(successor)}}
			v.Successors[0].Entry[i] = 0xff // its version, and then its kind
			showView(f, v)
			p.fail("q", blindlot.UntrustedLog)
		}
	})
}

// The draft on batched tokens says that a client must ignore it.
func TestABatchOfAnotherMediaTypeIsIgnored(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			resp, err := f.Serve(req)
			if err == nil && req.URL.Path == token.RequestPath {
				resp.Header.Set("Content-Type", redeem.ResponseType)
			}
			return resp, err
		}
		if err := p.Refill(t.Context()); !errors.Is(err, blindlot.Unavailable) || len(p.state().Wallet.Tokens) > 0 {
			t.Errorf("the wallet has %d tokens: %v", len(p.state().Wallet.Tokens), err)
		}
	})
}

// The gateway withholds an answer's end, so the app still has the stream open, or has died, when its user goes on.
func TestATurnFindsAChatWhoseLastAnswerIsStillOpen(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		const answer = "How long have you had it?"
		f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			err := reply(q, write, answer)
			if !bytes.Contains(q.Body, []byte("a week")) {
				<-ctx.Done()
			}
			return err
		}
		c := p.chat()
		req, _ := http.NewRequestWithContext(c.context(), http.MethodPost, "/v1/chat/completions", bytes.NewReader(c.request("my diagnosis")))
		first, err := p.RoundTrip(req)
		if err != nil {
			t.Fatal(err)
		}
		defer first.Body.Close()
		first.Body.Read(make([]byte, 1000))
		c.messages = []message{{"role": "user", "content": "my diagnosis"}, {"role": "assistant", "content": answer}}
		c.mustSay("a week")
		if p.freeDraws() != 1 {
			t.Errorf("one chat made %d free draws", p.freeDraws())
		}
	})
}

const plea = "Please rephrase it"

// A saboteur is relays and gateways that misbehave at random.
type saboteur struct {
	fabric *fabrictest.Fabric
	mu     sync.Mutex
	random *rand.Rand
}

func (s *saboteur) pick(n int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.random.IntN(n)
}

func (s *saboteur) refusal() error {
	codes := []problem.Code{
		problem.Malformed, problem.TooLarge, problem.NotFound, problem.TokenSpent, problem.TokenExpired, problem.Replayed,
		problem.NotHeld, problem.PartMissing, problem.StaleKey, problem.UnknownGatewayKey, problem.SeatUnavailable, problem.Busy,
		problem.Overloaded, problem.LedgerUnavailable, problem.UpdateApp, problem.Rejected, problem.Truncated, problem.EmptyAnswer, problem.ModelFailed, plea,
	}
	return problem.New(codes[s.pick(len(codes))], plea)
}

func (s *saboteur) gateway(fabrictest.Request) error {
	switch s.pick(12) {
	case 0, 1:
		return s.refusal()
	case 2:
		time.Sleep(time.Duration(s.pick(2000)) * time.Millisecond)
	}
	return nil
}

func (s *saboteur) relay(req *http.Request) (*http.Response, error) {
	resp, err := s.fabric.Serve(req)
	if err != nil {
		return nil, err
	}
	switch s.pick(16) {
	case 0:
		resp.Body.Close()
		return fabrictest.Problem(s.refusal()), nil
	case 1:
		resp.StatusCode = []int{204, 302, 404, 412, 413, 429, 503}[s.pick(7)]
	case 2:
		addView(resp, []byte(plea))
	case 3:
		time.Sleep(time.Duration(s.pick(2000)) * time.Millisecond)
	case 4, 5, 6, 7:
		resp.Body = &damaged{resp.Body, s.pick(1 << s.pick(14)), s.pick(3)}
	}
	return resp, nil
}

// A damaged body has one byte changed, ends early or breaks off, after some sound bytes.
type damaged struct {
	io.ReadCloser
	sound, how int
}

func (d *damaged) Read(p []byte) (int, error) {
	n, err := d.ReadCloser.Read(p)
	at := d.sound
	d.sound -= n
	switch {
	case d.sound >= 0:
		return n, err
	case d.how == 1:
		return max(at, 0), io.EOF
	case d.how == 2:
		return max(at, 0), errors.New(plea)
	case at >= 0:
		p[at] ^= 0x40
	}
	return n, err
}

// FuzzHostileServers checks what must hold whatever relays, gateways and issuers do. Each inference has words of its own.
func FuzzHostileServers(f *testing.F) {
	for seed := range uint64(16) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
			s := &saboteur{fabric: f, random: rand.New(rand.NewPCG(seed, 0))}
			f.Intercept, f.Gateway, f.Engine = s.relay, s.gateway, sayFiveTimes
			f.AfterSpend = func() bool { return s.pick(12) > 0 }
			const questions = 12
			owners := map[[32]byte]int{}
			for n := range questions {
				time.Sleep([]time.Duration{0, 10 * time.Second, 2 * time.Minute, 2 * time.Hour}[s.pick(4)])
				if s.pick(3) == 0 {
					p.Prepare()
					time.Sleep(time.Duration(s.pick(300)) * time.Millisecond)
				}
				before := len(p.seals)
				text, err := streamAll(p, fmt.Sprint(n, strings.Repeat(" ", s.pick(2)*20_000)))
				checkOutcome(t, text, err)
				for _, sealed := range p.seals[before:] {
					if owner, used := owners[sealed.TokenDigest]; used && owner != n {
						t.Errorf("questions %d and %d share a token", owner, n)
					}
					owners[sealed.TokenDigest] = n
				}
			}
			if free, paid := p.freeDraws(), p.count(client.Paid); free > questions || paid > 4 {
				t.Errorf("%d questions made %d free draws and %d paid ones", questions, free, paid)
			}
		})
	})
}

const wordSize = 16

func sayFiveTimes(_ context.Context, _ *fabrictest.Question, write fabrictest.Writer) error {
	run := rand.Uint32()
	for i := range 5 {
		if err := write(fmt.Sprintf("%014d-%d", run, i)); err != nil {
			return err
		}
		time.Sleep(200 * time.Millisecond)
	}
	return nil
}

func streamAll(p *phone, question string) (string, error) {
	ctx, cancel := context.WithTimeout(p.t.Context(), 20*time.Second)
	defer cancel()
	s, err := p.Stream(ctx, []byte(question))
	if err != nil {
		return "", err
	}
	defer s.Close()
	text, err := io.ReadAll(s)
	return string(text), err
}

func checkOutcome(t *testing.T, text string, err error) {
	for i := 0; i*wordSize < len(text); i++ {
		if want := fmt.Sprintf("%.14s-%d", text, i); !strings.HasPrefix(text[i*wordSize:], want) {
			t.Errorf("the answer is spliced, or has a gap: %q", text)
		}
	}
	if err == nil {
		if len(text) != 5*wordSize {
			t.Errorf("%q was passed off as whole", text)
		}
		return
	}
	if strings.Contains(err.Error(), plea) {
		t.Errorf("a server's words reached the app: %v", err)
	}
	switch blindlot.CodeOf(err) {
	case "", blindlot.UpdateApp, blindlot.Rejected, blindlot.TooLarge, blindlot.Truncated, blindlot.EmptyAnswer, blindlot.ModelFailed, blindlot.SplitView:
		t.Errorf("servers with no key caused %q", err)
	default:
	}
}

// Every relay's view is old while the log is down. That must not teach the phone to trust one relay's old view afterwards.
func TestAnOutageOfTheLogDoesNotLetOneRelayHideARevocation(t *testing.T) {
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.opts.Transport = connectedTo{f, "relay0.invalid"}
		p.restart()
		p.answer("before")
		old, revoked := f.Log.View(f.Log.Size(), 1, time.Now()), f.Release.Measurement()
		forge(f, func(q *attest.Quote) { q.Measurement, q.Checkpoint = revoked, old.Checkpoint })
		showView(f, old)
		time.Sleep(5 * time.Minute)
		p.answer("while the log is down")

		time.Sleep(time.Hour)
		old = f.Log.View(f.Log.Size(), 1, time.Now())
		next := f.NewRelease("fixed")
		m := f.Log.Manifest()
		m.Releases = []attest.Measurement{next.Measurement()}
		f.Approve(m)
		f.Log.Append(next, m)
		f.Views = func(relay string, _ uint64) ([]byte, int) {
			if relay == "relay0.invalid" {
				return prover.Marshal(old), 0
			}
			return nil, 0
		}
		time.Sleep(5 * time.Minute)
		if _, err := p.ask("after"); err == nil || len(p.seals) != 2 {
			t.Error("sealed to a release that was revoked five minutes ago")
		}
	})
}

func TestAPhoneWhoseClockIsAheadAsksForOtherViewsOnlyOnce(t *testing.T) {
	simulateDefault(t, 20, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.opts.Now = func() time.Time { return time.Now().Add(3 * time.Minute) }
		p.restart()
		p.answer("first")
		time.Sleep(11 * time.Minute)
		p.paths()
		p.answer("second")
		if paths := p.paths(); slices.Contains(paths, "/v1/view") {
			t.Errorf("it asked for %v", paths)
		}
	})
}

// A gateway can empty one phone's budget, which then takes 64 chats to come back.
func TestAnEmptyBudgetDoesNotMarkAPhonesQuestions(t *testing.T) {
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("before")
		p.emptyBudget()
		f.Gateway = func(r fabrictest.Request) error {
			if r.Patient {
				t.Error("the question's first message shows the gateway that the budget is low")
			}
			return nil
		}
		p.answer("after")
	})
}
