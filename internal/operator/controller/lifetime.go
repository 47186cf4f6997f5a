package controller

import (
	"bytes"
	"time"

	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Phones count a key's life from their last view of the key before, and by the least lifetime of their newest trust root.
// This file keeps the controller's count from falling behind theirs, which would have it name a key that they refuse.

// lateAfter is how long a key may wait for its cosignatures and keep its dates. Phones allow far more for wrong clocks.
const lateAfter = 10 * time.Second

// newKeys says which keys a manifest changed.
type newKeys struct {
	// paying is the token key in use, which differs from the promised one while it is a stand-in.
	gateway, promised, paying bool
	// cosigned is a time of the witnesses' by which they had cosigned that manifest.
	cosigned time.Time
}

func keysChanged(before, after *manifest.Manifest, cosigned time.Time) newKeys {
	return newKeys{
		gateway:  !bytes.Equal(before.Gateway.Config, after.Gateway.Config),
		promised: before.PromisedToken().Epoch != after.PromisedToken().Epoch,
		paying:   before.Token.Epoch != after.Token.Epoch,
		cosigned: cosigned,
	}
}

// keysChangedLast is keysChanged for the log's last manifest, whose leader may not have lived to see it cosigned.
func keysChangedLast(term log.Term, last *manifest.Manifest) (newKeys, error) {
	for end := term.Size() - 1; end > 0; end-- {
		entry, err := term.Entry(end - 1)
		if err != nil {
			return newKeys{}, err
		}
		if before, err := manifest.Parse(entry); err == nil {
			return keysChanged(before, last, term.Witnessed()), nil
		}
	}
	return newKeys{}, nil
}

// countFromCosigning lets the keys that the last manifest named serve a least lifetime from when phones could first see them.
// While that manifest waited for witnesses, deputies may have kept the one before fresh for up to a day.
func (d *draft) countFromCosigning() {
	m := d.manifest
	_, until := promise(d.newKeys.cosigned, d.root)
	late := func(end time.Time) bool { return until.Sub(end) > lateAfter }
	if d.newKeys.gateway && late(m.Gateway.KeepUntil) {
		m.Gateway.KeepUntil = until
	}
	if d.newKeys.promised && late(m.Token.KeepUntil) {
		d.promiseTokenKey(until)
	}
	if d.newKeys.paying && late(later(memo.KeyDebt(m), m.Token.KeepUntil)) {
		memo.SetKeyDebt(m, until)
	}
}

// promiseTokenKey lengthens the token key's promise, which a stand-in shares.
func (d *draft) promiseTokenKey(until time.Time) {
	m := d.manifest
	if m.Token.KeepUntil = later(m.Token.KeepUntil, until); m.StandIn {
		m.TokenAccepted[len(m.TokenAccepted)-1].KeepUntil = m.Token.KeepUntil
	}
}

// checkLifetime refuses a root that shortens the least lifetime while phones still owe more than one of the new length.
// They would hold that debt against the new lifetime, and follow no key after a break until most of it had run out.
func (l *leader) checkLifetime(d *draft, next *trustroot.Root) error {
	owed := later(memo.KeyDebt(d.manifest), d.manifest.Token.KeepUntil)
	if from := owed.Add(-next.KeyLifetime()); next.KeyLifetime() < d.root.KeyLifetime() && l.witnessed().Before(from) {
		return problem.New(problem.Conflict, "under its shorter min_key_lifetime phones would refuse the next token key, since the last is too recent: "+
			"publish it from %s, or keep the lifetime", from.UTC().Format(time.RFC3339))
	}
	return nil
}

// followLifetime brings the keys in use up to the least lifetime of a new trust root, under which phones would otherwise refuse them.
func (d *draft) followLifetime(before *trustroot.Root) {
	m := d.manifest
	_, until := promise(m.Gateway.NotBefore, d.root)
	m.Gateway.KeepUntil = later(m.Gateway.KeepUntil, until)
	_, until = promise(m.PromisedToken().NotBefore, d.root)
	d.promiseTokenKey(until)
	// A phone that slept through the last change of key charges it at the new length.
	if debt, longer := memo.KeyDebt(m), d.root.KeyLifetime()-before.KeyLifetime(); !debt.IsZero() && longer > 0 {
		memo.SetKeyDebt(m, debt.Add(longer))
	}
}
