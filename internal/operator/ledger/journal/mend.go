package journal

import (
	"errors"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// A running replica has every digest of its journal in memory. So when a segment goes bad under it, it writes
// them all again in new segments and then drops the old ones. It needs no peer for that, and goes on voting.

// ErrMending says that a segment has gone bad, and that the journal will be whole again once it is mended.
var ErrMending = errors.New("the ledger journal is being mended")

// A mending is the progress of one repair.
type mending struct {
	// Segments up to suspect will be dropped.
	suspect uint64
	stage   stage
	rewrite core.Rewrite
	// written is the commit that ends the rewrite.
	written core.Ticket
}

type stage uint8

const (
	whole     stage = iota
	leaving         // until a commit has begun a new segment
	rewriting       // until the replica has given all its digests again
	syncing         // until those are durable
	dropping        // until a header has disowned the suspect segments
)

// found starts a repair, or starts it again if the bad segment is one that the repair has written.
func (j *Journal) found(segment uint64, cause error) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if segment > j.mending.suspect {
		j.mending = mending{suspect: j.last().Segment, stage: leaving}
	}
	return fmt.Errorf("%w: %w", ErrMending, cause)
}

// Mending reports whether a repair is under way.
func (j *Journal) Mending() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.mending.stage != whole
}

// Mend takes a repair one short step further. The caller has the replica to itself,
// gives the last commit that is durable, and commits what the step leaves pending.
func (j *Journal) Mend(r *core.Replica, synced core.Ticket) {
	j.mu.Lock()
	defer j.mu.Unlock()
	m := &j.mending
	switch m.stage {
	case whole:
	case leaving:
		if j.last().Segment > m.suspect {
			m.stage = rewriting
		}
		r.Touch()
	case rewriting:
		if r.Rewrite(&m.rewrite) {
			m.stage = syncing
			m.written = r.Touch()
		}
	case syncing:
		if synced >= m.written {
			m.stage = dropping
			j.mended = j.last()
		}
	case dropping:
		if j.segments[0].end.Segment > m.suspect {
			m.stage = whole
		}
		r.Touch()
	}
}

// Scrub reads from the disk itself the next segment, in turn, and returns its size.
// If the segment is bad, Scrub starts a repair and returns ErrMending.
func (j *Journal) Scrub() (int, error) {
	j.removing.RLock()
	defer j.removing.RUnlock()
	j.mu.Lock()
	i := max(0, slices.IndexFunc(j.segments, func(s segment) bool { return s.end.Segment > j.scrubbed }))
	end := j.segments[i].end
	j.scrubbed = end.Segment
	sealed := end != j.last()
	j.mu.Unlock()

	// The segment in use stays cached, or the next commit would have to read before it writes.
	if sealed {
		if err := j.config.Disk.Uncache(end.Segment); err != nil {
			return 0, j.found(end.Segment, err)
		}
	}
	_, err := j.readBatches(end, nil, core.Floors{}, func(core.Batch) {})
	if err != nil {
		return 0, j.found(end.Segment, err)
	}
	return int(end.Offset), nil
}
