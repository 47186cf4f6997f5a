package path

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/world"
	turnaway "larchmere.example/blindlot/internal/wire/refusal"
)

func TestAFleetThatStaysFullIsRefusedAtTheView(t *testing.T) {
	simulate(t, `{"slots": 1, "queue": 2}`, func(t *testing.T, f *fabric) {
		release := make(chan struct{})
		f.answerWith(func(_ context.Context, q *node.Question, a node.Answer) error {
			<-release
			return a.Finish(q.Body)
		})
		p := f.phone(t, "http1")
		refuses := func(priority turnaway.Priority) bool {
			req := must(http.NewRequestWithContext(t.Context(), http.MethodGet, p.url+"/v1/view", nil))
			req.Header.Set(turnaway.PriorityField, priority.String())
			resp := must(p.transport.RoundTrip(req))
			defer resp.Body.Close()
			wait, _ := turnaway.Wait(resp)
			return wait.Seconds() == turnaway.MaxWait
		}
		viewRefused := func() bool { return refuses(turnaway.New) }
		to := p.recipient()
		var group sync.WaitGroup
		defer group.Wait()
		free := sync.OnceFunc(func() { close(release) })
		defer free()
		for range 3 {
			group.Go(func() { p.echoes(to, world.Mint()) })
		}
		f.Eventually("the relay refused views", viewRefused)
		if refuses(turnaway.Unstated) {
			t.Error("a monitor or an operator's tool gets no view")
		}
		free()
		f.Eventually("the relay served views again", func() bool { return !viewRefused() })
	})
}
