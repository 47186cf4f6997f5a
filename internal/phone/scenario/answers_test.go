package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

// A disk is a storage that the next process finds as it was at one instant.
type disk struct {
	sync.Mutex
	records map[string][]byte
}

func (d *disk) Lock() error                      { d.Mutex.Lock(); return nil }
func (d *disk) Unlock() error                    { d.Mutex.Unlock(); return nil }
func (d *disk) Load(name string) ([]byte, error) { return d.records[name], nil }
func (d *disk) Save(name string, data []byte) error {
	d.records[name] = data
	return nil
}

// numbering answers with the number of its run, in a piece each second.
func numbering(pieces, size int) fabrictest.Engine {
	var runs atomic.Int32
	return func(ctx context.Context, _ *fabrictest.Question, write fabrictest.Writer) (err error) {
		run := runs.Add(1)
		for i := 0; i < pieces && err == nil; i++ {
			err = errors.Join(write(strings.Repeat(fmt.Sprint(run), size)), sleep.For(ctx, time.Second))
		}
		return err
	}
}

func askNamed(t *testing.T, c *blindlot.Client, name, question, want string) *blindlot.Answer {
	t.Helper()
	answer, err := c.Ask(blindlot.WithAnswer(t.Context(), name), []byte(question))
	if err != nil {
		t.Fatal(err)
	}
	if string(answer.Body) != want {
		t.Fatalf("got %d bytes, %.20q; want %d, %.20q", len(answer.Body), answer.Body, len(want), want)
	}
	return answer
}

func TestOnlyTheSameNameAndRequestReadAnAnswerAgain(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = numbering(3, 1)
		first := askNamed(t, p.Client, "a", "q", "111")
		time.Sleep(timing.NamedLife - 5*time.Second)
		p.restart()
		again := askNamed(t, p.Client, "a", "q", "111")
		cfg, _ := blindlot.ParseConfig(f.Config())
		if err := again.Receipt.Verify(cfg); err != nil || again.Seat != first.Seat || again.Attempts != 0 || p.freeDraws() != 1 || f.Spent() != 1 {
			t.Errorf("got %+v after %d draws and %d tokens, with the receipt's verdict %v", again.Details, p.freeDraws(), f.Spent(), err)
		}
		askNamed(t, p.Client, "b", "q", "222")
		askNamed(t, p.Client, "a", "another", "333")
		askNamed(t, p.Client, "", "q", "444")
		askNamed(t, p.Client, "", "q", "555")
		p.wantRedraws(0)
	})
}

func TestAnotherSenderDoesNotReadANamedAnswer(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		for i, key := range []string{"alice", "bob", "alice"} {
			req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/chat/completions", strings.NewReader(`{"messages":[{"role":"user","content":"q"}]}`))
			req.Header = http.Header{"Authorization": {key}, blindlot.AnswerHeader: {"a"}}
			resp, err := p.RoundTrip(req)
			if err != nil {
				t.Fatal(err)
			}
			if _, _, err := read(resp.Body.(*blindlot.Stream)); errors.Join(err, resp.Body.Close()) != nil || f.Started() != min(i+1, 2) {
				t.Fatalf("after request %d the model has run %d times: %v", i, f.Started(), err)
			}
		}
	})
}

func TestANamedAnswerThatIsGoneIsAskedAgain(t *testing.T) {
	for name, lose := range map[string]func(*fabrictest.Fabric){
		"at the node's expiry":   func(*fabrictest.Fabric) { time.Sleep(timing.NamedLife + 10*time.Second) },
		"at the device's expiry": func(*fabrictest.Fabric) { time.Sleep(time.Hour) },
		"at a restart":           (*fabrictest.Fabric).Restart,
	} {
		t.Run(name, func(t *testing.T) {
			simulateFleet(t, 2, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				f.Engine = numbering(3, 1)
				askNamed(t, p.Client, "a", "q", "111")
				lose(f)
				for range 2 {
					p.restart()
					askNamed(t, p.Client, "a", "q", "222")
				}
				if p.wantRedraws(0); f.Spent() != 2 || p.state().Draws.Alarm.Score != 0 {
					t.Errorf("it took %d tokens, and left the alarm %+v", f.Spent(), p.state().Draws.Alarm)
				}
			})
		})
	}
}

