package journal

import (
	"errors"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// A damage is a reason not to trust what the disk holds.
type damage string

func (d damage) Error() string { return string(d) }

// Open loads the disk into a new replica, starts it, and begins its run's segment.
//
// A disk that is empty or corrupt is not an error. The replica then starts with
// no digests, marked as damaged, and the string says why.
func Open(config Config, r *core.Replica) (*Journal, string, error) {
	j := &Journal{config: config, run: r.Run()}
	numbers, err := config.Disk.List()
	if err != nil {
		return nil, "", err
	}
	var next uint64
	var why damage
	switch counts, err := j.check(numbers); {
	case errors.As(err, &why):
		// Nothing is removed until the new segment, which disowns the others
		// and records the damage in one write, is durable.
		j.segments, j.garbage = nil, numbers
		j.state = core.State{Facts: j.state.Facts, Damaged: true}
		next = slices.Max(append([]uint64{0}, numbers...)) + 1
	case err != nil:
		return nil, "", err
	default:
		if next, err = j.load(numbers, counts, r); err != nil {
			return nil, "", err
		}
	}
	if err := j.begin(next); err != nil {
		return nil, "", errors.Join(err, j.Close())
	}
	r.Start(j.state)
	return j, string(why), nil
}

// check reads the whole disk into j.segments and j.state, and counts digests.
func (j *Journal) check(numbers []uint64) (map[core.Epoch]int, error) {
	counts := map[core.Epoch]int{}
	var buf []byte
	var later header
	// Newest first: each header says where the segment before it must end.
	for _, number := range slices.Backward(numbers) {
		newest := len(j.segments) == 0
		if !newest && number != later.previous.Segment {
			break
		}
		data, err := j.config.Disk.Read(number, 0, -1, buf)
		if err != nil {
			return nil, err
		}
		if buf = data; !newest {
			data = data[:min(len(data), int(later.previous.Offset))]
		}
		var s segment
		h, end, err := scan(data, number, 0, func(c core.Commit) {
			s.note(c.Batches)
			for _, b := range c.Batches {
				counts[b.Epoch] += len(b.Digests)
			}
			if newest {
				if c.State != nil {
					j.state = *c.State
				}
				j.state.Marks[j.config.Index] = c.Mark
			}
		})
		s.end = core.Position{Run: h.run, Segment: number, Offset: uint32(end)}
		switch {
		case err != nil:
			return nil, err
		case end > 0 && (h.shard != j.config.Shard || int(h.index) != j.config.Index):
			return nil, fmt.Errorf("the data folder is that of replica %d of shard %d, not replica %d of shard %d",
				h.index, h.shard, j.config.Index, j.config.Shard)
		case newest && !unfinished(data, number, end), !newest && s.end != later.previous:
			return nil, damage(fmt.Sprintf("segment %d is corrupt at byte %d", number, end))
		case end == 0:
			continue // a spare
		case !newest:
			h.first = later.first
		}
		j.segments, later = append(j.segments, s), h
		if number == h.first {
			slices.Reverse(j.segments)
			return counts, nil
		}
	}
	if len(j.segments) == 0 {
		return nil, damage("the data folder holds no journal")
	}
	return nil, damage(fmt.Sprintf("segment %d is missing", later.previous.Segment))
}

// load replays a journal that passed check, and returns the next segment's number.
func (j *Journal) load(numbers []uint64, counts map[core.Epoch]int, r *core.Replica) (uint64, error) {
	for e, n := range counts {
		if !j.state.Floors.Closed(e) {
			r.Reserve(e, n)
		}
	}
	var buf []byte
	for _, s := range j.segments {
		var err error
		buf, err = j.read(s.end.Segment, 0, int(s.end.Offset), buf)
		if err == nil {
			_, err = openBatches(buf, s.end.Segment, 0, j.state.Floors, r.Replay)
		}
		if err != nil {
			return 0, err
		}
	}
	first, last := j.segments[0].end, j.segments[len(j.segments)-1].end
	for _, number := range numbers {
		if number < first.Segment {
			j.garbage = append(j.garbage, number)
		} else if number > last.Segment {
			if err := j.config.Disk.Remove(number); err != nil {
				return 0, err
			}
		}
	}
	// The last run may have died between a write and its sync.
	return last.Segment + 1, j.config.Disk.Seal(last.Segment, int(last.Offset))
}

// scan passes on the intact commits that start data, which lies at offset in its
// segment, and returns the offset at which they end.
func scan(data []byte, segment uint64, offset int, each func(core.Commit)) (first header, end int, err error) {
	for end = offset; ; {
		h, c, size, err := decodeFrame(data[end-offset:], segment, end)
		if errors.Is(err, errBroken) {
			return first, end, nil
		} else if err != nil {
			return first, end, err
		}
		if end == 0 {
			first = h
		}
		each(c)
		end += size
	}
}
