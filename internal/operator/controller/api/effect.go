package api

import (
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/base/config"
)

// A Guard is the condition on an order that may take the fleet under its floor.
type Guard struct {
	// Preview returns the order's effect and changes nothing.
	Preview bool `json:"preview,omitempty"`
	// KeepFloor refuses the order if its effect breaks the floor.
	KeepFloor bool `json:"keep_floor,omitempty"`
}

// An Effect is what an order did to the fleet, or would do. Phones refuse while
// LiveAfter is under Floor.
type Effect struct {
	// Pool names the one that the counts are of, which is the worst affected.
	Pool       string `json:"pool,omitempty"`
	LiveBefore int    `json:"live_before"`
	LiveAfter  int    `json:"live_after"`
	Floor      int    `json:"floor"`
	// Shift is zero if the counts are those of now. Otherwise they are the most that can be live in the shift that phones draw from then.
	Shift time.Time `json:"shift,omitzero"`
	// FloorBefore is zero if the order cannot change the floor.
	FloorBefore int `json:"floor_before,omitempty"`
	// Restarting is the number of seats that the order restarts on another release, and Restart is
	// how long that has lately taken, if it is known.
	Restarting int             `json:"restarting,omitempty"`
	Restart    config.Duration `json:"restart,omitempty"`
}

// BreaksFloor reports whether the order takes the fleet under its floor, or further under it.
func (e Effect) BreaksFloor() bool {
	return e.LiveAfter < e.Floor && (e.LiveAfter < e.LiveBefore || e.FloorBefore > 0 && e.Floor > e.FloorBefore)
}

// Breach describes an effect that breaks the floor.
func (e Effect) Breach() string {
	return fmt.Sprintf("this leaves %d of %d live seats%s, under the floor of %d", e.LiveAfter, e.LiveBefore, e.Where(), e.Floor)
}

// Where returns words such as ` in pool "chat"`, or none for the present of a pool with no name.
func (e Effect) Where() (words string) {
	if e.Pool != "" {
		words = fmt.Sprintf(" in pool %q", e.Pool)
	}
	if !e.Shift.IsZero() {
		words += e.Shift.UTC().Format(" in the shift of 2006-01-02 15:04 MST")
	}
	return words
}
