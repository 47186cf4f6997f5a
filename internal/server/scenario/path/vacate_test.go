package path

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/wire/bhttp"
)

func TestTheNextNodeServesWhileTheFormerKeepsItsAnswers(t *testing.T) {
	simulate(t, "", func(t *testing.T, f *fabric) {
		p, q := f.phone(t, "stock"), seal.NewQuestion(0)
		before := p.recipient()
		request := seal.Request{Head: &bhttp.Request{Method: http.MethodPost, Path: "/v1/ask"}, Body: []byte("q")}
		must(q.Seal(before, world.Mint(), request, time.Now()))
		unread := must(p.send(q.Ask(false).Bytes()))

		stopped := f.node.Stop()
		f.Eventually("the node had vacated its seat", func() bool { return f.node.Health().Vacated })
		f.node.Start()
		after := p.recipient()
		again, err := p.send(q.Resume().Bytes())
		if err != nil || !bytes.Equal(again, unread) || after.KeyID() == before.KeyID() {
			t.Errorf("resuming at the seat's next node gave %d of %d bytes, %v", len(again), len(unread), err)
		}
		p.echoes(after, world.Mint())
		<-stopped
	})
}
