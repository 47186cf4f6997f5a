package hop_test

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"larchmere.example/blindlot/internal/node"
	turnaway "larchmere.example/blindlot/internal/wire/refusal"
)

func TestAFleetThatStaysFullIsRefusedAtTheView(t *testing.T) {
	f := newFabric(t, `{"slots": 1, "queue": 2}`)
	release := make(chan struct{})
	f.answerWith(func(_ context.Context, q *node.Question, a node.Answer) error {
		<-release
		return a.Finish(q.Body)
	})
	p := f.phone("http1")
	viewRefused := func() bool {
		resp := must(p.transport.RoundTrip(must(http.NewRequestWithContext(t.Context(), http.MethodGet, p.url+"/v1/view", nil))))
		defer resp.Body.Close()
		wait, _ := turnaway.Wait(resp)
		return wait.Seconds() == turnaway.MaxWait
	}
	to := p.recipient()
	var group sync.WaitGroup
	defer group.Wait()
	free := sync.OnceFunc(func() { close(release) })
	defer free()
	for range 3 {
		group.Go(func() { p.echoes(to, mint()) })
	}
	eventually(t, "the relay refused views", viewRefused)
	free()
	eventually(t, "the relay served views again", func() bool { return !viewRefused() })
}
