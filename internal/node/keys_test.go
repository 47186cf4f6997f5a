package node

import (
	"encoding/binary"
	"testing"

	"larchmere.example/blindlot/internal/wire/envelope"
)

func TestAKeyThatHasSeenTooManyAsksToBeReplacedAndForgetsNone(t *testing.T) {
	k := must(newKey())
	var id envelope.RequestID
	for i := range uint64(maxSeen + 1) {
		if binary.BigEndian.PutUint64(id[:], i); !k.firstSight(id) {
			t.Fatalf("request %d counts as seen", i)
		}
	}
	select {
	case <-k.worn:
	default:
		t.Error("the key is not due for rotation")
	}
	if k.firstSight(envelope.RequestID{}) {
		t.Error("the first request was forgotten")
	}
}
