package link

import (
	"testing"

	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/wire/problem"
)

// An ender fails its test if anything follows the end of its stream.
type ender struct {
	t     *testing.T
	ended bool
}

func (e *ender) event(ends bool) {
	if e.ended {
		e.t.Error("a stream that had ended was told more")
	}
	e.ended = ends
}

func (e *ender) Data(_ *Batch, _ []byte, last bool) { e.event(last) }
func (e *ender) Drained(*Batch)                     { e.event(false) }
func (e *ender) Closed(*Batch, *problem.Error)      { e.event(true) }

// Whatever the side that was dialled sends, and wherever that is cut, each stream ends at most once
// and is then forgotten.
func FuzzAnswers(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, frameData, 1, []byte("ab")), frameData|flagLast, 1, []byte("c")), uint16(9))
	f.Add(appendFrame(appendFrame(appendFrame(nil, frameCredit, 2, []byte{0, 0, 1, 0}), frameReset, 2, []byte("busy")), frameData, 2, nil), uint16(0))
	f.Fuzz(func(t *testing.T, data []byte, cut uint16) {
		l := &Link{sock: new(sock.Conn), streams: map[uint32]*stream{}, writing: true}
		enders := []*ender{{t: t}, {t: t}, {t: t}}
		for _, e := range enders {
			l.Open(e).Send(nil, []byte("question"), false)
		}
		l.streams[2].ahead, l.streams[2].congested = Window, true

		first := min(int(cut), len(data))
		if rest, err := l.dispatchAll(new(Batch), data[:first]); err == nil {
			l.dispatchAll(new(Batch), data[first-len(rest):])
		}
		open := 0
		for _, e := range enders {
			if !e.ended {
				open++
			}
		}
		if l.Streams() != open {
			t.Errorf("the link holds %d streams, and %d are open", l.Streams(), open)
		}
	})
}
