package datagram

import (
	"math/rand/v2"
	"testing"
	"time"
)

// stallyHost plays one loop of a gateway whose host loses its processors twice a second, for up to longest. What comes
// meanwhile reaches its socket only once it has been awake for half as long. It returns the shares of pieces that took the link, and that were asked for.
func stallyHost(longest time.Duration) (overLink, askedFor float64) {
	const links, each, step, pace, length = 200, 4, 10 * time.Millisecond, 150 * time.Millisecond, 30 * time.Second
	type answer struct {
		Response[int]
		offset uint32
	}
	type flying struct {
		to     int
		piece  Piece
		onLink bool
	}
	var (
		r               Receiver[int]
		senders         [links]*Sender
		answers         [links * each]answer
		waiting         []flying
		wakes, drained  time.Duration
		all, tcp, asked float64
	)
	for i := range senders {
		senders[i], _ = confirmed()
		senders[i].send = func([]byte) {}
	}
	dice := rand.New(rand.NewPCG(1, 2))
	for now := step; now < length; now += step {
		for i := range answers {
			if a, s := &answers[i], senders[i/each]; (now/step+time.Duration(i*7%5*3))%(pace/step) == 0 {
				p := Piece{Offset: a.offset, Next: pace, Data: []byte{0}}
				onLink := !s.Add(uint32(i), p, now)
				if a.Owner, a.offset, all = i, a.offset+1, all+1; onLink {
					tcp++
					s.Confirm()
				}
				waiting = append(waiting, flying{i, p, onLink})
			}
		}
		if now >= drained && time.Duration(dice.Int64N(int64(time.Second/2))) < step {
			wakes = now + time.Duration(dice.Int64N(int64(longest)))
			drained = wakes + (wakes-now)/2 + step
		}
		if now < wakes {
			continue
		}
		if now >= drained {
			for _, f := range waiting {
				if a := &answers[f.to]; !f.onLink && r.NoteDatagram(&a.Response, f.piece) {
					senders[f.to/each].Late()
				}
				_ = r.Take(&answers[f.to].Response, f.piece, now, func([]byte, bool) {})
			}
			waiting = waiting[:0]
		}
		r.Overdue(now, func(i int, missing Range) {
			asked++
			senders[i/each].Resend(uint32(i), missing, now, func(Piece) {})
		})
	}
	return tcp / all, asked / all
}

func TestAHostThatStallsAsksForLittleAndSendsNoNodeBackToItsLink(t *testing.T) {
	for longest, mostAsked := range map[time.Duration]float64{100 * time.Millisecond: 0.01, 600 * time.Millisecond: 0.2} {
		if overLink, askedFor := stallyHost(longest); overLink > 0 || askedFor > mostAsked {
			t.Errorf("with stalls of up to %v, %.3f of the pieces took the link, and %.3f were asked for", longest, overLink, askedFor)
		}
	}
}
