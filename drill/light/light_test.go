package light

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/drill/light/lean"
	"larchmere.example/blindlot/drill/link"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/problem"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// testApp has one transport, and never runs out of tokens.
type testApp struct{ transport *lean.Transport }

func (a testApp) Transport(context.Context) (*lean.Transport, bool) { return a.transport, true }
func (testApp) Sending(context.Context, *lean.Request)              {}
func (testApp) HasToken(context.Context, *manifest.Manifest) bool   { return true }

func (testApp) TakeToken(_ context.Context, m *manifest.Manifest, _ Visit) (device.Token, error) {
	return device.Token{Epoch: m.Token.Epoch, Bytes: must(fabrictest.TokenKey().Mint(1))[0].Marshal()}, nil
}

func newFabric(t testing.TB) *fabrictest.Fabric {
	f := fabrictest.New(t, 20)
	return f
}

// newPhone returns one that has just been installed.
func newPhone(t testing.TB, f *fabrictest.Fabric, w client.Watcher) *Phone {
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(stop)
	loop := must(link.Start(ctx, link.Coarse))
	transport := lean.New(loop)
	transport.Use(loop.NewLink(workload.Link{}))
	t.Cleanup(transport.HangUp)
	return NewFleet(Options{Root: f.Root, Loop: loop, Watcher: &w, App: testApp{transport}}).NewPhone(new(Memory))
}

func TestAChatWaitsForItsSeatsPlannedRestart(t *testing.T) {
	var (
		f     = newFabric(t)
		seats []uint32 // that the chat has held
		down  atomic.Int64
		looks int // at the manifest while the seat is down
	)
	down.Store(-1)
	f.Gateway = func(r fabrictest.Request) error {
		if int64(r.Seat) == down.Load() {
			return problem.SeatUnavailable
		}
		return nil
	}
	t.Cleanup(f.Listen().Close)
	p := newPhone(t, f, client.Watcher{
		Draw: func(_ context.Context, d client.Draw) { seats = append(seats, d.Seat) },
		Seal: func(context.Context, client.Seal) {}, Message: func(context.Context, client.Message) {}, Outcome: func(context.Context, client.Outcome) {},
		// A phone that would move does so after its first look.
		View: func(context.Context, client.View) {
			if down.Load() < 0 {
				return
			}
			if looks++; looks == 3 {
				f.Rekey()
				f.Log.Update(func(m *manifest.Manifest) {
					m.Seats[down.Swap(-1)] = manifest.SeatEntry{State: manifest.Live, Release: 1}
					amend.SetRestarting(m)
				})
			}
		},
	})
	say := func(turn int) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		body := fmt.Appendf(nil, `{"messages":[{"role":"user","content":"%s"},{"role":"user","content":"turn %d"}]}`, strings.Repeat("a", 200), turn)
		if err := p.Ask(ctx, client.Question{Body: body, Chat: true}, func([]byte) error { return nil }); err != nil {
			t.Fatal(err)
		}
	}

	say(1)
	seat, next := seats[0], f.NewRelease("next")
	f.Log.Append(next, f.Log.Manifest())
	f.Log.Update(func(m *manifest.Manifest) {
		m.Releases = append(m.Releases, next.Measurement())
		f.Approve(m)
		m.Seats[seat].State = manifest.Out
		amend.SetRestarting(m, attest.Seat(seat))
	})
	down.Store(int64(seat))
	say(2)
	if len(seats) != 2 || seats[1] != seat || looks != 3 {
		t.Errorf("the chat held seats %v, and looked at the manifest %d times", seats, looks)
	}
}

func TestAPhoneThatHasSealedNothingAsksForAGatewaysOpinion(t *testing.T) {
	f := newFabric(t)
	old := prover.Marshal(f.Log.View(f.Log.Size(), 1, time.Now().Add(-time.Minute)))
	f.Views = func(string, uint64) ([]byte, int) { return old, 0 }
	t.Cleanup(f.Listen().Close)
	f.Root.Relays = append(f.Root.Relays, "https://"+mtlstest.FreeAddr(t)) // which is dead
	if err := newPhone(t, f, client.Watcher{}).Refresh(t.Context()); err != nil {
		t.Errorf("no gateway vouches for the newest view: %v", err)
	}
	f.SetSeats(manifest.Out, 0)
	if err := newPhone(t, f, client.Watcher{}).Refresh(t.Context()); call.CodeOf(err) != call.StaleLog {
		t.Errorf("a view that the log has outgrown gave %v", err)
	}
}

func TestEveryPieceOfAFlowingAnswerIsDelivered(t *testing.T) {
	var pieces []string
	for i := range 60 {
		pieces = append(pieces, strings.Repeat(fmt.Sprint(i, " "), 1+i%20*i))
	}
	f := newFabric(t)
	f.Engine = func(_ context.Context, _ *fabrictest.Question, write fabrictest.Writer) error {
		for _, piece := range pieces {
			if err := write(piece); err != nil {
				return err
			}
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	}
	t.Cleanup(f.Listen().Close)
	p, want, errWrong := newPhone(t, f, client.Watcher{}), strings.Join(pieces, ""), errors.New("a wrong byte")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for wrongAt, wantErr := range map[int]error{len(want) / 2: errWrong, len(want) - 1: errWrong, len(want): nil} {
		var got []byte
		err := p.Ask(ctx, client.Question{Body: fmt.Append(nil, wrongAt)}, func(p []byte) error {
			if got = append(got, p...); len(got) > wrongAt {
				return errWrong
			}
			return nil
		})
		if !errors.Is(err, wantErr) || len(got) < wrongAt || !strings.HasPrefix(want, string(got)) {
			t.Errorf("with byte %d wrong, the app got %d of %d bytes and %v", wrongAt, len(got), len(want), err)
		}
	}
}

// Each round of the loop takes half a second here, so its clock would need over ten seconds for the phone to notice a silence.
func TestAStarvedPhoneKeepsItsNodesTimeInMidAnswer(t *testing.T) {
	f := newFabric(t)
	f.Engine = func(_ context.Context, _ *fabrictest.Question, write fabrictest.Writer) error {
		return errors.Join(write("a"), sleep.For(t.Context(), time.Hour))
	}
	t.Cleanup(f.Listen().Close)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	rounds := 0
	p := newPhone(t, f, client.Watcher{Message: func(context.Context, client.Message) {
		if rounds > 0 {
			cancel()
		}
	}})
	way := p.fleet.Loop.NewLink(workload.Link{})
	p.fleet.App.(testApp).transport.Use(way)
	var starve func()
	starve = func() {
		if rounds++; rounds > 12 {
			t.Error("the phone has not resumed")
			cancel()
		}
		if time.Sleep(500 * time.Millisecond); ctx.Err() == nil {
			p.fleet.Loop.Post(starve)
		}
	}
	_ = p.Ask(ctx, client.Question{Body: []byte("q")}, func([]byte) error {
		way.Pause(time.Minute)
		p.fleet.Loop.Post(starve)
		return nil
	})
	if ctx.Err() == nil {
		t.Error("the question ended before it resumed")
	}
}
