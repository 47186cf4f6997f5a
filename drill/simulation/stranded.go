package simulation

import (
	"context"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/pool"
)

// adviseIfStranded is for a user whose unnamed chats have made both of the day's moves, and are at a seat that the operator
// has taken out, or that has gone back to an earlier release, which no question follows for free.
// Those are promised no answer. The app must be told to name its chats, and from then on it does.
func (o *operator) adviseIfStranded(u *user) {
	st, err := device.Read(context.Background(), u.Storage)
	if err != nil || !slices.ContainsFunc(st.Draws.Ties, func(t *draw.Tie) bool {
		_, out := o.absent[attest.Seat(t.Seat)]
		return t.Daily && t.Pool == 0 && t.Moves == draw.MaxDailyMoves && (out || o.wentBack(u, t.Pick))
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

// wentBack reports whether the log's last manifest has a seat on an earlier release than the one that it was picked with.
func (o *operator) wentBack(u *user, p draw.Pick) bool {
	_, entries, err := direct.ReadLog(context.Background(), u.Transport, o.root, 0)
	o.Must(err)
	for _, data := range slices.Backward(entries) {
		entry, err := logentry.Parse(data)
		o.Must(err)
		if m, ok := entry.(*manifest.Manifest); ok {
			table, err := pool.TableOf(m.Approval)
			o.Must(err)
			state, release := table.Pools[0].Seat(m, attest.Seat(p.Seat))
			return state == manifest.Live && !table.Pools[0].Follows(p.Release, release)
		}
	}
	return false
}
