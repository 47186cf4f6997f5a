package view

import (
	"crypto/sha256"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// Verified is a view that a phone may draw from. Only Verify and Memory.Resume
// make one that works. It never changes, so goroutines may share it.
type Verified struct {
	snapshot
	live   int
	memory Memory
}

// snapshot lends Verified the methods of Snapshot without letting another
// package put one in.
type snapshot = Snapshot

// Verify checks an encoded view for a phone that was shipped with root and
// remembers last. The phone must store the result's Memory before it seals.
func Verify(shipped *trustroot.Root, last Memory, data []byte, now time.Time) (*Verified, error) {
	v, err := Parse(data)
	if err != nil {
		return nil, unreadable(Malformed, err)
	}
	return verify(shipped, last, v, now)
}

func verify(shipped *trustroot.Root, last Memory, v *View, now time.Time) (*Verified, error) {
	root, err := last.Root(shipped)
	if err != nil {
		return nil, err
	}
	s, err := authenticate(root, last.checkpoint, v, func(s *Snapshot) (r *Refusal) {
		s.times, r = freshQuorum(s.root, s.checkpoint, s.root.ManifestAge(), now)
		return r
	})
	if err != nil {
		return nil, err
	}

	m := s.manifest
	memory := Memory{
		checkpoint: s.checkpoint, manifest: v.Manifest, seen: s.Time(), rootVersion: s.root.Version,
		successors: last.successorsUpTo(root.Version), shipped: shipped, root: s.root,
	}
	for _, p := range v.Successors {
		memory.successors = append(memory.successors, p.Entry)
	}
	memory.gateway, err = last.gateway.next("gateway", m.Gateway.Config, m.Gateway.NotBefore, m.Gateway.KeepUntil, last.seen, s)
	if err != nil {
		return nil, err
	}
	memory.token, err = last.token.next("token", m.Token.Key, m.Token.NotBefore, m.Token.KeepUntil, last.seen, s)
	if err != nil {
		return nil, err
	}
	live := m.Count(manifest.Live)
	if live < max(s.root.MinLiveSeats, 1) {
		r := refuse(BelowFloor, "the manifest has %d live seats, and the floor is %d", live, s.root.MinLiveSeats)
		r.Memory = &memory
		return nil, r
	}
	return &Verified{*s, live, memory}, nil
}

// A promise is a key that the operator may not replace before a time.
type promise struct {
	key   [sha256.Size]byte
	until time.Time
}

// next returns the promise that follows p once s names key. The device last saw
// a manifest at lastSeen. All times are the witnesses', not the device's.
func (p promise) next(name string, key []byte, notBefore, keepUntil, lastSeen time.Time, s *Snapshot) (promise, error) {
	least := s.root.KeyLifetime()
	if len(key) == 0 {
		return p, nil // a fleet still being created; there is nothing to use
	}
	if keepUntil.Sub(notBefore) < least {
		return p, refuse(KeyLifetime, "the %s key is promised for %s, and the least is %s", name, keepUntil.Sub(notBefore), least)
	}
	// A longer promise would let whoever held the log for a minute choose the key for good.
	if most := s.Time().Add(least); keepUntil.After(most) {
		keepUntil = most
	}
	next, earliest := promise{sha256.Sum256(key), keepUntil}, p.until
	if next.key != p.key {
		if early := p.until.Sub(s.Time()); early > ClockSlack {
			return p, refuse(KeyLifetime, "the %s key was replaced %s early", name, early.Round(time.Second))
		}
		// However far back the manifest dates it, this key came after lastSeen.
		earliest = lastSeen.Add(least)
	}
	if earliest.After(next.until) {
		next.until = earliest
	}
	return next, nil
}

// Memory returns what the phone must remember of v.
func (v *Verified) Memory() Memory { return v.memory }

// LiveSeats returns the number of seats that can be drawn.
func (v *Verified) LiveSeats() int { return v.live }

// LiveSeat returns live seat number n, counting from 0 to LiveSeats-1.
func (v *Verified) LiveSeat(n int) attest.Seat {
	for seat, e := range v.manifest.Seats {
		if e.State == manifest.Live {
			if n--; n == -1 {
				return attest.Seat(seat)
			}
		}
	}
	panic("view: no such live seat")
}

// Fresh refuses if v is too old to use at now.
func (v *Verified) Fresh(now time.Time) error {
	if v == nil || v.root == nil {
		return refuse(Malformed, "the view was never verified")
	}
	if r := v.times.check(v.root.ManifestAge(), now); r != nil {
		return r
	}
	return nil
}