// The answer is several times what an engine may write ahead of an ordinary reader, and what a token is promised.
func TestANamedAnswerEndsWithoutAReader(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		ended, engine := make(chan error, 1), numbering(60, 50_000)
		f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			ended <- engine(ctx, q, write)
			return nil
		}
		stream, err := p.Stream(blindlot.WithAnswer(t.Context(), "a"), []byte("q"))
		if err != nil {
			t.Fatal(err)
		}
		within(t, 70*time.Second, func() { err = errors.Join(stream.Close(), <-ended) })
		time.Sleep(5 * time.Minute)
		if askNamed(t, p.Client, "a", "q", strings.Repeat("1", 3_000_000)); err != nil || len(p.state().Draws.Ties) > 0 {
			t.Errorf("the engine ended with %v, and the device has the ties %v", err, p.state().Draws.Ties)
		}
	})
}

// The killed app's envelope reaches its node only after the next process has been told that there is no answer.
func TestAnEnvelopeThatOutlivesItsAppRunsOnce(t *testing.T) {
	simulate(t, func(t *testing.T, _ *phone, f *fabrictest.Fabric) {
		var spends atomic.Int32
		old, next := &disk{records: map[string][]byte{}}, make(chan *disk)
		f.Engine = numbering(10, 1)
		f.AfterSpend = func() bool {
			if spends.Add(1) == 1 {
				_ = old.Lock()
				next <- &disk{records: maps.Clone(old.records)}
				_ = old.Unlock()
				time.Sleep(time.Second)
			}
			return true
		}
		ctx, kill := context.WithTimeout(blindlot.WithAnswer(t.Context(), "a"), 1500*time.Millisecond)
		defer kill()
		go func() { _, _ = newPhone(t, f, old).Ask(ctx, []byte("q")) }()
		if askNamed(t, newPhone(t, f, <-next).Client, "a", "q", "1111111111"); f.Started() != 1 {
			t.Errorf("it ran %d times", f.Started())
		}
	})
}

func TestAnExpiredSecretIsErased(t *testing.T) {
	simulate(t, func(t *testing.T, _ *phone, f *fabrictest.Fabric) {
		d := &disk{records: map[string][]byte{}}
		p := newPhone(t, f, d)
		f.Engine = numbering(1, 1)
		askNamed(t, p.Client, "my diagnosis", "q", "1")
		p.settle()
		holds := func(text string) bool { return bytes.Contains(fmt.Appendf(nil, "%s", d.records), []byte(text)) }
		if !holds(`"secret"`) || holds("diagnosis") {
			t.Error("the storage must hold a secret, and no name")
		}
		time.Sleep(41 * time.Minute)
		p.restart()
		askNamed(t, p.Client, "", "unnamed", "2")
		if p.settle(); holds(`"secret"`) {
			t.Error("the secret is still stored")
		}
	})
}

func TestAFullNodeAnswersAndSaysThatItKeepsNothing(t *testing.T) {
	simulateFleet(t, 1, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.ConfigureNodes(`{"answer_mib": 1}`)
		f.Engine = numbering(1, 1)
		if askNamed(t, p.Client, "a", "q", "1").LingerRefused || !askNamed(t, p.Client, "b", "q", "2").LingerRefused {
			t.Error("only the second answer has no room")
		}
		time.Sleep(2 * time.Minute)
		askNamed(t, p.Client, "a", "q", "1")
		askNamed(t, p.Client, "b", "q", "3") // This is how a node that does not know of names behaves.
	})
}

func TestARecallWithNoSignalFailsSoonAndKeepsItsAnswer(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = numbering(1, 1)
		askNamed(t, p.Client, "a", "q", "1")
		p.settle()
		f.Intercept = func(*http.Request) (*http.Response, error) { return nil, errors.New("no signal") }
		within(t, 5*time.Second, func() {
			if _, err := p.Ask(blindlot.WithAnswer(t.Context(), "a"), []byte("q")); !errors.Is(err, blindlot.Offline) {
				t.Errorf("got %v", err)
			}
		})
		p.settle()
		f.Intercept = nil
		askNamed(t, p.Client, "a", "q", "1")
	})
}

