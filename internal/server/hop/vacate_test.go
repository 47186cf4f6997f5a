package hop_test

import (
	"bytes"
	"net/http"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/wire/bhttp"
)

func TestTheNextNodeServesWhileTheFormerKeepsItsAnswers(t *testing.T) {
	f := newFabric(t, "")
	p, q := f.phone("stock"), seal.NewQuestion(0)
	before := p.recipient()
	request := seal.Request{Head: &bhttp.Request{Method: http.MethodPost, Path: "/v1/ask"}, Body: []byte("q")}
	must(q.Seal(before, mint(), request, time.Now()))
	unread := must(p.send(q.Ask(false).Bytes()))

	former := f.node
	var stopping sync.WaitGroup
	defer stopping.Wait()
	stopping.Go(f.stopNode)
	eventually(t, "the node had vacated its seat", func() bool { return former.Health().Vacated })
	f.startNode("")
	after := p.recipient()
	again, err := p.send(q.Resume().Bytes())
	if err != nil || !bytes.Equal(again, unread) || after.KeyID() == before.KeyID() {
		t.Errorf("resuming at the seat's next node gave %d of %d bytes, %v", len(again), len(unread), err)
	}
	p.echoes(after, mint())

	// The former node ends once no gateway is linked to it.
	for _, stop := range f.stopGateway {
		stop()
	}
}
