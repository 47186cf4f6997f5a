package front

import (
	"net/netip"
	"testing"

	"larchmere.example/blindlot/internal/wire/refusal"
)

func TestAConnectionThatWasPreparedPaysForOneQuestion(t *testing.T) {
	var from phone
	from.paid.Store(true)
	for i, step := range []struct {
		priority   refusal.Priority
		room, paid bool
	}{
		{refusal.Spare, false, true}, // Its hello has paid.
		{refusal.Spare, false, false},
		{refusal.New, false, true},
		{refusal.New, true, false},
		{refusal.Spare, false, false},
		{refusal.New, false, false}, // That preparation was refused.
		{refusal.Spare, true, false},
		{refusal.New, false, true},
	} {
		from.pass(func(_ netip.Addr, _ refusal.Priority, paid bool) (int, bool) {
			if paid != step.paid {
				t.Errorf("call %d, %q: paid is %v", i, step.priority, paid)
			}
			return 0, paid || step.room
		}, step.priority)
	}
}
