package memo

import (
	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

const (
	extensionUnfinished   manifest.ExtensionType = 25
	extensionPoolRollouts manifest.ExtensionType = 27
)

// Unfinished is what archives of earlier releases hold in place of Orders: only those that were still being carried out.
type Unfinished struct {
	// At is as in Orders.
	At uint64
	// Leaving are the seats that are held out, and are still listed or in a pool with shifts.
	Leaving manifest.Roster
	// Rollouts are those under way, by each pool's place in the approval.
	Rollouts map[int]RolloutOrder
}

// UnfinishedOf returns the zero value if m has none, or if they cannot be read. The function find numbers a release.
func UnfinishedOf(m *manifest.Manifest, find func(attest.Measurement) Release) Unfinished {
	u := Unfinished{Rollouts: map[int]RolloutOrder{}}
	readRelease := func(s *cryptobyte.String, r *Release) bool {
		var place uint8 // in m.Releases, from 1
		ok := s.ReadUint8(&place) && int(place) <= len(m.Releases)
		if ok && place > 0 {
			*r = find(m.Releases[place-1])
		}
		return ok
	}
	readRollout := func(s *cryptobyte.String, pool uint8) bool {
		var r RolloutOrder
		ok := readRelease(s, &r.Target) && readRelease(s, &r.From) && r.readTerms(s)
		u.Rollouts[int(pool)] = r
		return ok && r.Target != 0
	}
	s := cryptobyte.String(m.Extension(extensionUnfinished))
	if !s.ReadUint64(&u.At) || !u.Leaving.Read(&s) || !s.Empty() && !readRollout(&s, 0) || !s.Empty() {
		return Unfinished{}
	}
	for s = m.Extension(extensionPoolRollouts); !s.Empty(); {
		var pool uint8
		if !s.ReadUint8(&pool) || !readRollout(&s, pool) {
			return Unfinished{}
		}
	}
	return u
}
