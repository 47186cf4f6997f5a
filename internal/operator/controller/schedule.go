package controller

import (
	"context"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A phone may draw from a manifest that is up to an hour old while that manifest's gateway
// key is still promised. So the controller keeps the promise more than promiseAhead in the
// future, by steps of promiseStep, until the key's last hour.
const (
	promiseAhead = time.Hour + 2*time.Minute
	promiseStep  = 10 * time.Minute
)

// now is the local time, held to the minute after the witnesses' median, so that one wrong
// clock dates nothing wrongly. What ends a key or an epoch goes by witnessed alone.
func (l *leader) now() time.Time {
	now, witnessed := l.env.Now(), l.witnessed()
	switch latest := witnessed.Add(time.Minute); {
	case now.Before(witnessed):
		return witnessed
	case now.After(latest):
		return latest
	}
	return now
}

// witnessed is the time by which phones judge promises. Until a checkpoint is cosigned there is only the local clock.
func (l *leader) witnessed() time.Time {
	if witnessed := l.term.Witnessed(); !witnessed.IsZero() {
		return witnessed
	}
	return l.env.Now()
}

// firstManifest waits for most gateways and most issuers to store the first keys.
func (l *leader) firstManifest(ctx context.Context, root *trustroot.Root) (*manifest.Manifest, error) {
	p := l.cfg.Controller
	for {
		m := &manifest.Manifest{}
		now, complete := l.firstTime(ctx)
		for _, kind := range keyKinds {
			s := p.succession(m, kind)
			fresh := l.keys.supplies[kind].Fresh(nil, 1+s.depth)
			if fresh == nil {
				complete = false
				continue
			}
			from, until := promise(now.Add(-time.Duration(p.FirstKeysAge)), root)
			s.inUse = manifest.TokenKey{Epoch: fresh[0].Epoch, Key: fresh[0].Key, NotBefore: from, KeepUntil: until}
			s.add(fresh[1:])
			s.renewPromise(now)
			s.writeTo(m)
		}
		if complete {
			l.policy().openEpochs(m, now)
			return m, nil
		}
		if sleep.For(ctx, 20*time.Millisecond) != nil {
			return nil, ctx.Err()
		}
	}
}

// promise returns the least lifetime of a key that comes into use now.
func promise(now time.Time, root *trustroot.Root) (from, until time.Time) {
	from = now.Truncate(time.Second)
	return from, from.Add(root.KeyLifetime() + time.Second - 1).Truncate(time.Second)
}

// lengthenPromises brings the keys in use up to the least lifetime of a new trust
// root, under which phones would otherwise refuse them.
func (d *draft) lengthenPromises() {
	lengthen := func(notBefore time.Time, keepUntil *time.Time) {
		if _, until := promise(notBefore, d.root); until.After(*keepUntil) {
			*keepUntil = until
		}
	}
	lengthen(d.manifest.Gateway.NotBefore, &d.manifest.Gateway.KeepUntil)
	lengthen(d.manifest.Token.NotBefore, &d.manifest.Token.KeepUntil)
}

// renewPromise moves a gateway key's promise ahead, but never past the key's end.
func (s *succession) renewPromise(now time.Time) {
	if s.kind != api.GatewayKey || s.inUse.KeepUntil.After(now.Add(promiseAhead)) {
		return
	}
	until := now.Add(promiseAhead + promiseStep)
	if end := s.end(); until.After(end) {
		until = end
	}
	s.inUse.KeepUntil = until.Truncate(time.Second)
}

// followSchedule names coming keys, rotates those that are due, and opens and closes
// ledger epochs. What cannot happen yet is tried again at the next step.
func (l *leader) followSchedule(_ context.Context, d *draft) {
	for _, kind := range keyKinds {
		s := l.cfg.Controller.succession(d.manifest, kind)
		l.advance(d, &s, false)
		s.writeTo(d.manifest)
	}
	l.ledgerPolicy(d.manifest).openEpochs(d.manifest, l.witnessed())
	l.policy().dropRetiredReplacements(d.manifest)
}

// rotate has a key replaced as soon as its promise allows. It fails with
// problem.Unavailable, for the caller to ask again, while new keys are being stored.
func (l *leader) rotate(d *draft, order api.Rotation) (api.Rotated, error) {
	s := l.cfg.Controller.succession(d.manifest, order.Kind)
	if order.Stolen {
		if err := l.keys.supplies[order.Kind].Distrust(order.ID, order.Removed); err != nil {
			return api.Rotated{}, problem.New(problem.Unavailable, "%v", err)
		}
	} else if s.inUse.Epoch > order.From {
		return api.Rotated{}, nil
	}
	s.retiring = true
	if !l.advance(d, &s, order.Stolen) {
		return api.Rotated{}, problem.New(problem.Unavailable, "the next %s keys have yet to be stored on over half of the machines that use them, counting all regions", order.Kind)
	}
	s.writeTo(d.manifest)
	l.ledgerPolicy(d.manifest).openEpochs(d.manifest, l.witnessed())
	if s.retiring {
		return api.Rotated{WaitsUntil: s.end()}, nil
	}
	return api.Rotated{}, nil
}

// advance brings a succession up to date, and first discards all its coming keys if told
// to. It reports false if that must wait for the role's machines. Keys are discarded only
// together with naming new ones, so epochs keep rising and none is ever named twice.
func (l *leader) advance(d *draft, s *succession, discard bool) bool {
	supply, listed := l.keys.supplies[s.kind], s.listed()
	lost := l.keys.lost(s.kind, listed)
	s.retiring = s.retiring || lost[s.name()] || s.kind == api.TokenKey && l.ledger.isVoid(s.inUse.Epoch)
	s.renewPromise(d.now)

	due, kept := !l.witnessed().Before(s.end()), s.coming
	if discard {
		kept = nil
	}
	// A lost key is given up only when its turn comes, since a machine that is down may
	// yet bring it back, and phones hold tokens under it.
	for due && len(kept) > 0 && lost[kept[0]] {
		kept = kept[1:]
	}
	needed := s.depth - len(kept)
	if due {
		needed++
	}
	if needed <= 0 {
		return true
	}
	fresh := supply.Fresh(listed, needed)
	if fresh == nil {
		return false
	}
	next := *s
	next.coming = slices.Clone(kept)
	next.add(fresh)
	if due {
		successor := supply.Census(next.coming[0])
		if !successor.Safe {
			return false
		}
		// The old key is accepted until the rotation after this one.
		from, until := promise(d.now, d.root)
		next.previous, next.coming, next.retiring = []manifest.TokenKey{s.inUse}, next.coming[1:], false
		next.inUse = manifest.TokenKey{Epoch: successor.Public.Epoch, Key: successor.Public.Key, NotBefore: from, KeepUntil: until}
		next.renewPromise(d.now)
	}
	*s = next
	return true
}

// openEpochs keeps the previous, current and next epoch of each kind open. It
// never changes a shard map that is listed, and never lists one again that has
// closed, whatever the clock does.
func (p Policy) openEpochs(m *manifest.Manifest, now time.Time) {
	// A replica with an old config must not bring back a key that may have been deleted since.
	digestKey := p.DigestKey
	for _, e := range m.Ledger {
		digestKey = max(digestKey, e.DigestKey)
	}
	var open []homes.Epoch
	before := homes.Epochs(m)
	next := p.homes(m, newestHomes(before))
	for _, kind := range []manifest.LedgerKind{manifest.Tokens, manifest.Quota} {
		current := m.Token.Epoch
		if kind == manifest.Quota {
			current = uint32(now.Unix() / (24 * 60 * 60))
		}
		for _, e := range m.Ledger {
			if e.Kind == kind {
				current = max(current, e.Number-1)
			}
		}
		previous := current - 1
		if kind == manifest.Tokens && len(m.TokenAccepted) > 0 {
			previous = m.TokenAccepted[0].Epoch // those between were skipped
		}
		for _, number := range []uint32{previous, current, current + 1} {
			if e, listed := homes.Find(before, kind, number); listed {
				open = append(open, withNewRegions(e, next))
			} else if number >= current {
				open = append(open, homes.Epoch{LedgerEpoch: manifest.LedgerEpoch{Kind: kind, Number: number, DigestKey: digestKey}, Homes: next})
			}
		}
	}
	checks, members := p.digestChecks(m, open), p.shardMembers(m, open)
	homes.SetEpochs(m, open)
	amend.SetDigestChecks(m, checks)
	amend.SetShardMembers(m, members)
}

// digestChecks gives the check value of each key that an open epoch names, and of any later key that a leader was set
// to use, so that provisioning learns of that one before an epoch hangs on it. A value stands once m has an epoch under it.
func (p Policy) digestChecks(m *manifest.Manifest, open []homes.Epoch) manifest.DigestChecks {
	checks := m.DigestChecks()
	bound := slices.ContainsFunc(m.Ledger, func(e manifest.LedgerEpoch) bool { return e.DigestKey == p.DigestKey && e.KeyCheck != 0 })
	if !bound && p.DigestCheck != 0 {
		checks[p.DigestKey] = p.DigestCheck
	}
	maps.DeleteFunc(checks, func(id uint16, _ manifest.KeyCheck) bool {
		return !slices.ContainsFunc(open, func(e homes.Epoch) bool { return e.DigestKey <= id })
	})
	return checks
}
