package quic

import (
	"encoding/binary"
	"reflect"
	"unsafe"
)

// A connection has left the processor's caches by its next chunk, and again by that chunk's acknowledgement. Handling
// either then waits for memory a dozen times, one after another. This file reads that memory ahead, a batch of connections
// at a time, so that the waits overlap. It changes nothing that an endpoint does. journal/relay-tail.md has the gain.

const (
	cacheLine = 64
	// maxPrefetched connections fit in any processor's second cache.
	maxPrefetched = 64
)

// A prefetcher holds one batch.
type prefetcher struct {
	conns []*Conn
	// sink keeps the compiler from dropping the reads. Nothing looks at it.
	sink byte
}

// Expect tells a server that Receive is about to get these datagrams.
func (e *Endpoint) Expect(datagrams [][]byte) {
	var last uint64
	for _, d := range datagrams {
		if len(d) <= serverIDSize || d[0]&longBit != 0 {
			continue
		}
		if id := binary.BigEndian.Uint64(d[1:]); id != last {
			e.prefetcher.add(e.server.byID[id])
			last = id
		}
	}
	e.prefetcher.fetch(Reading)
}

// prefetchWritten is for the connections that are about to send what their streams were given.
func (e *Endpoint) prefetchWritten() {
	for _, c := range e.dirty {
		if c.written {
			c.written = false
			e.prefetcher.add(c)
		}
	}
	e.prefetcher.fetch(Writing)
}

func (p *prefetcher) add(c *Conn) {
	if c != nil && len(p.conns) < maxPrefetched {
		p.conns = append(p.conns, c)
	}
}

// fetch empties the batch. Each pass follows the pointers that the one before has fetched.
func (p *prefetcher) fetch(half Half) {
	keysOf := func(c *Conn) *keys {
		if half == Reading {
			return c.app.rx
		}
		return c.app.tx
	}
	var sum byte
	for _, c := range p.conns {
		sum |= touch(c)
	}
	for _, c := range p.conns {
		sum |= touch(keysOf(c)) | touch(c.streamRoom[0])
	}
	for _, c := range p.conns {
		if k := keysOf(c); k != nil {
			sum |= touch(k.aead) | touch(k.header)
		}
	}
	clear(p.conns)
	p.conns, p.sink = p.conns[:0], sum
}

// touch reads a byte from each cache line of what x points to, unless it is nil or no pointer. The ciphers' types are not exported.
func touch(x any) (sum byte) {
	v := reflect.ValueOf(x)
	if v.Kind() != reflect.Pointer || v.IsNil() {
		return 0
	}
	memory := unsafe.Slice((*byte)(v.UnsafePointer()), v.Type().Elem().Size())
	for i := 0; i < len(memory); i += cacheLine {
		sum |= memory[i]
	}
	return sum
}
