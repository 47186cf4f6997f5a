package journal

import (
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// Complete adds digests to the reply that has granted a peer's Copy. It returns false if the request's end is not
// in this journal. After an error, part of the journal has gone bad.
func (j *Journal) Complete(req core.Request, reply *core.Reply) (held bool, _ error) {
	j.removing.RLock()
	defer j.removing.RUnlock()
	j.mu.Lock()
	from, end := j.resume(req.From)
	reply.Facts.Close(j.state.Floors)
	last, held := j.last().Segment, req.Until.Writer == j.writer
	j.mu.Unlock()
	if !held {
		return false, nil
	}
	reply.Batches = nil
	if req.Until.Segment == from.Segment && req.Until.Writer == from.Writer {
		end = min(end, req.Until.Offset)
	}
	if from.Segment <= req.Until.Segment && from.Offset < end {
		offset, left := int(from.Offset), int(end-from.Offset)
		data, err := j.read(from.Segment, offset, min(left, max(j.config.ExtractSize, frameHead)), nil)
		if size := frameSize(data); err == nil && size > len(data) && size <= left {
			data, err = j.read(from.Segment, offset, size, nil)
		}
		if err != nil {
			return false, err
		}
		offset, err = openBatches(data, from.Segment, offset, reply.Facts.Floors, func(b core.Batch) {
			reply.Batches = merge(reply.Batches, b, len(data)/8)
		})
		if err != nil {
			return false, err
		}
		from.Offset = uint32(offset)
	}
	reply.Next = from
	reply.Done = from.Segment > req.Until.Segment ||
		from.Offset >= end && (from.Segment == req.Until.Segment || from.Segment == last)
	return true, nil
}

// Scrub reads from the disk itself the next segment, in turn, and returns its size. After an error, that segment has gone bad.
func (j *Journal) Scrub() (int, error) {
	j.removing.RLock()
	defer j.removing.RUnlock()
	j.mu.Lock()
	i := max(0, slices.IndexFunc(j.segments, func(s segment) bool { return s.end.Segment > j.scrubbed }))
	end := j.segments[i].end
	j.scrubbed = end.Segment
	full := end != j.last()
	j.mu.Unlock()

	// The segment in use stays cached, or the next commit would have to read before it writes.
	if full {
		if err := j.config.Disk.Uncache(end.Segment); err != nil {
			return 0, err
		}
	}
	_, err := j.readBatches(end, nil, core.Floors{}, func(core.Batch) {})
	return int(end.Offset), err
}

// merge copies b into the batch of its epoch. The first batch is likely the largest, so it gets room for most digests.
func merge(batches []core.Batch, b core.Batch, most int) []core.Batch {
	i := slices.IndexFunc(batches, func(have core.Batch) bool { return have.Epoch == b.Epoch })
	if i < 0 {
		i = len(batches)
		batches = append(batches, core.Batch{Epoch: b.Epoch})
		if i == 0 {
			batches[i].Digests = make([]uint64, 0, most)
		}
	}
	batches[i].Digests = append(batches[i].Digests, b.Digests...)
	return batches
}

// resume returns where a peer that holds a history up to p should go on, and the
// end of that segment. The peer's history and ours are the same as far as p's writer
// goes in both. If we have lost that writer's segments, the peer starts again.
func (j *Journal) resume(p core.Position) (from core.Position, end uint32) {
	i := len(j.segments) - 1
	for i >= 0 && (j.segments[i].end.Writer != p.Writer || j.segments[i].end.Segment > p.Segment) {
		i--
	}
	if i >= 0 {
		s := j.segments[i].end
		if s.Segment == p.Segment && p.Offset < s.Offset {
			return p, s.Offset
		}
		if i == len(j.segments)-1 {
			return s, s.Offset
		}
	}
	s := j.segments[i+1].end
	return core.Position{Writer: s.Writer, Segment: s.Segment}, s.Offset
}

// read returns bytes that are known to be there.
func (j *Journal) read(segment uint64, offset, n int, buf []byte) ([]byte, error) {
	data, err := j.config.Disk.Read(segment, offset, n, buf)
	if err == nil && len(data) < n {
		err = fmt.Errorf("segment %d of the ledger journal has been cut short", segment)
	}
	return data, err
}

// readBatches passes on the open epochs' digests in the segment that ends at end. It reads into buf, and returns that.
func (j *Journal) readBatches(end core.Position, buf []byte, floors core.Floors, each func(core.Batch)) ([]byte, error) {
	data, err := j.read(end.Segment, 0, int(end.Offset), buf)
	if err != nil {
		return data, err
	}
	reached, err := openBatches(data, end.Segment, 0, floors, each)
	if err == nil && reached != len(data) {
		err = fmt.Errorf("segment %d of the ledger journal is corrupt at byte %d", end.Segment, reached)
	}
	return data, err
}

// openBatches passes on the open epochs' digests in data, which holds durable
// frames from offset on. Only a frame after the first may be cut off by its end.
func openBatches(data []byte, segment uint64, offset int, floors core.Floors, each func(core.Batch)) (end int, err error) {
	_, end, err = scan(data, segment, offset, func(c core.Commit) {
		for _, b := range c.Batches {
			if !floors.Closed(b.Epoch) {
				each(b)
			}
		}
	})
	rest := data[end-offset:]
	if cutOff := len(rest) < frameHead || frameSize(rest) > len(rest); err == nil && (end == offset || !cutOff) {
		err = fmt.Errorf("segment %d of the ledger journal is corrupt at byte %d", segment, end)
	}
	return end, err
}
