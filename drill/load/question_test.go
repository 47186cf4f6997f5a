package load

import (
	"context"
	"encoding/binary"
	"testing"

	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/phone/client"
)

// An answeringSeat is an app whose every answer is an empty one from that seat, to a question whose digest is zero.
type answeringSeat struct {
	app
	seat uint32
}

func (a answeringSeat) Ask(_ context.Context, _ client.Question, deliver func([]byte) error) error {
	const tagAndFrame = 12 + 8 + 4
	return deliver(append(binary.BigEndian.AppendUint32(nil, a.seat), make([]byte, tagAndFrame)...))
}

func TestARestartedAnswerIsRecordedWithItsOwnSeat(t *testing.T) {
	plan := new(workload.Plan)
	plan.Workload = &workload.Workload{}
	plan.Clients.Links = []workload.Link{{}}
	plan.Nodes.Classes = []workload.Class{{Share: 1, TimeFactor: 1}}
	plan.Scale.Nodes = 3
	for _, light := range []bool{false, true} {
		a := &asking{session: session{g: &Generator{Options: Options{Plan: plan}}, phone: &phone{light: light}}}
		for _, seat := range []uint32{1, 2} {
			a.phone.app = answeringSeat{seat: seat}
			result, _, err := a.ask(t.Context(), client.Question{}, engine.NewVerifier(a.spec, [32]byte{}))
			if result != record.Answered || a.record.Seat != seat {
				t.Errorf("light %v: seat %d's answer was %s (%v), and recorded as seat %d's", light, seat, result, err, a.record.Seat)
			}
		}
	}
}
