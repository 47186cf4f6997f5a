package scenario

import (
	"context"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// A phone whose relay has crashed cannot know that its first envelope was opened, so its token may still be good.
// Whoever checks a record of seals must therefore tell two attempts apart by their keys.
func TestAQuestionThatARolloutOvertakesIsSealedAgainWithTheSameToken(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		opened := make(chan struct{})
		var first sync.Once
		f.Engine = fabrictest.AtOnce(func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			first.Do(func() { close(opened) })
			if len(f.Log.Manifest().Releases) == 1 {
				<-ctx.Done()
			}
			return fabrictest.Echo(ctx, q, write)
		})
		go func() {
			<-opened
			time.Sleep(time.Millisecond)
			p.mu.Lock()
			seat := p.seals[0].Seat
			p.mu.Unlock()
			for _, relay := range f.Relays {
				relay.Crash()
				defer relay.Start()
			}
			next := f.NewRelease("next")
			f.Log.Append(next, f.Log.Manifest())
			f.Log.Update(func(m *manifest.Manifest) {
				m.Releases = append(m.Releases, next.Measurement())
				f.Approve(m)
				m.Seats[seat].Release = 1
			})
			f.Node(attest.Seat(seat)).Crash()
			f.Node(attest.Seat(seat)).Start()
		}()
		p.answer("q")
		a, b := p.seals[0], p.seals[1]
		if a.Seat != b.Seat || a.TokenDigest != b.TokenDigest || a.Measurement == b.Measurement || a.KeyID == b.KeyID {
			t.Errorf("it was sealed as %+v, and then as %+v", a, b)
		}
	})
}
