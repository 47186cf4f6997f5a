package view

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"larchmere.example/blindlot/internal/verify/manifest"
)

// A promise is a key that the operator may not replace before a time.
type promise struct {
	key   [sha256.Size]byte
	until time.Time
}

// next returns the promise that follows p once s names key. The device last saw
// a manifest at lastSeen. All times are the witnesses', not the device's.
func (p promise) next(name string, key []byte, notBefore, keepUntil, lastSeen time.Time, s *Snapshot) (promise, *Refusal) {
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
		earliest = lastSeen.Add(least) // However far back the manifest dates it, this key came after lastSeen.
	}
	if earliest.After(next.until) {
		next.until = earliest
	}
	return next, nil
}

// charge returns the debt that follows p once s has the phone pay with key, which may be a stand-in. Each change of that key costs
// the phone tokens, so each is charged one least lifetime. A few may come at once, but in the long run no more than the promises allow.
// A new epoch is a change even with the same key, since it ends the reserve for the epochs before.
func (p promise) charge(key manifest.TokenKey, lastSeen time.Time, s *Snapshot) (promise, *Refusal) {
	from, charged := manifest.ChargeKey(p.until, lastSeen, s.root.KeyLifetime())
	id := sha256.Sum256(append(binary.BigEndian.AppendUint32(nil, key.Epoch), key.Key...))
	switch early := from.Sub(s.Time()); {
	case id == p.key:
		return p, nil
	case p.key == [sha256.Size]byte{}:
		return promise{id, s.Time()}, nil
	case early > ClockSlack:
		return p, refuse(KeyLifetime, "the token key has changed too often, and this one came %s early", early.Round(time.Second))
	}
	return promise{id, charged}, nil
}
