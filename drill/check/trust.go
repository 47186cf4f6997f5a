package check

import (
	"slices"
	"time"

	"larchmere.example/blindlot/drill/record"
)

// A device is what has been seen so far of one phone's state.
type device struct {
	accepted   []acceptance // checkpoints of the real log, oldest first
	free, paid int32        // draws
	exposure   tally
}

type acceptance struct {
	at   time.Duration
	size uint64
}

func (c *checker) device(id uint64) *device {
	d := c.devices[id]
	if d == nil {
		d = new(device)
		c.devices[id] = d
	}
	return d
}

// accepted holds a checkpoint against the final log. Any two that are prefixes of it are consistent.
func (c *checker) accepted(r *record.Accepted) {
	d, size := c.device(r.Device), r.Checkpoint.Size
	switch {
	case size > c.log.size() && !c.log.has(r.Checkpoint):
		c.broke(Inconsistent, "device %d accepted a checkpoint of size %d at %v, and the log ended at %d", r.Device, size, r.At, c.log.size())
		return
	case !c.log.has(r.Checkpoint):
		c.broke(Inconsistent, "device %d accepted a checkpoint of size %d at %v that is no prefix of the log", r.Device, size, r.At)
		return
	case c.log.manifest(r.Checkpoint) == nil:
		c.broke(UnverifiedSeals, "device %d accepted a checkpoint of size %d, which does not end in a manifest", r.Device, size)
		return
	case len(d.accepted) > 0 && size < d.accepted[len(d.accepted)-1].size:
		c.broke(Inconsistent, "device %d went back from size %d to %d at %v", r.Device, d.accepted[len(d.accepted)-1].size, size, r.At)
	}
	d.accepted = append(d.accepted, acceptance{r.At, size})
}

// seals holds each attempt against the manifest under which its phone sealed it.
func (c *checker) seals(q *record.Question) {
	d := c.device(q.Device)
	for _, a := range q.Attempts {
		size, m := a.Checkpoint.Size, c.log.manifest(a.Checkpoint)
		if m == nil || !slices.ContainsFunc(d.accepted, func(s acceptance) bool { return s.size == size }) {
			c.broke(UnverifiedSeals, "question %d was sealed under a checkpoint of size %d that is not the log's, or that its device never accepted", q.ID, size)
			continue
		}
		switch seat, p := m.seat(a.Seat), m.pool(q.Pool); {
		case seat.state == out:
			c.broke(UnverifiedSeals, "question %d was sealed to seat %d, which is out at size %d", q.ID, a.Seat, size)
		case seat.release != a.Measurement:
			c.broke(UnverifiedSeals, "question %d was sealed to %.6x at seat %d, whose release at size %d is %.6x", q.ID, a.Measurement, a.Seat, size, seat.release)
		case !c.log.logged(a.Measurement, size):
			c.broke(UnverifiedSeals, "question %d was sealed to %.6x, which has no release entry below size %d", q.ID, a.Measurement, size)
		case !slices.Contains(p.approved, a.Measurement):
			c.broke(UnverifiedSeals, "question %d was sealed to %.6x, which the approval at size %d does not list", q.ID, a.Measurement, size)
		case !p.roster.has(a.Seat):
			c.broke(UnverifiedSeals, "question %d was sealed to seat %d, which is not in the roster at size %d", q.ID, a.Seat, size)
		case !slices.ContainsFunc(m.inService(q.Pool, c.run.Start.Add(q.At)), func(p *pool) bool { return p.live >= p.floor() }):
			c.broke(UnfairDraws, "question %d was sealed under a manifest of %d live seats, and its roster's floor is %d", q.ID, p.live, p.floor())
		}
		// A checkpoint that came while the question ran may have lost a race with the seal.
		if slices.ContainsFunc(d.accepted, func(s acceptance) bool { return s.size > size && s.at < q.At }) {
			c.broke(Fallbacks, "question %d was sealed under size %d, though its device had a newer checkpoint before it was asked", q.ID, size)
		}
	}
}
