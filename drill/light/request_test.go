package light

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"larchmere.example/blindlot/drill/light/lean"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/joint"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAPhoneThatHasSealedNothingAsksForAGatewaysOpinion(t *testing.T) {
	f := fabrictest.New(4)
	defer f.Close()
	fleet := NewFleet(Options{Root: f.Root})
	size := f.Log.Size()
	phone := fleet.NewPhone(&Memory{Size: size, View: must(fleet.verify(f.Log.View(size, 1, time.Now()).Marshal()))})
	vouches := func() bool {
		r, relay := &request{Send: question.Send{Need: question.Opinion}, call: &call{Phone: phone}}, f.Root.Relays[0]
		r.call.machine = question.New(question.Call{}, time.Now())
		var out lean.Request
		if err := r.encapsulate(&out, relay, joint.Ask{}); err != nil {
			t.Fatal(err)
		}
		req := must(http.NewRequestWithContext(t.Context(), http.MethodPost, relay+out.Path, bytes.NewReader(out.Body)))
		req.Header = out.Header()
		resp := must(f.RoundTrip(req))
		defer resp.Body.Close()
		r.open(must(io.ReadAll(resp.Body)), true)
		return r.vouches()
	}
	if !vouches() {
		t.Error("no gateway vouches for the newest view")
	}
	f.SetSeats(manifest.Out, 0)
	if vouches() {
		t.Error("a gateway vouches for a view that the log has outgrown")
	}
}
