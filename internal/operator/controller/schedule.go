package controller

import (
	"context"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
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
			// No shard has voted yet, so the first life of each may have the first epoch.
			record := lives.Record{Required: true}
			for _, shard := range l.policy().Shards {
				record.Put(lives.Life{Shard: shard, Origin: lives.Unborn, First: m.Token.Epoch, Last: m.Token.Epoch - 1})
			}
			lives.Set(m, record)
			l.policy().openEpochs(m, now, nil)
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

// followSchedule names coming keys, replaces those that are due or that the ledger refuses, opens and closes
// ledger epochs, and founds lives. What cannot happen yet is tried again at the next step.
func (l *leader) followSchedule(_ context.Context, d *draft) {
	l.listShards(d.manifest)
	shards := l.judgeShards(d)
	for _, kind := range keyKinds {
		s := l.cfg.Controller.succession(d.manifest, kind)
		if kind == api.TokenKey {
			l.answerBreak(d, &s, shards)
		}
		l.advance(d, &s, shards, false)
		s.writeTo(d.manifest)
	}
	l.followKeys(d.manifest, shards)
}

// followKeys brings the epochs and the lives in line with m's keys, so that one manifest names a key, maps its epoch and gives that to the shards.
func (l *leader) followKeys(m *manifest.Manifest, shards verdict) {
	shards.policy.openEpochs(m, l.witnessed(), shards.leftOut)
	l.stepLives(m)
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
	l.listShards(d.manifest)
	shards := l.judgeShards(d)
	s.retiring, s.patient = true, !order.Stolen && (s.patient || !s.retiring)
	if !l.advance(d, &s, shards, order.Stolen) {
		return api.Rotated{}, problem.New(problem.Unavailable, "the next %s keys have yet to be stored on over half of the machines that use them, counting all regions", order.Kind)
	}
	s.writeTo(d.manifest)
	l.followKeys(d.manifest, shards)
	if held := l.holdUp(d, &s, shards); held != "" {
		if time.Since(l.began) < founding.Lapse {
			return api.Rotated{}, problem.New(problem.Unavailable, "the log's new leader has yet to hear the ledger")
		}
		return api.Rotated{WaitsUntil: s.heldUntil(), HeldBecause: held}, nil
	}
	if s.retiring {
		return api.Rotated{WaitsUntil: s.due(d.root)}, nil
	}
	return api.Rotated{}, nil
}

// holdUp says why a token key that is due must stay, or returns "". Only a shard that this leader hears is given the next
// epoch, so any other would refuse every new token. A region is waited for until heldUntil, and then closes.
// If no shard at all would take the next key, the wait has no end, since the change could only stop every question.
func (l *leader) holdUp(d *draft, s *succession, shards verdict) string {
	const why = "shards %v of the ledger are not heard to vote, and would refuse the next key"
	switch now := l.witnessed(); {
	case s.kind != api.TokenKey, len(shards.unready) == 0, s.retiring && !s.patient, now.Before(s.due(d.root)):
		return ""
	case !shards.anyReady:
		return fmt.Sprintf(why, shards.unready)
	case now.Before(s.heldUntil()):
		return fmt.Sprintf(why+", which comes without them at %s", shards.unready, s.heldUntil().UTC().Format(time.RFC3339))
	}
	return ""
}

// advance brings a succession up to date, and first discards all its coming keys if told
// to. It reports false if that must wait for the role's machines. Keys are discarded only
// together with naming new ones, so epochs keep rising and none is ever named twice.
func (l *leader) advance(d *draft, s *succession, shards verdict, discard bool) bool {
	supply, listed := l.keys.supplies[s.kind], s.listed()
	lost := l.keys.lost(s.kind, listed)
	if lost[s.name()] {
		s.retiring, s.patient = true, false
	}
	s.renewPromise(d.now)

	held := l.holdUp(d, s, shards)
	if s.kind == api.TokenKey {
		l.rotationHeld.Store(&held)
	}
	due, kept := !l.witnessed().Before(s.due(d.root)) && held == "", s.coming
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
		next.coming = next.coming[1:]
		next.replace(successor.Public, d.now, d.root)
		next.renewPromise(d.now)
	}
	*s = next
	return true
}
