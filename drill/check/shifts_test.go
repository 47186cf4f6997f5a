package check

import (
	"slices"
	"testing"
	"time"
)

// Six seats in two zones stand in the ring 0 3 1 4 2 5. Two serve from 22:00 to 06:00, so each night begins four places on.
func TestAShiftIsAStretchOfTheRing(t *testing.T) {
	sc := &schedule{ring: ringOf(roster{0b111111}, []roster{{0b000111}, {0b111000}})}
	sc.seats = slices.Repeat(slices.Concat(slices.Repeat([]int{2}, 6), slices.Repeat([]int{6}, 16), []int{2, 2}), 7)
	monday := time.Date(1969, 12, 29, 0, 0, 0, 0, time.UTC)
	for hour, want := range map[time.Duration]byte{0: 0b001001, 12: 0b111111, 22: 0b100100, 29: 0b100100, 46: 0b010010, weekHours: 0b100100} {
		if got := sc.shift(monday.Add(hour * time.Hour)); !slices.Equal(got, roster{want}) {
			t.Errorf("hour %d has the seats %06b, not %06b", hour, got, want)
		}
	}
}