func TestARecallGoesToItsSeatsRegion(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = numbering(1, 1)
		p.failRegion(0, refuseConnection)
		first := askNamed(t, p.Client, "a", "q", "1")
		p.intercept(nil)
		p.change(func(st *device.State) { st.Lost = nil })
		time.Sleep(5 * time.Minute)
		p.restart()
		if again := askNamed(t, p.Client, "a", "q", "1"); first.Seat < 10 || again.Pool != first.Pool {
			t.Errorf("the answer came from %+v, and then from %+v", first.Details, again.Details)
		}
	})
}

func TestARecallLeavesADeadSeat(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = numbering(1, 1)
		dead := askNamed(t, p.Client, "a", "q", "1").Seat
		p.rewire(func() {
			f.Gateway = func(r fabrictest.Request) error {
				if r.Seat == dead {
					return problem.SeatUnavailable
				}
				return nil
			}
		})
		p.restart()
		within(t, timing.ReaderWait+3*time.Second, func() { askNamed(t, p.Client, "a", "q", "2") }) // The node may only have paused.
		p.wantRedraws(1)
	})
}

// The node holds the paid envelope and waits for a part whose key has died with the app.
func TestAnAppThatIsKilledInMidUploadIsAnsweredOnce(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		question := strings.Repeat("photo", 100_000)
		f.Engine = numbering(1, 1)
		p.intercept(func(req *http.Request) (*http.Response, error) {
			if req.ContentLength > 100_000 {
				return hang(req)
			}
			return nil, nil
		})
		ctx, kill := context.WithTimeout(blindlot.WithAnswer(t.Context(), "a"), 200*time.Millisecond)
		defer kill()
		if _, err := p.Ask(ctx, []byte(question)); err == nil || f.Spent() != 1 {
			t.Fatalf("got %v, for %d tokens", err, f.Spent())
		}
		p.intercept(nil)
		p.restart()
		within(t, 5*time.Second, func() { askNamed(t, p.Client, "a", question, "1") })
		if p.wantRedraws(0); f.Started() != 1 || f.Spent() != 2 {
			t.Errorf("it ran %d times, for %d tokens", f.Started(), f.Spent())
		}
	})
}

func TestTheLaterOfTwoCallsTakesANamedAnswerOver(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = numbering(10, 1)
		stream := func() *blindlot.Stream {
			s, err := p.Stream(blindlot.WithAnswer(t.Context(), "a"), []byte("q"))
			if err != nil {
				t.Fatal(err)
			}
			return s
		}
		earlier := stream()
		for range 2 { // The call that sealed the question gives way, and then one that took it up.
			later := stream()
			within(t, time.Second, func() {
				got, _, err := read(earlier)
				if !strings.HasPrefix("1111111111", got) || !errors.Is(err, blindlot.Interrupted) || !strings.Contains(err.Error(), "taken the answer over") {
					t.Errorf("the earlier call got %q and %v", got, err)
				}
			})
			earlier = later
		}
		if got, _, err := read(earlier); got != "1111111111" || err != nil || f.Started() != 1 {
			t.Errorf("the last call got %q and %v, and the model ran %d times", got, err, f.Started())
		}
	})
}

func TestAGatewaysWordAloneTakesNoAnswerOver(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var lies atomic.Int32
		f.Engine = numbering(1, 1)
		f.Gateway = func(r fabrictest.Request) error {
			if (r.Sealed || r.Resume) && lies.Add(-1) >= 0 {
				return problem.Replayed
			}
			return nil
		}
		for range 2 { // The first call seals the question, and the second takes it up.
			lies.Store(2)
			if askNamed(t, p.Client, "a", "q", "1"); lies.Load() >= 0 {
				t.Error("the call did not meet both refusals")
			}
		}
	})
}
