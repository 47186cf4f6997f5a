package fleet_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A counter thinks for a while, and then writes the number of its run twenty times in two seconds.
type counter struct{ runs, thinking atomic.Int64 }

func (c *counter) Answer(_ context.Context, _ *node.Question, a node.Answer) (err error) {
	run := c.runs.Add(1)
	time.Sleep(time.Duration(c.thinking.Load()))
	for i := 0; i < 20 && err == nil; i++ {
		_, err = fmt.Fprint(a, run, " ")
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

func (c *counter) options() fleet.Options {
	return fleet.Options{Engine: func(node.Config, launch.Boot) (node.Engine, error) { return c, nil }}
}

// A process uses a phone's storage until it is killed.
type process struct {
	*device.Memory
	killed atomic.Bool
}

func (p *process) Save(name string, data []byte) error {
	if p.killed.Load() {
		return io.ErrClosedPipe
	}
	return p.Memory.Save(name, data)
}

func readNamed(ctx context.Context, p *fleet.Phone, name string) (string, error) {
	stream, err := p.Stream(ctx, client.Question{Body: []byte("question " + name), AnswerName: name})
	if err != nil {
		return "", err
	}
	defer stream.Close()
	text, err := io.ReadAll(stream)
	return string(text), err
}

func TestAKilledAppsNextProcessReadsTheSameAnswer(t *testing.T) {
	model := new(counter)
	model.thinking.Store(int64(400 * time.Millisecond))
	fleet.Run(t, model.options(), func(f *fleet.Fleet) {
		storage := new(device.Memory)
		var sealed atomic.Int64
		start := func(name string) (p *fleet.Phone, kill func()) {
			own := &process{Memory: storage}
			p = f.NewPhone(fleet.PhoneOptions{Account: name, Storage: own, Watcher: &client.Watcher{Seal: func(context.Context, client.Seal) {
				if !own.killed.Load() {
					sealed.Add(1)
				}
			}}})
			return p, func() {
				own.killed.Store(true)
				f.Net.Isolate(p.Name)
			}
		}
		early, cut := 0, 0
		for i := range 20 {
			// Half of the kills come in the first second, which has the draw, the sealing and the model's silence.
			name, after := fmt.Sprint(i), rand.N(time.Second+time.Duration(i%2)*2*time.Second)
			first, kill := start(name)
			ctx, cancel := context.WithCancel(context.Background())
			var seen string
			var reading sync.WaitGroup
			sealed.Store(0)
			reading.Go(func() { seen, _ = readNamed(ctx, first, name) })
			time.Sleep(after)
			kill()
			cancel()
			reading.Wait()
			time.Sleep(time.Second + rand.N(20*time.Second))
			ran, before := model.runs.Load() > int64(i), sealed.Load()

			next, _ := start(name)
			got, err := readNamed(context.Background(), next, name)
			if want := strings.Repeat(fmt.Sprint(i+1, " "), 20); err != nil || got != want || !strings.HasPrefix(got, seen) || model.runs.Load() != int64(i+1) {
				t.Fatalf("killed after %v with %q, the next process got %q, %v, and the model has run %d times", after, seen, got, err, model.runs.Load())
			}
			if tokens := sealed.Load() - before; ran && (tokens != 0 || before != 1) || !ran && tokens != 1 {
				t.Errorf("killed after %v, the two processes sealed %d and %d tokens. The first one's ran: %v", after, before, tokens, ran)
			}
			if seen == "" {
				early++
			} else if seen != got {
				cut++
			}
		}
		t.Logf("%d kills came before the first byte, and %d in mid-answer", early, cut)

		for _, m := range f.Machines(mtls.Platform) {
			m.KillNodes()
		}
		time.Sleep(15 * time.Second)
		last, _ := start("last")
		if got, err := readNamed(context.Background(), last, "19"); err != nil || got != strings.Repeat("21 ", 20) {
			t.Errorf("after its node's restart the answer is %q, %v", got, err)
		}
	})
}

func TestAPauseShowsInItsStageOfTheTrace(t *testing.T) {
	const pause = 2 * time.Second
	model := new(counter)
	fleet.Run(t, model.options(), func(f *fleet.Fleet) {
		pausing := func(role mtls.Role) func() {
			return func() {
				for _, m := range f.Machines(role) {
					time.AfterFunc(pause, m.Pause())
				}
			}
		}
		for _, tc := range []struct {
			stage string
			begin func()
		}{
			{"none", func() {}},
			{"token", pausing(mtls.Issuer)},
			{"gateway", pausing(mtls.Gateway)},
			{"view", pausing(mtls.Relay)},
			{"model", func() { model.thinking.Store(int64(pause)) }},
		} {
			var trace call.Trace
			tc.begin()
			began := time.Now()
			stream, err := f.NewPhone(fleet.PhoneOptions{}).Stream(context.WithValue(context.Background(), client.TraceKey{}, &trace), client.Question{Body: []byte("q")})
			f.Must(err)
			left := time.Since(began)
			for stage, took := range map[string]time.Duration{"device": trace.Device, "view": trace.View, "token": trace.Token, "gateway": trace.Gateway, "model": trace.Model} {
				// The pause overlaps the stages before it, and a node's first sign may take 300 ms.
				if left -= took; stage == tc.stage && took < pause-500*time.Millisecond || stage != tc.stage && took > 700*time.Millisecond {
					t.Errorf("with a pause in the stage %q, the trace is %+v", tc.stage, trace)
				}
			}
			if left != 0 || trace.Release != stream.Measurement {
				t.Errorf("the trace %+v leaves out %v, or the release %s", trace, left, stream.Measurement)
			}
			f.Must(stream.Close())
			time.Sleep(15 * time.Second)
		}
	})
}
