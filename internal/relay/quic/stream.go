package quic

// fullBuffer is how many unsent bytes make Write ask for a pause.
const fullBuffer = 32 << 10

// A Stream is a flow of bytes in one direction or both. Its methods do nothing to a half that has ended.
type Stream struct {
	conn    *Conn
	handler StreamHandler
	id      uint64
	// live has Reading until the handler has had the last byte, and Writing until the peer has acknowledged it.
	// Cutting a half short ends it too.
	live Half

	out       sendBuffer
	sendLimit uint64
	reset     bool // out is discarded
	full      bool // the handler awaits Drained
	hurried   bool // until all that was written has been sent

	in   recvBuffer
	flow inflow
	// sized says that flow.highest is the stream's final size. Until then the stream is kept, to count what comes.
	sized bool
	held  bool
}

// An inflow is the receiver's side of flow control, for a stream or for a connection.
type inflow struct {
	// The peer has sent up to highest and may send up to limit. The bytes up to consumed take no more memory.
	consumed, highest, limit uint64
}

// extend moves the limit once a quarter of the window is used, and reports whether it did.
func (f *inflow) extend(window uint64) bool {
	if f.limit-f.consumed >= window-window/4 {
		return false
	}
	f.limit = f.consumed + window
	return true
}

// Conn returns the stream's connection.
func (s *Stream) Conn() *Conn { return s.conn }

func (s *Stream) writable() bool { return s.live&Writing != 0 && !s.out.fin && s.conn.ending == nil }

// Write copies p, which leaves at the next Flush if the windows allow. It reports whether so much is now waiting that
// the caller should pause until Drained.
func (s *Stream) Write(p []byte) (full bool) {
	if !s.writable() {
		return false
	}
	s.out.write(p)
	s.conn.written = true
	s.conn.wake()
	s.full = s.full || s.Buffered() > fullBuffer
	return s.full
}

// Hurry says that somebody is waiting for the bytes that have yet to be sent. The peer is made to acknowledge the last
// of them at once, so that their loss is repaired after about a round trip, without the delay of its acknowledgements.
func (s *Stream) Hurry() { s.hurried = s.Buffered() > 0 }

// Buffered returns how many of the written bytes have not yet been sent.
func (s *Stream) Buffered() int { return int(s.out.size - s.out.sent()) }

// Close says that all has been written.
func (s *Stream) Close() {
	if s.writable() {
		s.out.fin = true
		s.conn.wake()
	}
}

// Reset gives up writing, and discards what the peer has not acknowledged.
func (s *Stream) Reset(code uint64) {
	if s.live&Writing != 0 {
		s.conn.queue(control{kind: resetStreamFrame, stream: s.id, value: code, offset: s.out.sent()})
		s.cut(Writing)
	}
}

// StopSending gives up reading. It costs no packet if the stream's end has come.
func (s *Stream) StopSending(code uint64) {
	if s.live&Reading != 0 {
		if s.cut(Reading); !s.sized {
			s.conn.queue(control{kind: stopSendingFrame, stream: s.id, value: code})
		}
	}
}

// Hold stops giving the peer credit for the bytes that the handler gets. At most a Window more will come, on all of
// the connection's held streams together.
func (s *Stream) Hold() { s.held = true }

// Release undoes Hold, and gives credit for all that came meanwhile.
func (s *Stream) Release() {
	s.held = false
	s.consume()
}

// cut ends those halves that are live, frees their buffers, and returns which they were.
func (s *Stream) cut(halves Half) Half {
	halves &= s.live
	s.live &^= halves
	if halves&Writing != 0 {
		s.out, s.reset, s.full = sendBuffer{}, true, false
	}
	if halves&Reading != 0 {
		s.in = recvBuffer{}
		s.Release()
	}
	s.conn.wake()
	return halves
}

// abort is cut for a cause that the handler does not know of.
func (s *Stream) abort(halves Half) {
	if halves = s.cut(halves); halves != 0 {
		s.handler.Aborted(halves)
	}
}

// consume gives the peer credit for what the handler has had, or will never get.
func (s *Stream) consume() {
	c, upTo := s.conn, s.in.next
	if s.held || c.ending != nil {
		return
	}
	if s.live&Reading == 0 {
		upTo = s.flow.highest
	}
	all, window := &c.streams.flow, uint64(c.e.config.Window)
	all.consumed += upTo - s.flow.consumed
	s.flow.consumed = upTo
	if all.extend(window) {
		c.queue(control{kind: maxDataFrame, value: all.limit})
	}
	if s.live&Reading != 0 && !s.sized && s.flow.extend(window) {
		c.queue(control{kind: maxStreamDataFrame, stream: s.id, value: s.flow.limit})
	}
}

// reach takes note that the peer has sent up to end, and reports whether it was allowed to.
func (s *Stream) reach(end uint64, final bool) bool {
	c, all := s.conn, &s.conn.streams.flow
	more := max(end, s.flow.highest) - s.flow.highest
	switch {
	case s.sized && more > 0 || final && end < s.flow.highest:
		c.violate(codeFinalSize, "a stream's size changed")
	case end > s.flow.limit || all.highest+more > all.limit:
		c.violate(codeFlowControl, "more data than was allowed")
	default:
		s.flow.highest += more
		all.highest += more
		s.sized = s.sized || final
	}
	return c.ending == nil
}

func (s *Stream) takeData(f *frame) {
	if !s.reach(f.offset+uint64(len(f.data)), f.fin) {
		return
	}
	if s.live&Reading != 0 {
		next, ok := s.in.put(f.offset, f.data)
		if !ok {
			s.conn.violate(codeViolation, "too many gaps in a stream")
		}
		s.deliver(next)
	}
	s.consume()
}

// deliver gives the handler the bytes that have just come in order, and all that was kept behind them.
func (s *Stream) deliver(next []byte) {
	for ; s.live&Reading != 0 && s.conn.ending == nil; next = s.in.pop() {
		fin := s.sized && s.in.next == s.flow.highest
		if fin {
			s.live &^= Reading
			s.in = recvBuffer{}
		} else if len(next) == 0 {
			return
		}
		s.handler.Data(next, fin)
	}
}

func (s *Stream) takeFrame(f *frame) {
	switch f.kind {
	case streamFrame:
		s.takeData(f)
	case resetStreamFrame:
		if s.reach(f.offset, true) {
			s.abort(Reading)
			s.consume()
		}
	case stopSendingFrame:
		if s.live&Writing != 0 {
			s.Reset(f.value)
			s.handler.Aborted(Writing)
		}
	case maxStreamDataFrame:
		s.sendLimit = max(s.sendLimit, f.value)
	}
}
