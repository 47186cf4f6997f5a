package controller

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

var keyKinds = []api.KeyKind{api.GatewayKey, api.TokenKey}

// A succession is the keys of one kind in a manifest: the one before, the one in use and
// those to come. It gives gateway keys and token keys one shape, so that one schedule
// serves both.
type succession struct {
	kind api.KeyKind
	// life is how long a key is normally in use, and depth how many are named ahead.
	life  time.Duration
	depth int

	// previous has one key at most, and then the promised one, if inUse stands in for that.
	previous []manifest.TokenKey
	inUse    manifest.TokenKey
	coming   []keys.Name
	// public holds the encodings of coming keys. A manifest has none for token keys.
	public map[keys.Name][]byte
	// retiring says that inUse is to go as soon as its promise has run out.
	retiring bool
	// patient says that it is retiring only by a plain order, which waits for the ledger as the schedule does. A stolen or lost key does not.
	patient bool
	// standIn is the manifest's StandIn, and debt its memo.KeyDebt. Gateway keys have neither.
	standIn bool
	debt    time.Time
}

func nameOf(k manifest.TokenKey) keys.Name { return keys.Public{Epoch: k.Epoch, Key: k.Key}.Name() }

func (s *succession) name() keys.Name { return nameOf(s.inUse) }

// listed returns the names of all the keys.
func (s *succession) listed() (names []keys.Name) {
	for _, k := range s.previous {
		names = append(names, nameOf(k))
	}
	return slices.Concat(names, []keys.Name{s.name()}, s.coming)
}

// end returns when the key in use is to be replaced.
func (s *succession) end() time.Time {
	if usual := s.inUse.NotBefore.Add(s.life); !s.retiring && usual.After(s.inUse.KeepUntil) {
		return usual
	}
	return s.inUse.KeepUntil
}

// longestHold is how long past its usual end a token key waits for a region that could not take the next.
const longestHold = 24 * time.Hour

func (s *succession) heldUntil() time.Time {
	return later(s.inUse.NotBefore.Add(s.life), s.inUse.KeepUntil).Add(longestHold)
}

// due returns the end, or else the later time from which phones will follow another change of key.
func (s *succession) due(root *trustroot.Root) time.Time { return later(s.end(), s.mayChange(root)) }

// mayChange returns from when phones will follow another change of key.
func (s *succession) mayChange(root *trustroot.Root) time.Time {
	from, _ := manifest.ChargeKey(s.owed(), time.Time{}, root.KeyLifetime())
	return from
}

// owed returns a debt that is no earlier than any phone's. A manifest lists none that the promise covers.
func (s *succession) owed() time.Time { return later(s.debt, s.inUse.KeepUntil) }

// replace puts a key in use, with a promise of its own. The old key is accepted until the rotation after this one.
func (s *succession) replace(key keys.Public, now time.Time, root *trustroot.Root) {
	from, until := promise(now, root)
	if s.charge(now, root); !s.debt.After(until) {
		s.debt = time.Time{}
	}
	s.previous, s.retiring, s.standIn = []manifest.TokenKey{s.inUse}, false, false
	s.inUse = manifest.TokenKey{Epoch: key.Epoch, Key: key.Key, NotBefore: from, KeepUntil: until}
}

// charge adds a least lifetime to the debt, as phones do for each change of the key that they pay with.
func (s *succession) charge(now time.Time, root *trustroot.Root) {
	from, until := promise(now, root) // in whole seconds, as a manifest has them
	_, s.debt = manifest.ChargeKey(s.owed(), from, until.Sub(from))
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

func (s *succession) add(fresh []keys.Public) {
	for _, key := range fresh {
		s.coming = append(s.coming, key.Name())
		s.public[key.Name()] = key.Key
	}
}

// succession reads the keys of one kind from m.
func (p Policy) succession(m *manifest.Manifest, kind api.KeyKind) succession {
	s, plan := succession{kind: kind, public: map[keys.Name][]byte{}}, amend.KeyPlanOf(m)
	if kind == api.TokenKey {
		s.life, s.depth, s.retiring = p.TokenKeyLife.Or(defaultKeyLife), manifest.MaxComingKeys, plan.RetireToken
		s.previous, s.inUse, s.standIn, s.debt = m.TokenAccepted, m.Token, m.StandIn, memo.KeyDebt(m)
		s.patient = s.retiring && memo.PatientRetirement(m) == m.Token.Epoch
		for _, k := range plan.Coming {
			s.coming = append(s.coming, keys.Name(k))
		}
		return s
	}
	s.life, s.depth, s.retiring = p.GatewayKeyLife.Or(defaultKeyLife), 1, plan.RetireGateway
	s.inUse = asTokenKey(m.Gateway)
	for _, k := range m.GatewayAccepted {
		if k.Epoch < m.Gateway.Epoch {
			s.previous = append(s.previous, asTokenKey(k))
		} else {
			s.add([]keys.Public{{Epoch: k.Epoch, Key: k.Config}})
		}
	}
	return s
}

// writeTo puts the keys back in m.
func (s *succession) writeTo(m *manifest.Manifest) {
	plan := amend.KeyPlanOf(m)
	if s.kind == api.TokenKey {
		m.TokenAccepted, m.Token, m.StandIn = s.previous, s.inUse, s.standIn
		memo.SetKeyDebt(m, s.debt)
		memo.SetPatientRetirement(m, s.retiring && s.patient)
		plan.RetireToken, plan.TokenKeyLife, plan.Coming = s.retiring, s.life, nil
		for _, name := range s.coming {
			plan.Coming = append(plan.Coming, manifest.ComingKey(name))
		}
	} else {
		plan.RetireGateway = s.retiring
		m.Gateway, m.GatewayAccepted = asGatewayKey(s.inUse), nil
		for _, k := range s.previous {
			m.GatewayAccepted = append(m.GatewayAccepted, asGatewayKey(k))
		}
		// Gateways know the next key a whole epoch early, so one that is behind the
		// log still opens what phones seal to it.
		for _, name := range s.coming {
			next := manifest.GatewayKey{Epoch: name.Epoch, Config: s.public[name], NotBefore: s.inUse.KeepUntil, KeepUntil: s.inUse.KeepUntil}
			m.GatewayAccepted = append(m.GatewayAccepted, next)
		}
	}
	amend.SetKeyPlan(m, plan)
}

func asTokenKey(k manifest.GatewayKey) manifest.TokenKey {
	return manifest.TokenKey{Epoch: k.Epoch, Key: k.Config, NotBefore: k.NotBefore, KeepUntil: k.KeepUntil}
}

func asGatewayKey(k manifest.TokenKey) manifest.GatewayKey {
	return manifest.GatewayKey{Epoch: k.Epoch, Config: k.Key, NotBefore: k.NotBefore, KeepUntil: k.KeepUntil}
}
