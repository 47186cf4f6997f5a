package controller

import (
	"context"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/problem"
)

// firstManifest waits for a gateway and an issuer to give the first keys.
func (l *leader) firstManifest(ctx context.Context, root *trustroot.Root) (*manifest.Manifest, error) {
	for {
		gateway, next := l.keys.get(ctx, api.GatewayKey, 1), l.keys.get(ctx, api.GatewayKey, 2)
		if token := l.keys.get(ctx, api.TokenKey, 1); token != nil && gateway != nil && next != nil {
			now := l.now()
			from, until := promise(now.Add(-time.Duration(l.cfg.Controller.FirstKeysAge)), root)
			m := &manifest.Manifest{
				Gateway:         manifest.GatewayKey{Epoch: 1, Config: gateway, NotBefore: from, KeepUntil: until},
				GatewayAccepted: []manifest.GatewayKey{{Epoch: 2, Config: next, NotBefore: until, KeepUntil: until}},
				Token:           manifest.TokenKey{Epoch: 1, Key: token, NotBefore: from, KeepUntil: until},
			}
			l.cfg.Controller.openEpochs(m, now)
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

// followSchedule rotates the keys that are due, and opens and closes ledger
// epochs. A rotation that cannot happen yet is tried again at the next step.
func (l *leader) followSchedule(ctx context.Context, d *draft) {
	p, m := l.cfg.Controller, d.manifest
	if !d.now.Before(m.Gateway.NotBefore.Add(p.GatewayKeyLife.Or(defaultKeyLife))) {
		_ = l.rotate(ctx, d, api.GatewayKey)
	}
	if !d.now.Before(m.Token.NotBefore.Add(p.TokenKeyLife.Or(defaultKeyLife))) {
		_ = l.rotate(ctx, d, api.TokenKey)
	}
	p.openEpochs(m, d.now)
}

// rotate makes the next epoch's key the one to use. The old one is accepted
// until the rotation after that.
func (l *leader) rotate(ctx context.Context, d *draft, kind api.KeyKind) error {
	m := d.manifest
	epoch, keepUntil := m.Gateway.Epoch+2, m.Gateway.KeepUntil
	if kind == api.TokenKey {
		epoch, keepUntil = m.Token.Epoch+1, m.Token.KeepUntil
	}
	if l.witnessed().Before(keepUntil) { // phones judge by the witnesses' time
		return problem.New(problem.Conflict, "the %s key was promised until %s", kind, keepUntil.UTC().Format(time.RFC3339))
	}
	key := l.keys.get(ctx, kind, epoch)
	if key == nil {
		return problem.New(problem.Unavailable, "no server has given the next %s key yet", kind)
	}
	from, until := promise(d.now, d.root)
	if kind == api.TokenKey {
		m.TokenAccepted = []manifest.TokenKey{m.Token}
		m.Token = manifest.TokenKey{Epoch: epoch, Key: key, NotBefore: from, KeepUntil: until}
		l.cfg.Controller.openEpochs(m, d.now)
		return nil
	}
	// Gateways have known this key for a whole epoch, so one that is behind the
	// log still opens what phones seal to it.
	next := m.GatewayAccepted[len(m.GatewayAccepted)-1]
	next.NotBefore, next.KeepUntil = from, until
	m.GatewayAccepted = []manifest.GatewayKey{m.Gateway, {Epoch: epoch, Config: key, NotBefore: until, KeepUntil: until}}
	m.Gateway = next
	return nil
}

// openEpochs keeps the previous, current and next epoch of each kind open. It
// never changes an epoch that is listed, and never lists one again that has
// closed, whatever the clock does.
func (p Policy) openEpochs(m *manifest.Manifest, now time.Time) {
	var open []manifest.LedgerEpoch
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
		for number := current - 1; number <= current+1; number++ {
			if e, listed := m.LedgerEpoch(kind, number); listed {
				open = append(open, e)
			} else if number >= current {
				open = append(open, manifest.LedgerEpoch{Kind: kind, Number: number, Shards: slices.Clone(p.Shards), DigestKey: p.DigestKey})
			}
		}
	}
	m.Ledger = open
}
