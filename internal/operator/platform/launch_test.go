package platform

import (
	"errors"
	"testing"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/launch"
)

func TestAnImageThatWasOnlyCheckedAgainRestartsNoSoundNode(t *testing.T) {
	ordered, damaged := attest.Measurement{1}, attest.Measurement{2}
	s := &seat{Platform: new(Platform)}
	s.orders.Store(&map[attest.Seat]attest.Measurement{0: ordered})
	running := &Image{Binary: "a", Config: []byte("{}")}
	for name, c := range map[string]struct {
		wanted   *Image
		measured attest.Measurement
		stays    bool
	}{
		"checked again":          {&Image{Binary: "a", Config: []byte("{}")}, ordered, true},
		"mended":                 {&Image{Binary: "a", Config: []byte("{}")}, damaged, false},
		"damaged, with no other": {running, damaged, true},
		"another":                {&Image{Binary: "b", Config: []byte("{}")}, ordered, false},
		"nothing":                {nil, ordered, false},
	} {
		s.wanted = c.wanted
		if s.stillWants(running, c.measured) != c.stays {
			t.Errorf("%s: the node should stay: %v", name, c.stays)
		}
	}
}

func TestANodeThatKnowsNoFormerNodesIsRefused(t *testing.T) {
	n := &node{refused: make(chan error, 1)}
	n.heard(launch.Health{Ready: true, HearsOfKills: true})
	if n.started.Load() || len(n.refused) == 0 || !errors.Is(<-n.refused, errTooOld) {
		t.Error("the node was not refused")
	}
}
