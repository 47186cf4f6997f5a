package monitor

import (
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

const (
	// An eviction takes a live seat out for any other reason than a change of release. The fleet flaps if,
	// in flapWindow, one seat has seatFlaps of them, or there are fleetFlaps
	// separate ones and one for each twenty seats.
	flapWindow = time.Hour
	seatFlaps  = 4
	fleetFlaps = 20
	// maxEvictions bounds the list. A fleet with that many is flapping whatever its size.
	maxEvictions = manifest.MaxSeats / 20
)

type eviction struct {
	Span
	Seats []attest.Seat `json:"seats"`
}

// noteEvictions takes note of a manifest, and of the seats that it evicts, if any.
func (f *fleet) noteEvictions(seats []attest.Seat, logged Span) {
	// A key is logged when it begins, so what came before it is no newer.
	for i := len(f.Evictions) - 1; i >= 0 && f.Evictions[i].After.Before(logged.After) && f.Evictions[i].By.After(logged.After); i-- {
		f.Evictions[i].By = logged.After
	}
	if seats != nil {
		f.forget(logged.By)
		f.Evictions = append(f.Evictions, eviction{logged, seats})
	}
}

func (f *fleet) forget(now time.Time) {
	for len(f.Evictions) > 0 && (now.Sub(f.Evictions[0].By) >= flapWindow || len(f.Evictions) > maxEvictions) {
		f.Evictions = f.Evictions[1:]
	}
}

// flapping says how a fleet of so many seats flaps, if it does. Evictions that may be recent count as recent.
func (f *fleet) flapping(seats int, now time.Time) string {
	f.forget(now)
	if len(f.Evictions) == 0 {
		return ""
	}
	within := "within an hour"
	if all := (Span{f.Evictions[0].After, f.Evictions[len(f.Evictions)-1].By}); all.By.Sub(all.After) > flapWindow {
		within = fmt.Sprintf("%s, perhaps within an hour", all)
	}
	flaps := map[attest.Seat]int{}
	var flapping []attest.Seat
	for _, e := range f.Evictions {
		for _, seat := range e.Seats {
			flaps[seat]++
			if flaps[seat] == seatFlaps {
				flapping = append(flapping, seat)
			}
		}
	}
	switch {
	case len(flapping) > 0:
		return fmt.Sprintf("seats evicted %d times or more %s: %d, the lowest being seat %d", seatFlaps, within, len(flapping), slices.Min(flapping))
	case len(f.Evictions) >= max(fleetFlaps, seats/20):
		return fmt.Sprintf("seats were evicted on %d separate occasions %s", len(f.Evictions), within)
	}
	return ""
}
