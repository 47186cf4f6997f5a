package admit

import (
	"math/rand/v2"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

// A loop does an admitted question's handshake at once, and the rest of its work over the next two seconds.
type loop struct {
	handshakeLimit
	queue, owed time.Duration
	rand        *rand.Rand
}

const handshakeCost, restCost, refusalCost = 250 * time.Microsecond, 550 * time.Microsecond, 15 * time.Microsecond

// offer plays hellos at a multiple of the capacity. It returns the share of the capacity that was admitted, and the longest queue.
func (l *loop) offer(load float64, length time.Duration) (admitted float64, longest time.Duration) {
	const cost = handshakeCost + restCost
	for range length / tick {
		for left := tick; left > 0; {
			gap := time.Duration(l.rand.ExpFloat64() * float64(cost) / load)
			due := l.owed * gap / (2 * time.Second)
			l.queue, l.owed, left = max(l.queue+due-gap, 0), l.owed-due, left-gap
			if l.refuses(refusal.New, l.queue) {
				l.queue += refusalCost
				continue
			}
			l.queue, l.owed = l.queue+handshakeCost, l.owed+restCost
			admitted, longest = admitted+cost.Seconds()/length.Seconds(), max(longest, l.queue)
		}
		l.step(l.queue)
	}
	return admitted, longest
}

func TestAnOverloadedLoopStaysBusyWithAShortQueue(t *testing.T) {
	l := &loop{rand: rand.New(rand.NewPCG(1, 2))}
	if l.offer(0.8, time.Minute); l.engaged.Load() {
		t.Fatal("it refuses below its capacity")
	}
	const load = 5.5 // three times the questions, most of which try twice
	l.offer(load, 10*time.Second)
	if admitted, longest := l.offer(load, 10*time.Second); admitted < 0.9 || longest > 25*time.Millisecond {
		t.Errorf("it admits %.2f of its capacity, with queues of %v", admitted, longest)
	}
	if l.offer(0.7, 3*time.Second); l.engaged.Load() {
		t.Error("3 s after the load fell, it has not let go")
	}
}

func TestALagThatIsNotOfItsMakingLeavesAFewHandshakesAlone(t *testing.T) {
	var h handshakeLimit
	for range time.Minute / tick {
		if h.step(time.Second); h.refuses(refusal.New, time.Second) {
			t.Fatal("20 a second were too many")
		}
	}
}

func TestALullLetsInLittleMoreThanUsualAndRoomThatLastsIsUsed(t *testing.T) {
	var h handshakeLimit
	offer := func(ticks, hellos int, lag time.Duration) (passed int) {
		for range ticks {
			passed = 0
			for range hellos {
				if !h.refuses(refusal.New, lag) {
					passed++
				}
			}
			h.step(lag)
		}
		return passed
	}
	offer(usualTicks, 30, 0)
	offer(standing, 100, time.Second)
	if passed := offer(slackTicks, 200, 0); passed > 50 {
		t.Errorf("%d passed in a tick, where 30 are usual", passed)
	}
	if passed := offer(int(5*time.Second/tick), 200, 0); passed < 200 {
		t.Errorf("after 5 s with no queue, %d of 200 pass", passed)
	}
}

func TestAHiccupAfterAnIdleSpellIsOverBeforePhonesGiveUp(t *testing.T) {
	const soon = int(2 * time.Second / tick)
	var h handshakeLimit
	for at := range usualTicks + standing + soon {
		lag, refused := time.Duration(0), 0
		if usualTicks <= at && at < usualTicks+standing {
			lag = newTarget
		}
		for i := 0; at >= usualTicks && i < 25; i++ {
			if h.refuses(refusal.New, lag) {
				refused++
			}
		}
		if h.step(lag); at == usualTicks+standing+soon-1 && float64(refused) > deep*float64(25-refused) {
			t.Errorf("with no queue, %d of 25 are still refused", refused)
		}
	}
}
