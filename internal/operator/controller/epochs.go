package controller

import (
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
)

// dayOf returns the quota epoch of a time.
func dayOf(t time.Time) uint32 { return uint32(t.Unix() / (24 * 60 * 60)) }

// openEpochs keeps open the epoch of each token key that m accepts, and yesterday's, today's and tomorrow's quota.
// A token epoch is mapped only as its key comes into use, and without the shards that are to be left out then.
// It never changes a shard map that is listed, and never lists one again that has closed, whatever the clock does.
func (p Policy) openEpochs(m *manifest.Manifest, now time.Time, leftOut []uint16) {
	// A replica with an old config must not bring back a key that may have been deleted since.
	digestKey, today := p.DigestKey, dayOf(now)
	for _, e := range m.Ledger {
		if digestKey = max(digestKey, e.DigestKey); e.Kind == manifest.Quota {
			today = max(today, e.Number-1)
		}
	}
	var open []homes.Epoch
	before := homes.Epochs(m)
	next := p.homes(m, newestHomes(before))
	keep := func(kind manifest.LedgerKind, number uint32, ifNew homes.List) {
		if e, listed := homes.Find(before, kind, number); listed {
			open = append(open, withNewRegions(e, next))
		} else if ifNew != nil {
			open = append(open, homes.Epoch{LedgerEpoch: manifest.LedgerEpoch{Kind: kind, Number: number, DigestKey: digestKey}, Homes: ifNew})
		}
	}
	for _, key := range m.TokenAccepted {
		keep(manifest.Tokens, key.Epoch, nil)
	}
	keep(manifest.Tokens, m.Token.Epoch, without(next, leftOut))
	keep(manifest.Tokens, m.Token.Epoch+1, nil) // earlier releases mapped it ahead
	keep(manifest.Quota, today-1, nil)
	keep(manifest.Quota, today, next)
	keep(manifest.Quota, today+1, next)

	checks, members := p.digestChecks(m, open), p.shardMembers(m, open)
	homes.SetEpochs(m, open)
	amend.SetDigestChecks(m, checks)
	amend.SetShardMembers(m, members)
}

// without returns the homes less some shards. A home that has no others keeps them.
func without(all homes.List, shards []uint16) (rest homes.List) {
	for _, home := range all {
		if kept := slices.DeleteFunc(slices.Clone(home.Shards), func(shard uint16) bool { return slices.Contains(shards, shard) }); len(kept) > 0 {
			home.Shards = kept
		}
		rest = append(rest, home)
	}
	return rest
}

// digestChecks gives the check value of each key that an open epoch names, and of any later key that a leader was set
// to use, so that provisioning learns of that one before an epoch hangs on it. A value stands once m has an epoch under it.
func (p Policy) digestChecks(m *manifest.Manifest, open []homes.Epoch) ledgerterms.DigestChecks {
	checks := ledgerterms.ChecksIn(m)
	bound := slices.ContainsFunc(m.Ledger, func(e manifest.LedgerEpoch) bool { return e.DigestKey == p.DigestKey && ledgerterms.KeyCheckOf(e) != 0 })
	if !bound && p.DigestCheck != 0 {
		checks[p.DigestKey] = p.DigestCheck
	}
	maps.DeleteFunc(checks, func(id uint16, _ ledgerterms.KeyCheck) bool {
		return !slices.ContainsFunc(open, func(e homes.Epoch) bool { return e.DigestKey <= id })
	})
	return checks
}
