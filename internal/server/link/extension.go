package link

// This file lets another package add frame types, and carry some of a stream's bytes beside the link, as package datagram does.

func (l *Link) extend(b *Batch, kind byte, stream uint32, p []byte) error {
	if l.opts.Frame == nil {
		return nil
	}
	b.Paced = kind&flagPaced != 0
	err := l.opts.Frame(b, kind&typeMask, stream, p)
	b.Paced = false
	return err
}

// SendFrame sends at most MaxFrame bytes to the peer's Options.Frame. kind is from 6 to 15.
func (l *Link) SendFrame(b *Batch, kind byte, stream uint32, p []byte) {
	if b.IsPaced() {
		kind |= flagPaced
	}
	l.mu.Lock()
	l.put(kind, stream, p)
	l.release(b)
}

// SendFrameLater is SendFrame for a frame that is worth no packet of its own. It has no stream, and leaves with the link's next write.
func (l *Link) SendFrameLater(kind byte, p []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.put(kind, 0, p)
}

// Streams returns the number of open streams.
func (l *Link) Streams() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.streams)
}

// Export derives a secret that only the link's two ends know, as RFC 8446's exporter does.
func (l *Link) Export(label string, context []byte, length int) ([]byte, error) {
	state := l.conn.ConnectionState()
	return state.ExportKeyingMaterial(label, context, length)
}

// NumberOf returns the number under which a link's stream travels.
func NumberOf(s Stream) uint32 { return s.(*stream).id }

// CountSent is Stream.Send for bytes that the caller has carried by itself. They count against the stream's window all the same.
func CountSent(b *Batch, of Stream, size int, last bool) (congested bool) {
	s := of.(*stream)
	s.link.mu.Lock()
	if !s.ended {
		s.advance(size)
	}
	return s.afterSend(b, last)
}

// CountReceived counts bytes of a response that came in no data frame, and returns the Receiver of their stream.
// It returns nil if the stream has ended, or has now overrun its window. Such a stream gets its credit from Credit.
func (l *Link) CountReceived(id uint32, size int) Receiver {
	l.mu.Lock()
	s := l.streams[id]
	if s == nil {
		l.mu.Unlock()
		return nil
	}
	if !s.count(nil, size) {
		return nil
	}
	l.mu.Unlock()
	return s.receiver
}

// Credit lets the peer send so many more bytes, on a stream that the caller holds.
func Credit(b *Batch, of Stream, size int) {
	s := of.(*stream)
	s.link.mu.Lock()
	if !s.ended {
		s.putCredit(size)
	}
	s.link.release(b)
}

// Finish ends a stream whose response's last byte came in no data frame.
func Finish(of Stream) {
	s := of.(*stream)
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if !s.ended {
		s.end()
	}
}

// HeardBeside notes a sign of life that did not come over the link. It spares open streams their probes. For a stream that the peer
// may not have read, it counts only if the peer's kernel has acknowledged everything, and for at most Patience.Open.
func (l *Link) HeardBeside() {
	if !l.heardBeside.Load() { // A store would wait for the cache.
		l.heardBeside.Store(true)
	}
}

var zeros [MaxFrame]byte

// Pad sends so many bytes on stream 0, which is never opened. The peer ignores them.
func (l *Link) Pad(b *Batch, size int) {
	for ; size > 0; size -= MaxFrame {
		l.mu.Lock()
		l.put(frameData, 0, zeros[:min(size, MaxFrame)])
		l.release(b)
	}
}
