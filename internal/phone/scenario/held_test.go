package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/timing"
)

// The servers hold one of the app's calls, see the draw that it prepares meanwhile, and dislike it.
func TestServersCannotOutwaitADrawThatIsPreparedWhileTheyHoldACall(t *testing.T) {
	for name, call := range map[string]func(context.Context, *phone){
		"a refresh":                  func(ctx context.Context, p *phone) { p.Refresh(ctx) },
		"another process's question": func(ctx context.Context, p *phone) { p.Ask(ctx, []byte("held")) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateDefault(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.answer("first")
				time.Sleep(2 * time.Hour)
				held := newPhone(t, f, p.opts.Storage)
				held.opts.Transport = transportFunc(hang)
				held.restart()
				ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
				defer cancel()
				go call(ctx, held)
				synctest.Wait()
				p.prepare()
				first := p.state().Draws.Held
				for range 22 {
					time.Sleep(time.Second)
					p.prepare()
				}
				if now := p.state().Draws.Held; first != nil && (now == nil || !now.At.Equal(first.At)) {
					t.Errorf("the draw %+v gave way to %+v", first, now)
				}
				time.Sleep(time.Minute)
				if waits := p.state().Draws.Waits; len(waits) > 0 {
					t.Errorf("the state still holds the waits %v", waits)
				}
			})
		})
	}
}

func TestAStepOfTheClockDropsNoPreparedDraw(t *testing.T) {
	simulateFleet(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		var step atomic.Int64
		p.opts.Now = func() time.Time { return time.Now().Add(time.Duration(step.Load())) }
		p.restart()
		p.prepare()
		seat := p.state().Draws.Held.Seat
		step.Store(int64(timing.PreparedHold + time.Second))
		p.prepare()
		if a := p.answer("q"); a.Seat != seat || p.count(call.Prepared) != 1 {
			t.Errorf("it prepared seat %d and used %d", seat, a.Seat)
		}
	})
}

func TestEightFailuresRaiseTheAlarmHoweverARelayEndsThem(t *testing.T) {
	for name, fail := range map[string]func(*http.Request) (*http.Response, error){
		"status 511": func(*http.Request) (*http.Response, error) {
			return fabrictest.Reply(http.StatusNetworkAuthenticationRequired, "text/html", nil), nil
		},
		"a heartbeat and a cut": func(req *http.Request) (*http.Response, error) {
			fabrictest.Heartbeat(req)
			return nil, io.ErrUnexpectedEOF
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				f.Intercept = func(req *http.Request) (*http.Response, error) {
					if req.Method == http.MethodPost {
						return fail(req)
					}
					return nil, nil
				}
				for i := range draw.AlarmRun {
					p.Refresh(t.Context())
					p.ask(fmt.Sprint(i))
				}
				if status, _ := p.Status(); !status.SteeringSuspected {
					t.Error("there is no alarm")
				}
			})
		})
	}
}

// The app has read every event, and its time runs out before it reads the end.
func TestAnErrorAfterTheLastEventKeepsTheTie(t *testing.T) {
	simulateFleet(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		ctx, cancel := context.WithCancel(t.Context())
		s, err := p.Stream(ctx, []byte("q"))
		if err != nil {
			t.Fatal(err)
		}
		io.ReadFull(s, make([]byte, 1))
		time.Sleep(time.Second)
		cancel()
		synctest.Wait()
		if _, err := io.ReadAll(s); !errors.Is(err, blindlot.Canceled) {
			t.Fatalf("got %v", err)
		}
		if p.answer("q"); p.freeDraws() != 1 {
			t.Errorf("the retry won a draw")
		}
	})
}
