package scenario

import (
	"testing"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/phototest"
)

func TestAFileIsSentOnlyIfItIsAPhoto(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		page := []byte(`<!DOCTYPE html><meta name="author" content="Ann"><p>Pulse 61`)
		_, asked := p.AskFile(t.Context(), page)
		_, streamed := p.StreamFile(t.Context(), page)
		if blindlot.CodeOf(asked) != blindlot.Rejected || blindlot.CodeOf(streamed) != blindlot.Rejected || p.count(call.Free) > 0 {
			t.Errorf("a page gave %v and %v, after %d draws", asked, streamed, p.count(call.Free))
		}
		if _, err := p.AskFile(t.Context(), []byte(phototest.JPEG("a"))); err != nil {
			t.Errorf("a photo: %v", err)
		}
		if _, err := p.AskFile(blindlot.WithRawBytes(t.Context()), page); err != nil {
			t.Errorf("with raw bytes allowed: %v", err)
		}
	})
}
