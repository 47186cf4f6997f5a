package fleet_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A mishap ends the first runs of a counter with an error, after a second and so many words.
type mishap struct {
	counter
	failing, words int
	err            error
	failed         atomic.Int64
}

func (m *mishap) Answer(ctx context.Context, q *node.Question, a node.Answer) error {
	if m.failed.Add(1) > int64(m.failing) {
		return m.counter.Answer(ctx, q, a)
	}
	for range m.words {
		_, _ = io.WriteString(a, "x ") // The run fails anyway.
	}
	time.Sleep(time.Second)
	return m.err
}

func (m *mishap) options() fleet.Options {
	return fleet.Options{Engine: func(node.Config, launch.Boot) (node.Engine, error) { return m, nil }}
}

func wantRun(t *testing.T, p *fleet.Phone, name string, run int) {
	t.Helper()
	began := time.Now()
	if got, err := readNamed(context.Background(), p, name); err != nil || got != strings.Repeat(fmt.Sprint(run, " "), 20) {
		t.Errorf("after %v the answer %q is %q, %v; want run %d", time.Since(began), name, got, err, run)
	}
}

func TestANamedAnswerThatFailedIsAskedAgain(t *testing.T) {
	broken := errors.New("the engine is broken")
	for name, model := range map[string]*mishap{
		"in mid-answer":    {failing: 1, words: 3, err: broken},
		"by a crash":       {failing: 1, err: problem.ModelFailed},
		"at two seats":     {failing: 2, err: broken},
		"as a busy server": {failing: 1, err: problem.Busy},
	} {
		t.Run(name, func(t *testing.T) {
			fleet.Run(t, model.options(), func(f *fleet.Fleet) {
				p := f.NewPhone(fleet.PhoneOptions{})
				once := client.Question{Body: []byte("question a"), AnswerName: "a", MaxAttempts: model.failing}
				stream, err := p.Stream(context.Background(), once)
				if err == nil {
					_, err = io.ReadAll(stream)
				}
				if err == nil {
					t.Fatal("the first call did not fail")
				}
				wantRun(t, p, "a", 1)
				wantRun(t, p, "a", 1)
			})
		})
	}
}

func TestANamedQuestionThatMovedIsReadAgainAtItsLastSeat(t *testing.T) {
	model := &mishap{failing: 1, err: problem.Busy}
	fleet.Run(t, model.options(), func(f *fleet.Fleet) {
		p, q := f.NewPhone(fleet.PhoneOptions{}), client.Question{Body: []byte("q"), AnswerName: "a"}
		first, err := p.Ask(context.Background(), q)
		f.Must(err)
		again, err := f.NewPhone(fleet.PhoneOptions{Storage: p.Storage}).Ask(context.Background(), q)
		f.Must(err)
		if first.Draws != 2 || again.Attempts != 0 || again.Seat != first.Seat || string(again.Body) != string(first.Body) {
			t.Errorf("got %+v, and then %+v", first, again)
		}
	})
}

func TestARestoredBackupReadsANamedAnswerAgain(t *testing.T) {
	fleet.Run(t, new(counter).options(), func(f *fleet.Fleet) {
		p := f.NewPhone(fleet.PhoneOptions{})
		wantRun(t, p, "a", 1)
		backup, err := p.Storage.Load("answers")
		f.Must(err)
		for range 3 {
			wantRun(t, p, "a", 1)
		}
		time.Sleep(5 * time.Second)
		f.Must(p.Storage.Lock(), p.Storage.Save("answers", backup), p.Storage.Unlock())
		wantRun(t, f.NewPhone(fleet.PhoneOptions{Storage: p.Storage}), "a", 1)
	})
}

// Answers begin before a rollout and all through it. Their apps leave at once, and come back while the model still thinks, or later.
func TestANamedAnswerIsReadAgainDuringARollout(t *testing.T) {
	model := new(counter)
	model.thinking.Store(int64(20 * time.Second))
	opts := model.options()
	opts.Edit = func(t *topology.Topology) {
		t.Controller.Drain, t.Controller.Prove = config.Duration(5*time.Second), config.Duration(5*time.Second)
	}
	fleet.Run(t, opts, func(f *fleet.Fleet) {
		next, _, err := f.Publish("", []byte(`{"slots": 99}`))
		f.Must(err)
		var apps sync.WaitGroup
		for i := range 30 {
			apps.Go(func() {
				time.Sleep(time.Duration(i) * 2 * time.Second)
				p, q := f.NewPhone(fleet.PhoneOptions{}), client.Question{Body: []byte("q"), AnswerName: "a"}
				ctx, leave := context.WithTimeout(context.Background(), 3*time.Second)
				defer leave()
				_, _ = p.Ask(ctx, q) // The model still thinks.
				away := time.Duration(i%3) * 15 * time.Second
				time.Sleep(away)
				got, err := f.NewPhone(fleet.PhoneOptions{Storage: p.Storage}).Ask(context.Background(), q)
				if err != nil {
					t.Errorf("app %d: %v", i, err)
				} else if run, _, _ := strings.Cut(string(got.Body), " "); string(got.Body) != strings.Repeat(run+" ", 20) || away < 20*time.Second && got.Attempts > 0 {
					t.Errorf("app %d came back after %v, and got %q in %d attempts", i, away, got.Body, got.Attempts)
				}
			})
		}
		time.Sleep(10 * time.Second)
		f.Must(f.Operator.Rollout(f.Desk(fleet.OrderLimit), api.Rollout{Release: next}))
		_, err = f.Operator.AwaitRollout(f.Desk(10*time.Minute), api.Rollout{Release: next}, func(api.Status) {})
		apps.Wait()
		f.Must(err)
	})
}
