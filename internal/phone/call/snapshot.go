package call

import (
	"bytes"
	"cmp"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/timing"
)

const (
	// A view is doubtful if its relay says that it has not heard from the log for timing.ViewLag,
	// or if its cosignatures are staleLag older than this client is used to.
	staleLag = 30 * time.Second
	// recallAge is the age beyond which a stored view is of no use but to prove consistency from.
	recallAge = time.Hour
)

// A Snapshot is what a device knows of the log at one moment. It never changes.
type Snapshot struct {
	memory view.Memory
	stored []byte // memory, as the device's state holds it
	root   *trustroot.Root

	// drawable is nil if there is no manifest to draw from, and verified unless it may be sealed under too.
	drawable *view.Drawable
	verified *view.Verified
	// unproven is set if drawable is newer than memory, and has no consistency proof yet. It is never stored.
	unproven *view.Pending

	fetched  time.Time // by the wall clock
	doubtful bool
	// keepsRelease lists the pools in which the device has followed too many seats to scarce releases, and follows no more.
	keepsRelease []draw.PoolID
	// doubtFrom, if it is set, is when a view that no other server confirmed becomes doubtful again.
	doubtFrom time.Time
	// lapses, if it is set, is when the view would be doubtful if it came again. The word of its one server then no longer counts.
	lapses time.Time
}

func (s *Snapshot) lapsed(now time.Time) bool { return !s.lapses.IsZero() && now.After(s.lapses) }

func (s *Snapshot) doubted(now time.Time) bool {
	return s.doubtful || !s.doubtFrom.IsZero() && now.After(s.doubtFrom)
}

// load returns the snapshot of a state, which another process may have changed. The caller holds the storage's lock.
func (d *Device) load(at Time, st *device.State) (*Snapshot, error) {
	if fleet := d.shipped.Fleet; st.Trust.Fleet != "" && st.Trust.Fleet != fleet {
		return nil, Errorf(InvalidConfig, "this state belongs to fleet %s, and the configuration is for %s", st.Trust.Fleet, fleet)
	}
	latest, now := d.latest, at.Wall
	if bytes.Equal(latest.stored, st.Trust.Memory) {
		return latest, nil
	}
	memory, err := view.ParseMemory(st.Trust.Memory)
	if err != nil {
		return nil, StorageError(err)
	}
	root, err := memory.Root(d.shipped)
	if err != nil {
		return nil, &Error{RefusalCode(err), err}
	}
	s := &Snapshot{memory: memory, stored: bytes.Clone(st.Trust.Memory), root: root, fetched: st.Trust.Fetched}
	s.keepsRelease = st.Draws.KeepingReleases(now)
	// A stored view that no longer verifies is only a checkpoint to go on from, so the errors do not matter.
	// An older view serves only a later turn, and an app that has just started has no chat's bundle.
	age := now.Sub(memory.Time())
	maySeal := now.Sub(s.fetched) <= timing.SealAge || latest.verified != nil
	if maySeal && age < root.ManifestAge() {
		s.verified, _ = memory.Resume(d.shipped, now)
	}
	switch {
	case s.verified != nil:
		s.drawable = s.verified.Drawable()
		s.memory = s.verified.Memory()
		s.doubtful, s.lapses = d.lags(at, s), d.lagsFrom(at, s)
	case age < recallAge && !s.fetched.IsZero(): // A view that was refused has no time of fetching.
		s.drawable, _ = memory.Recall(d.shipped)
	}
	d.publish(s)
	return s, nil
}

// publishIfNewer publishes a view once it is safely stored. Another call may have stored a newer one since.
func (d *Device) publishIfNewer(s *Snapshot) {
	latest := d.latest
	size, latestSize := s.memory.Checkpoint().Size, latest.memory.Checkpoint().Size
	if size > latestSize || size == latestSize && !s.memory.Time().Before(latest.memory.Time()) {
		d.publish(s)
	}
}

func (d *Device) publish(s *Snapshot) {
	if s.verified != nil {
		d.manifest = s.verified.Manifest()
	}
	if s.verified != nil && !s.doubtful {
		d.undoubted = s.fetched
	}
	d.latest = s
}

func (s *Snapshot) lag() time.Duration { return s.fetched.Sub(s.drawable.Time()) }

// lags reports whether a view's cosignatures were so old when it came that its server may be hiding a newer one.
func (d *Device) lags(now Time, s *Snapshot) bool { return s.fetched.After(d.lagsFrom(now, s)) }

// lagsFrom returns when a view's cosignatures become that old.
func (d *Device) lagsFrom(now Time, s *Snapshot) time.Time {
	return s.drawable.Time().Add(d.clock.lead(now) + staleLag)
}

// recent reports whether s may be drawn from and sealed under at once.
func (s *Snapshot) recent(now time.Time) bool {
	age := now.Sub(s.fetched)
	return s.verified != nil && !s.doubted(now) && !s.lapsed(now) && 0 <= age && age <= timing.DrawAge
}

// viewSize returns about how large the next view will be: the last one, and room for a proof and for the fleet to grow.
func (s *Snapshot) viewSize() int {
	const usual, room = 4000, 800
	return cmp.Or(len(s.stored), usual) + room
}

// describe returns s as the call's Machine sees it.
func (c *Call) describe(s *Snapshot, now time.Time) question.View {
	if s.drawable == nil {
		return question.View{}
	}
	v := question.View{
		Size:     s.drawable.Checkpoint().Size,
		Proven:   s.verified != nil,
		Doubtful: s.doubted(now),
		Lapsed:   s.lapsed(now),
		Age:      now.Sub(s.fetched),
		Cosigned: now.Sub(s.drawable.Time()),
	}
	if s.verified != nil {
		v.Fresh = s.verified.Fresh(now) == nil
	} else {
		v.Fresh = s.unproven != nil && v.Age.Abs() <= timing.SealAge
	}
	v.Gateway = s.drawable.GatewayPromised(now) || v.Fresh && v.Age.Abs() <= timing.SealAge
	if seating := c.seat.seating; seating.Kind != draw.None && v.Fresh && v.Proven {
		l, own := c.lot(s), s.drawable.Of(c.seat.number())
		_, allowed := l.Follow(seating.Pick)
		v.Bars, v.Leaves, v.AtFloor = !allowed, l.from != own, own.LiveSeats() == own.Pool().Floor()
		v.Restarting = v.Bars && own.Returning(c.seat.number(), seating.Release)
		v.Switching = v.Restarting && s.drawable.Manifest().Switching(c.seat.number())
	}
	return v
}
