package question

import (
	"testing"
	"time"
)

// Behind a deep queue an upload's signs are seconds apart, and resumes are sent faster than any can connect.
func TestHedgesDoNotPutOutAnUploadThatItsRelayIsTaking(t *testing.T) {
	w := newWorld(args{"size=600000", "deadline=5m"})
	w.setView(nil)
	upload := w.send(w.now, w.present(), Send{Need: Part}).(Send)
	w.Heard(w.now, upload.ID)
	for range 3 * maxOpen {
		w.now = w.now.Add(time.Second)
		w.send(w.now, w.present(), Send{Need: Message, Bare: true})
	}
	if !w.requests.has(Part) || len(w.requests.open) > maxOpen {
		t.Errorf("%d requests are open, and the upload is among them: %v", len(w.requests.open), w.requests.has(Part))
	}
}
