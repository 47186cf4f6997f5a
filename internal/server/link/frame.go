package link

import (
	"encoding/binary"
	"errors"
	"strings"

	"larchmere.example/blindlot/internal/wire/problem"
)

// A frame is one byte of type and flags, three of payload length, four of
// stream number, and the payload.
const (
	headerSize = 8
	// MaxFrame is the largest payload. A Send of no more arrives in one piece.
	MaxFrame = 32 << 10

	frameData   = 0
	frameCredit = 1
	frameReset  = 2
	framePing   = 3
	framePong   = 4
	frameNotice = 5

	typeMask  = 0x0f
	flagOpen  = 0x10 // on a stream's first data frame
	flagLast  = 0x20 // on the last in one direction
	flagPaced = 0x40 // on data that was sent with a paced Batch
)

var errProtocol = errors.New("link: the peer broke the protocol")

func appendFrame(dst []byte, kind byte, id uint32, payload []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, uint32(kind)<<24|uint32(len(payload)))
	dst = binary.BigEndian.AppendUint32(dst, id)
	return append(dst, payload...)
}

// receive reads frames into a small buffer, since a gateway has thousands of
// quiet links, and borrows a larger one while there is more than fits.
func (l *Link) receive(b *Batch) error {
	small := make([]byte, 4<<10)
	buf, filled := small, 0
	var borrowed *Buffer
	for {
		n, err := l.conn.Read(buf[filled:])
		if n == 0 && err != nil {
			return err
		}
		if w := l.opts.Watcher; w != nil {
			l.heardAt.Store(w.ticks.Load())
		}
		l.reads.Add(1)
		if l.suspect.Load() {
			l.suspect.Store(false)
		}
		filled += n
		rest, err := l.dispatchAll(b, buf[:filled])
		if err != nil {
			return err
		}
		switch {
		case borrowed == nil && filled == len(small) && len(rest) > 0:
			borrowed = GetBuffer(2 * MaxFrame)
			buf = borrowed.B[:cap(borrowed.B)]
		case borrowed != nil && len(rest) == 0:
			borrowed.Free()
			borrowed, buf = nil, small
		}
		filled = copy(buf, rest)
	}
}

// dispatchAll acts on the whole frames in p and returns what is left.
func (l *Link) dispatchAll(b *Batch, p []byte) (rest []byte, err error) {
	for len(p) >= headerSize {
		size := int(binary.BigEndian.Uint32(p) & 0xffffff)
		if size > MaxFrame {
			return nil, errProtocol
		}
		end := headerSize + size
		if len(p) < end {
			break
		}
		if err := l.dispatch(b, p[0], binary.BigEndian.Uint32(p[4:]), p[headerSize:end:end]); err != nil {
			return nil, err
		}
		p = p[end:]
	}
	return p, nil
}

// dispatch ignores frames for streams that have ended, which may cross the frame that ended them.
func (l *Link) dispatch(b *Batch, kind byte, id uint32, p []byte) error {
	switch kind & typeMask {
	case frameData:
		if kind&flagOpen != 0 {
			if err := l.accept(id); err != nil {
				return err
			}
		}
		b.Paced = kind&flagPaced != 0
		l.deliver(b, id, p, kind&flagLast != 0)
		b.Paced = false
	case frameCredit:
		if len(p) != 4 {
			return errProtocol
		}
		l.credit(b, id, int(binary.BigEndian.Uint32(p)))
	case frameReset:
		l.mu.Lock()
		s := l.streams[id]
		if s != nil {
			s.end()
		}
		l.mu.Unlock()
		if s != nil {
			code, detail, _ := strings.Cut(string(p), " ")
			s.receiver.Closed(b, problem.Received(code, detail))
		}
	case framePing:
		l.mu.Lock()
		l.put(framePong, 0, nil)
		l.release(b)
	case framePong:
		l.gotPong()
	case frameNotice:
		if l.opts.Notice != nil {
			l.opts.Notice(b, p)
		}
	default:
		return l.extend(b, kind, id, p)
	}
	return nil
}

func (l *Link) accept(id uint32) error {
	l.mu.Lock()
	taken := l.streams[id] != nil
	l.mu.Unlock()
	if taken || l.opts.Accept == nil {
		return errProtocol
	}
	s := &stream{link: l, id: id}
	s.receiver = l.opts.Accept(s)
	l.mu.Lock()
	defer l.mu.Unlock()
	if !s.ended {
		l.streams[id] = s
		l.wake()
	}
	return nil
}
