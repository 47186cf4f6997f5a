package journal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/economy"
)

// Config says whose journal this is.
type Config struct {
	Disk  Disk
	Shard uint16
	Shape core.Shape
	Index int
	// SegmentSize and ExtractSize, the most that one reply reads beyond its first
	// frame, are in bytes.
	SegmentSize, ExtractSize int
}

// A Journal is open for one process. One goroutine may Append, one Tidy and one Scrub, while
// any number Complete.
type Journal struct {
	config Config

	// These belong to Append.
	file File
	buf  []byte
	err  error

	// removing is held for reading while a segment is read.
	removing sync.RWMutex

	mu sync.Mutex
	// writer is in the header of each segment that this journal begins.
	writer uint64
	// segments has no gaps, and with state and head it says what is durable.
	segments []segment
	state    core.State
	head     core.Position
	spare    File
	garbage  []uint64
	// scrubbed is the segment that Scrub read last.
	scrubbed uint64
}

// last returns the end of the newest segment. The caller holds j.mu, or is Append.
func (j *Journal) last() core.Position { return j.segments[len(j.segments)-1].end }

type segment struct {
	end core.Position
	// needs holds floors from which on the segment has no digest of use.
	needs core.Floors
}

func (s *segment) note(batches []core.Batch) {
	for _, b := range batches {
		need := &s.needs[b.Epoch.Kind.Series()]
		*need = max(*need, b.Epoch.Number+1)
	}
}

func (s *segment) dead(floors core.Floors) bool {
	for kind, need := range s.needs {
		if need > floors[kind] {
			return false
		}
	}
	return true
}

// begin starts the process's first segment.
func (j *Journal) begin(number uint64) (err error) {
	j.state.Shape = j.config.Shape
	if j.spare, err = j.config.Disk.Allocate(number, j.config.SegmentSize); err != nil {
		return err
	}
	if err := j.append(number, core.Commit{Mark: j.state.Marks[j.config.Index]}); err != nil {
		return err
	}
	j.head = j.segments[len(j.segments)-1].end
	return nil
}

var errNoSpare = errors.New("the ledger journal has no room for a new segment")

// Append makes c durable, and returns the end of the last commit that has digests. After an error
// nobody knows what the disk holds, so the journal takes only a commit that begins it anew.
func (j *Journal) Append(c core.Commit) (core.Position, error) {
	if j.err == nil || c.Writer != 0 {
		j.err = j.append(j.last().Segment+1, c)
	}
	return j.head, j.err
}

// append writes c to the last segment, or begins segment next with it.
func (j *Journal) append(next uint64, c core.Commit) error {
	state, anew := j.state, c.Writer != 0
	if c.State != nil {
		state = *c.State
	}
	h := header{shape: j.config.Shape, shard: j.config.Shard, index: uint8(j.config.Index), writer: cmp.Or(c.Writer, j.writer)}
	var last segment
	if n := len(j.segments); n > 0 {
		last = j.segments[n-1]
	}
	j.mu.Lock()
	spare := j.spare
	j.mu.Unlock()
	if anew && spare == nil {
		return errNoSpare
	}
	dead, worthDropping := 0, false
	for _, s := range j.segments {
		if !anew && !s.dead(state.Floors) {
			break
		}
		dead++
		worthDropping = worthDropping || s.needs != core.Floors{}
	}

	// Without a spare the segment just grows, which is slower but never waits.
	// A header is the only place that names the first segment needed, so
	// dropping segments takes a new one too.
	full := int(last.end.Offset) >= j.config.SegmentSize-j.config.SegmentSize/64
	roll := spare != nil && (j.file == nil || full || worthDropping || anew)
	file := j.file
	if roll {
		h.first, h.previous = next-uint64(len(j.segments)-dead), last.end
		file, last, c.State = spare, segment{end: core.Position{Writer: h.writer, Segment: next}}, &state
	}
	j.buf = encodeFrame(j.buf, last.end.Segment, int(last.end.Offset), h, c)
	if err := writeFrame(file, j.buf, last.end.Offset); err != nil {
		if roll {
			j.discardSpare()
		}
		return err
	}
	last.end.Offset += uint32(len(j.buf))
	last.note(c.Batches)

	j.mu.Lock()
	defer j.mu.Unlock()
	j.state, j.writer = state, h.writer
	if len(c.Batches) > 0 || anew {
		j.head = last.end
	}
	if !roll {
		j.segments[len(j.segments)-1] = last
		return nil
	}
	for _, s := range j.segments[:dead] {
		j.garbage = append(j.garbage, s.end.Segment)
	}
	j.segments = append(j.segments[dead:], last)
	old := j.file
	j.file, j.spare = spare, nil
	if old != nil {
		_ = old.Close() // whatever of it is still needed has been synced
	}
	return nil
}

// writeFrame is the commit point. A crash before its end leaves all, part or none of the frame, and Open keeps it or drops it whole.
func writeFrame(file File, frame []byte, offset uint32) error {
	if _, err := file.WriteAt(frame, int64(offset)); err != nil {
		return fmt.Errorf("writing the ledger journal: %w", err)
	}
	if err := file.Sync(); err != nil {
		return fmt.Errorf("syncing the ledger journal: %w", err)
	}
	return nil
}

// discardSpare has Tidy make the next segment again, since a failed write may have left anything in it.
func (j *Journal) discardSpare() {
	j.mu.Lock()
	spare := j.spare
	j.spare = nil
	j.mu.Unlock()
	_ = spare.Close() // nothing in it is needed
}

// Tidy does the slow work that commits should not wait for: it removes segments
// that are no longer needed, and makes the next one ready.
func (j *Journal) Tidy() error {
	j.mu.Lock()
	garbage, ready, next := j.garbage, j.spare != nil, j.segments[len(j.segments)-1].end.Segment+1
	// A few at a time, so that the spare is never long in coming.
	garbage = garbage[:min(len(garbage), 16)]
	j.garbage = j.garbage[len(garbage):]
	j.mu.Unlock()
	for _, number := range garbage {
		j.removing.Lock()
		err := economy.Blocking(func() error { return j.config.Disk.Remove(number) })
		j.removing.Unlock()
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if ready {
		return nil
	}
	var spare File
	err := economy.Blocking(func() (err error) {
		spare, err = j.config.Disk.Allocate(next, j.config.SegmentSize)
		return err
	})
	if err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.spare = spare
	return nil
}

// Close closes the journal's files, once nothing else uses it.
func (j *Journal) Close() (err error) {
	for _, f := range []File{j.file, j.spare} {
		if f != nil {
			err = errors.Join(err, f.Close())
		}
	}
	return err
}
