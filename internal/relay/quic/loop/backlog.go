package loop

import (
	"bytes"
	"time"
)

const (
	// A loop is behind once a datagram has waited for backlogAfter. One that is nearly full often has shorter queues,
	// and a phone that was refused at once would meet the same queue at its second try.
	backlogAfter = 50 * time.Millisecond
	// Such a loop reads up to readsAhead batches for each that it takes from its backlog. So hellos cannot shut the rest out.
	readsAhead, backlogBatch = 3, 16
	// Past either of these bounds, datagrams stay in the socket.
	maxBacklog, maxBacklogBytes = 8 << 10, 4 << 20
)

// A backlog lets a loop that is behind answer hellos at once. It reads the socket ahead, and keeps the other datagrams in order.
//
// A phone whose hello waits with those repeats it, dials TCP and asks a second time, which costs far more than its refusal.
type backlog struct {
	kept  []datagram // oldest first
	bytes int
	batch []datagram
}

// read is that of a socket, with handshakes' datagrams put first if the loop is behind. Each of those then has the time of the
// oldest datagram that it has overtaken, since that is the wait by which admission must judge it.
func (b *backlog) read(from socket, now int64) (datagrams []datagram, more bool, err error) {
	if more = true; b.hasRoom() {
		datagrams, more, err = from.read()
	}
	if len(b.kept) == 0 && (!more || now-datagrams[0].arrived < int64(backlogAfter) || datagrams[0].arrived == 0) {
		b.kept, b.batch = nil, nil
		return datagrams, more, err
	}
	b.batch = b.batch[:0]
	b.sort(datagrams)
	for reads := 1; reads < readsAhead && more && b.hasRoom(); reads++ {
		datagrams, more, err = from.read()
		b.sort(datagrams)
	}
	due := b.kept[:min(len(b.kept), backlogBatch)]
	for i := range due {
		b.bytes -= len(due[i].data)
	}
	b.batch, b.kept = append(b.batch, due...), b.kept[len(due):]
	clear(due)
	return b.batch, more || len(b.kept) > 0, err
}

func (b *backlog) hasRoom() bool { return len(b.kept) < maxBacklog && b.bytes < maxBacklogBytes }

// sort copies each datagram into the next batch if it is a handshake's, and otherwise keeps it.
func (b *backlog) sort(datagrams []datagram) {
	for _, d := range datagrams {
		if d.data = bytes.Clone(d.data); !d.isOpening() {
			b.kept, b.bytes = append(b.kept, d), b.bytes+len(d.data)
			continue
		}
		if len(b.kept) > 0 {
			d.arrived = b.kept[0].arrived
		}
		b.batch = append(b.batch, d)
	}
}
