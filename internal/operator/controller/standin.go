package controller

import (
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// answerBreak puts the next token key in use if a shard will take no more tokens of the present one. While the
// present key is promised, the next stands in for it. The key was named long ago, so no majority of issuers is needed.
func (l *leader) answerBreak(d *draft, s *succession, shards verdict) {
	promiseOver := !l.witnessed().Before(s.inUse.KeepUntil)
	successor, skipped, waits := keys.Public{}, 0, shards.settling
	if shards.needsKey {
		successor, skipped, waits = l.successor(d, s, shards.leftOut)
	}
	l.shards.keyWaits.Store(&waits)
	switch {
	case successor.Key != nil:
		if s.coming = s.coming[skipped+1:]; promiseOver {
			s.replace(successor, d.now, d.root)
		} else {
			s.nameStandIn(successor, d)
		}
		record := lives.In(d.manifest)
		record.CountBreak(dayOf(l.witnessed()))
		lives.Set(d.manifest, record)
		l.env.Log.Warn("a ledger shard has broken or stays stopped, so the next token key comes into use", "epoch", s.inUse.Epoch, "stand_in", s.standIn)
	case s.standIn && promiseOver && (!s.retiring || l.holdUp(d, s, shards) != ""):
		// Phones that know no stand-ins get the key now. The others pay with it already, so the debt stays.
		s.previous, s.standIn = s.previous[len(s.previous)-1:], false
		s.inUse.NotBefore, s.inUse.KeepUntil = promise(d.now, d.root)
	default:
		shards.leftOut = nil // such a shard may be back in a moment, and no key changes for it now
	}
	// A phone whose key is unlisted tries the one in use, so that must not be waiting for a successor itself.
	awaitsKey := shards.broken && successor.Key == nil
	if !s.standIn && !awaitsKey && len(s.previous) > 0 && mostlyLost(d.manifest, s.previous[0].Epoch, shards.leftOut) {
		s.previous = nil // so that phones do not try one worthless token after another
	}
}

// successor returns the first coming key that is of use and how many come before it, or else why none can be used yet.
func (l *leader) successor(d *draft, s *succession, leftOut []uint16) (_ keys.Public, skipped int, waits string) {
	if from := s.mayChange(d.root); l.witnessed().Before(from) {
		return keys.Public{}, 0, fmt.Sprintf("phones follow no further change of key before %s", from.UTC().Format(time.RFC3339))
	}
	lost := l.keys.lost(s.kind, s.listed())
	usable := func(name keys.Name) bool {
		// Release 3c689641 has mapped one epoch ahead, and a map never changes.
		ahead, _ := homes.Find(homes.Epochs(d.manifest), manifest.Tokens, name.Epoch)
		return !lost[name] && !slices.ContainsFunc(leftOut, func(shard uint16) bool { return ahead.Homes.With(shard) != nil })
	}
	if next := slices.IndexFunc(s.coming, usable); next >= 0 {
		if key := l.keys.supplies[s.kind].Census(s.coming[next]).Public; key.Key != nil {
			return key, next, ""
		}
	}
	return keys.Public{}, 0, "no issuer in reach stores the next key"
}

// nameStandIn puts a key in use, and leaves the promised one in the manifest's main field until its promise ends.
func (s *succession) nameStandIn(key keys.Public, d *draft) {
	if !s.standIn {
		s.previous = append(slices.Clip(s.previous), s.inUse)
	}
	s.charge(d.now, d.root)
	s.standIn, s.retiring = true, false
	s.inUse = manifest.TokenKey{Epoch: key.Epoch, Key: key.Key, NotBefore: d.now.Truncate(time.Second), KeepUntil: s.inUse.KeepUntil}
}
