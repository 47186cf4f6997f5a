package gateway

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"larchmere.example/blindlot/internal/server/link"
)

// A task that met a busy loop just as its turn ended would otherwise wait for the loop's next event.
func TestALoopRunsEveryTaskByTheEndOfItsLastTurn(t *testing.T) {
	l := newLoop(&router{clock: newClock(nil)})
	for range 2000 {
		done := 0
		var all sync.WaitGroup
		for range 2 {
			all.Go(func() { l.do(func() { done++ }) })
			all.Go(func() {
				l.enter(nil)
				defer l.leave()
				l.do(func() { done++ })
			})
		}
		if all.Wait(); done != 4 {
			t.Fatalf("%d of 4 tasks have run", done)
		}
	}
}

func TestBusyLinksSpreadOverTheLoopsInUseAndStayThere(t *testing.T) {
	inUse, now := 1, tick(1000)
	b := balancer{loops: make([]*loop, 8), inUse: func() int { return inUse }, sources: map[*source]struct{}{}}
	links := make([]source, 8)
	for _, inUse = range []int{1, 4, 8, 2} {
		var before []int
		for round := range 3 {
			var placed []int
			counts := make([]int, inUse)
			for range 3 * ticks(balanceEvery) {
				now++
				for i := range links {
					b.loopFor(&links[i], now)
				}
			}
			for _, s := range links {
				placed = append(placed, s.loop)
				counts[s.loop]++
			}
			if slices.Min(counts) != slices.Max(counts) || round > 0 && !slices.Equal(placed, before) {
				t.Fatalf("on %d loops the links moved from %v to %v", inUse, before, placed)
			}
			before = placed
		}
	}
}

func TestRequestsThatShareAnEncapsulatedKeyAreNotCopies(t *testing.T) {
	var r repeats
	var sealed [nameSize]byte
	r.note(nameOf(sealed, []byte("one part")), "")
	if _, found := r.find(nameOf(sealed, []byte("one part"))); !found {
		t.Error("a copy is not known")
	}
	if _, found := r.find(nameOf(sealed, []byte("another part"))); found {
		t.Error("another part counts as stored")
	}
}

// A link takes no more streams a moment before the seat forgets it.
func TestAFormerNodeWhoseLinkHasJustEndedCountsAsDown(t *testing.T) {
	q := &request{seat: new(seat)}
	k := &resume{unasked: []*node{{link: &nodeLink{Link: new(link.Link)}}}}
	if err := k.askFormer(q); !errors.Is(err, errSeatDown) {
		t.Error(err)
	}
}
