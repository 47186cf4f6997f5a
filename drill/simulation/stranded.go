package simulation

import (
	"context"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/verify/attest"
)

// adviseIfStranded is for a user whose unnamed chats have made both of the day's moves, and are at a seat that the operator
// has taken out. Those are promised no answer. The app must be told to name its chats, and from then on it does.
func (o *operator) adviseIfStranded(u *user) {
	st, err := device.Read(context.Background(), u.Storage)
	if err != nil || !slices.ContainsFunc(st.Draws.Ties, func(t *draw.Tie) bool {
		_, out := o.absent[attest.Seat(t.Seat)]
		return t.Daily && t.Pool == 0 && t.Moves == draw.MaxDailyMoves && out
	}) {
		return
	}
	if err := fleet.Await(returnTime, func() error {
		if q := u.chat(0, 1, time.Second); !strings.Contains(q.Error, "no redraw is left for them") || !strings.Contains(q.Error, blindlot.ChatHeader) {
			return q.failure()
		}
		return nil
	}); err != nil {
		o.T.Errorf("%s has no move left, and is not told so: %v", u.Name, err)
	}
	u.names = true
}
