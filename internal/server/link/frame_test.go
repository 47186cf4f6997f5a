package link

import (
	"testing"

	"larchmere.example/blindlot/internal/wire/problem"
)

type counter struct{ bytes *int }

func (c counter) Data(_ *Batch, p []byte, _ bool) { *c.bytes += len(p) }
func (counter) Drained(*Batch)                    {}
func (counter) Closed(*Batch, *problem.Error)     {}

func FuzzFrames(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, frameData|flagOpen, 1, []byte("ab")), frameData|flagLast, 1, []byte("c")))
	f.Add(appendFrame(appendFrame(appendFrame(nil, frameData|flagOpen, 1, nil), frameCredit, 1, []byte{0, 0, 1, 0}), frameReset, 1, []byte("busy no slot")))
	f.Add(appendFrame(appendFrame(nil, framePing, 0, nil), frameNotice, 0, []byte{1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		delivered := 0
		// With writing set, replies stay queued, so the link needs no connection.
		l := &Link{streams: map[uint32]*stream{}, writing: true, opts: Options{Accept: func(Stream) Receiver { return counter{&delivered} }}}
		rest, err := l.dispatchAll(new(Batch), data)
		if delivered+len(rest) > len(data) || (err == nil && len(rest) >= headerSize+MaxFrame) {
			t.Errorf("of %d bytes, %d were delivered and %d left", len(data), delivered, len(rest))
		}
	})
}
