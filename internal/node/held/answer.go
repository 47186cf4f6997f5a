package held

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
	"larchmere.example/blindlot/internal/wire/varint"
)

const (
	// A streamed answer's chunks of up to maxSlabChunk share one allocation, slabChunks at a time.
	slabChunks, maxSlabChunk = 16, 1100
	// sealSlack is the room that a sealer asks for beyond what it writes.
	sealSlack = 8
)

// Head appends what precedes the chunks in every reply.
func (a *Answer[W]) Head(dst []byte) []byte { return append(dst, a.head...) }

// Reserve sets aside the Promised size for an answer whose question has got a slot, or fails with ErrFull.
func (a *Answer[W]) Reserve(now time.Time) error {
	t := a.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if !a.named || a.sealer == nil || a.reserved == Promised {
		return nil
	}
	t.expire(now)
	home := t.room(a.inHome)
	if home == nil {
		return ErrFull
	}
	a.reserve(home)
	return nil
}

// Linger asks that a new answer be kept for a phone that may sleep for so long, and reports whether the extra budget
// has room for that. If the time is over timing.Retention, the finished answer is kept for up to timing.MaxLinger.
// With whole, it is kept from its first chunk for timing.NamedLife, which a node that stops does not wait for.
func (a *Answer[W]) Linger(sleep time.Duration, whole bool) (granted bool) {
	t := a.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if !a.named || !t.extra.fits(Promised) {
		return false
	}
	a.linger, a.whole = sleep, whole
	a.reserve(&t.extra)
	return true
}

// Append seals the next flush of the answer, which is padding if content is empty. It does
// nothing once the answer has ended.
func (a *Answer[W]) Append(content []byte, last bool, now time.Time) {
	a.table.mu.Lock()
	defer a.table.mu.Unlock()
	if a.sealer != nil {
		sealed, _ := a.sealer.Append(a.spare, content, last) // It never fails.
		a.spare = sealed[len(sealed):]
		if !last && cap(a.spare) < len(sealed)+sealSlack && len(sealed) <= maxSlabChunk {
			// The next flushes will most likely have this one's size.
			a.spare = make([]byte, 0, slabChunks*len(sealed)+sealSlack)
			a.chunks = slices.Grow(a.chunks, slabChunks+1)
		}
		a.keep(sealed, last, now)
	}
}

// Pad gives the next flush the room of one with n more bytes.
func (a *Answer[W]) Pad(n int) {
	a.table.mu.Lock()
	defer a.table.mu.Unlock()
	if a.sealer != nil {
		a.sealer.Pad(n)
	}
}

// Fail ends the answer with a last chunk that gives the phone the cause.
func (a *Answer[W]) Fail(cause problem.Code, now time.Time) {
	a.table.mu.Lock()
	defer a.table.mu.Unlock()
	if a.sealer != nil {
		a.keep(a.sealer.AppendFailure(nil, cause), true, now)
	}
}

func (a *Answer[W]) keep(sealed []byte, last bool, now time.Time) {
	a.noteArrivals(now)
	a.unread += len(sealed)
	for len(sealed) > 0 {
		n := firstChunkSize(sealed)
		a.chunks = append(a.chunks, sealed[:n])
		a.size += n + chunkOverhead
		sealed = sealed[n:]
	}
	if last {
		a.size += cap(a.spare)
	}
	a.trim()
	if last {
		a.end(now)
	}
	if last && a.named {
		a.table.expectReader(now.Add(max(servertiming.LateReaderWait, a.linger)))
	}
	a.table.expire(now)
}

// Unread returns the size of the chunks that the newest reader has not been given. The table never drops
// those, so the caller stops appending well before they reach the Promised size. An answer that is kept whole
// counts none while the table has room for it to grow, so that it ends and frees its slot without a reader.
func (a *Answer[W]) Unread() int {
	a.table.mu.Lock()
	defer a.table.mu.Unlock()
	if next := a.size + Promised/2; a.whole && next < maxWhole && (next < Promised || a.table.extra.fits(Promised/2)) {
		return 0
	}
	return a.unread
}

// Read appends the chunks from the one numbered from, until it has added about most bytes.
// It returns the number of the chunk to read next, and whether the answer's last was among
// them. The error is ErrNotHeld if the answer has stopped, or no longer keeps that chunk.
func (a *Answer[W]) Read(dst []byte, from uint32, most int, now time.Time) (out []byte, next uint32, last bool, err error) {
	a.table.mu.Lock()
	defer a.table.mu.Unlock()
	if a.stopped || !a.has(from) {
		return dst, from, false, ErrNotHeld
	}
	rest, full, next := a.chunks[from-a.first:], len(dst)+most, from
	for len(rest) > 0 && len(dst) < full {
		dst = append(dst, rest[0]...)
		rest = rest[1:]
		next++
	}
	a.sent = max(a.sent, next)
	if from <= a.read && a.read < next { // A reader that is further on has been replaced by a resume.
		a.unread -= sizeOf(a.chunks[a.read-a.first : next-a.first])
		a.read = next
		if a.sealer == nil && !a.forgotten {
			a.schedule(now)
		}
	}
	return dst, next, len(rest) == 0 && a.sealer == nil, nil
}

// Stop ends an answer without its last chunk, and drops its chunks. Its secret and counter
// stay, so that no older message can start it again.
func (a *Answer[W]) Stop(now time.Time) {
	a.table.mu.Lock()
	defer a.table.mu.Unlock()
	a.stop(now)
}

// GiveWay stops an answer whose question has not reached the engine, so that the envelope of
// the message r, which Obey has just taken, can start another.
func (a *Answer[W]) GiveWay(r envelope.Resume, now time.Time) {
	a.table.mu.Lock()
	defer a.table.mu.Unlock()
	a.stop(now)
	if a.counter == r.Counter {
		a.counter--
	}
}

func (a *Answer[W]) stop(now time.Time) {
	a.stopped, a.chunks, a.spare, a.size, a.unread = true, nil, nil, 0, 0
	a.end(now)
}

// end also takes an answer that has finished and is now stopped.
func (a *Answer[W]) end(now time.Time) {
	if a.sealer != nil {
		var none W
		a.sealer, a.work, a.endedAt = nil, none, now
		a.heapIndex = unscheduled
	}
	a.settle()
	if !a.forgotten {
		a.schedule(now)
	}
}

// firstChunkSize returns the size of the first of some whole chunks, with its prefix.
func firstChunkSize(chunks []byte) int {
	var length varint.Scanner
	n, rest, _ := length.Scan(chunks)
	if n == 0 {
		return len(chunks)
	}
	return len(chunks) - len(rest) + int(n)
}
