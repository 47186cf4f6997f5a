package front

import (
	"slices"
	"testing"
)

func TestTheRequestThatIsSilentLongestGivesWay(t *testing.T) {
	var a arrivals
	var all []arrival
	var dropped []int
	begin := func() {
		i := len(all)
		all = append(all, a.begin(func() { dropped = append(dropped, i) }))
	}
	for range maxArriving {
		begin()
	}
	all[0].advance()
	all[1].end()
	for range 3 {
		begin()
	}
	all[2].advance()
	all[2].end()
	begin()
	if !slices.Equal(dropped, []int{2, 3, 4}) || a.order.Len() != maxArriving {
		t.Errorf("dropped %v, and %d remain", dropped, a.order.Len())
	}
}
