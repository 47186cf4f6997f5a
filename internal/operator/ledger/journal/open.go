package journal

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/operator/ledger/digestset"
)

// A damage is a reason not to trust what the disk holds.
type damage string

func (d damage) Error() string { return string(d) }

// Open loads the disk into a new replica, starts it, and begins a segment of its own.
//
// A disk that is empty or corrupt is not an error. The replica then starts with
// no digests, marked as damaged, and the string says why.
func Open(config Config, r *core.Replica) (*Journal, string, error) {
	j := &Journal{config: config, writer: uint64(r.Run())}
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
	r.Start(j.state, j.head)
	return j, string(why), nil
}

// A reading is what one segment's file holds.
type reading struct {
	segment
	header header
	state  core.State
	counts map[core.Epoch]int
	// unfinished says that what follows the intact frames is no more than a crash leaves.
	unfinished bool
	err        error
}

// check reads the whole disk into j.segments and j.state, and counts digests.
func (j *Journal) check(numbers []uint64) (map[core.Epoch]int, error) {
	readings := make([]reading, len(numbers))
	inParallel(len(numbers), func(i int, buf []byte) []byte {
		data, err := j.config.Disk.Read(numbers[i], 0, -1, buf)
		readings[i] = j.examine(numbers[i], data)
		readings[i].err = cmp.Or(err, readings[i].err)
		return data
	})
	counts := map[core.Epoch]int{}
	var later header
	// Newest first: each header says where the segment before it must end.
	for _, r := range slices.Backward(readings) {
		h, number := r.header, r.end.Segment
		newest := len(j.segments) == 0
		if !newest && number != later.previous.Segment {
			break
		}
		if newest {
			j.state = r.state
		}
		switch {
		case errors.Is(r.err, syscall.EIO):
			// A bad sector. Any other failure, such as a wrong owner, leaves the journal as it is.
			return nil, damage(fmt.Sprintf("segment %d cannot be read: %v", number, r.err))
		case r.err != nil:
			return nil, r.err
		case r.end.Offset > 0 && (h.shard != j.config.Shard || int(h.index) != j.config.Index):
			return nil, fmt.Errorf("the data folder is that of replica %d of shard %d, not replica %d of shard %d",
				h.index, h.shard, j.config.Index, j.config.Shard)
		case r.end.Offset > 0 && h.shape != j.config.Shape:
			return nil, fmt.Errorf("the data folder is that of a shard of %d replicas, and the config lists %d: a shard keeps its size, so add a new one",
				h.shape.Replicas(), j.config.Shape.Replicas())
		case newest && !r.unfinished, !newest && r.end != later.previous:
			return nil, damage(fmt.Sprintf("segment %d is corrupt at byte %d", number, r.end.Offset))
		case r.end.Offset == 0:
			continue // a spare
		case !newest:
			h.first = later.first
		}
		for e, n := range r.counts {
			counts[e] += n
		}
		j.segments = append(j.segments, r.segment)
		later = h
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

func (j *Journal) examine(number uint64, data []byte) reading {
	r := reading{counts: map[core.Epoch]int{}}
	var end int
	r.header, end, r.err = scan(data, number, 0, func(c core.Commit) {
		r.note(c.Batches)
		for _, b := range c.Batches {
			r.counts[b.Epoch] += len(b.Digests)
		}
		if c.State != nil {
			r.state = *c.State
		}
		if r.state.Life == 0 {
			r.state.Marks[j.config.Index] = c.Mark
		}
	})
	r.end = core.Position{Writer: r.header.writer, Segment: number, Offset: uint32(end)}
	r.unfinished = unfinished(data, number, end)
	return r
}

// maxReaders bounds the segments that are in memory at once.
const maxReaders = 8

// inParallel calls read with each index below n, and with the buffer that an earlier call returned.
func inParallel(n int, read func(i int, buf []byte) []byte) {
	var next atomic.Int64
	var readers sync.WaitGroup
	for range min(n, maxReaders, runtime.GOMAXPROCS(0)) {
		readers.Go(func() {
			var buf []byte
			for i := int(next.Add(1)); i <= n; i = int(next.Add(1)) {
				buf = read(i-1, buf)
			}
		})
	}
	readers.Wait()
}

// load replays a journal that passed check, and returns the next segment's number.
func (j *Journal) load(numbers []uint64, counts map[core.Epoch]int, r *core.Replica) (uint64, error) {
	loaders := map[core.Epoch]*digestset.Loader{}
	for e, n := range counts {
		if !j.state.Floors.Closed(e) && e.Kind != core.Claims {
			loaders[e] = digestset.NewLoader(n)
		}
	}
	var claims sync.Mutex
	errs := make([]error, len(j.segments))
	inParallel(len(j.segments), func(i int, buf []byte) []byte {
		var batches []core.Batch
		buf, errs[i] = j.readBatches(j.segments[i].end, buf, j.state.Floors, func(b core.Batch) { batches = merge(batches, b, int(j.segments[i].end.Offset)/8) })
		for _, b := range batches {
			if b.Epoch.Kind != core.Claims {
				loaders[b.Epoch].Add(b.Digests)
				continue
			}
			claims.Lock()
			r.LoadClaims(b)
			claims.Unlock()
		}
		return buf
	})
	for e, loader := range loaders {
		r.Load(e, loader.Finish())
	}
	if err := errors.Join(errs...); err != nil {
		return 0, err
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
	// The last process may have died between a write and its sync.
	return last.Segment + 1, j.config.Disk.Seal(last.Segment, int(last.Offset))
}

// scan passes on the intact commits that start data, which lies at offset in its
// segment, and returns the offset at which they end. Each commit's batches are overwritten by the next.
func scan(data []byte, segment uint64, offset int, each func(core.Commit)) (first header, end int, err error) {
	var c core.Commit
	for end = offset; ; {
		h, size, err := decodeFrame(data[end-offset:], segment, end, &c)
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
