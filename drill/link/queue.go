package link

import "bytes"

// A queue holds the bytes that are crossing a link one way, and those that have crossed and not been taken.
type queue struct {
	bytes.Buffer
	packets fifo[packet] // on their way
}

// A packet is a datagram, or a run of TCP's segments.
type packet struct {
	arrival moment
	size    int
}

// keptBytes is the largest buffer that an empty queue keeps.
const keptBytes = 16 << 10

// take removes the next n bytes, which stay valid until the next write.
func (q *queue) take(n int) []byte {
	p := q.Next(n)
	if q.Len() == 0 && q.Cap() > keptBytes {
		q.Buffer = bytes.Buffer{}
	}
	return p
}

// next returns when the first packet arrives.
func (q *queue) next() moment {
	if q.packets.len() == 0 {
		return never
	}
	return q.packets.first().arrival
}

// A fifo is a first-in, first-out list that uses its memory again.
type fifo[T any] struct {
	items []T
	head  int
}

func (f *fifo[T]) len() int { return len(f.items) - f.head }

func (f *fifo[T]) first() T { return f.items[f.head] }

func (f *fifo[T]) push(item T) {
	if len(f.items) == cap(f.items) && f.head >= f.len() {
		f.items = f.items[:copy(f.items, f.items[f.head:])]
		f.head = 0
	}
	f.items = append(f.items, item)
}

func (f *fifo[T]) pop() T {
	f.head++
	return f.items[f.head-1]
}
