// Package amend writes the extensions that phones read from a manifest, and judges what a new manifest takes away from the last.
package amend

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
	"larchmere.example/blindlot/internal/wire/codec"
)

// A KeyPlan says what will become of the gateway and token keys.
type KeyPlan struct {
	// Coming is as in manifest.KeyPlan, which is all that a phone reads.
	Coming []manifest.ComingKey
	// TokenKeyLife is how long each token key is meant to be in use, in whole seconds.
	TokenKeyLife time.Duration
	// RetireGateway and RetireToken say that the key in use will be replaced as soon
	// as its promise has run out, and not at the end of its usual life.
	RetireGateway, RetireToken bool
}

// The flags in the first byte of an encoded KeyPlan.
const (
	retireGateway = 1 << iota
	retireToken
)

// KeyPlanOf returns a manifest's plan, which is zero if it has none that can be read.
func KeyPlanOf(m *manifest.Manifest) KeyPlan {
	s := cryptobyte.String(m.Extension(manifest.ExtensionKeyPlan))
	var flags, tags uint8
	var life, first uint32
	if !s.ReadUint8(&flags) || !s.ReadUint32(&life) || !s.ReadUint32(&first) || !s.ReadUint8(&tags) || !s.Skip(int(tags)*len(manifest.KeyTag{})) {
		return KeyPlan{}
	}
	return KeyPlan{m.KeyPlan().Coming, time.Duration(life) * time.Second, flags&retireGateway != 0, flags&retireToken != 0}
}

// SetKeyPlan replaces the manifest's plan. Its coming keys must be of consecutive
// epochs, and at most MaxComingKeys.
func SetKeyPlan(m *manifest.Manifest, plan KeyPlan) {
	var flags uint8
	if plan.RetireGateway {
		flags |= retireGateway
	}
	if plan.RetireToken {
		flags |= retireToken
	}
	var first uint32
	if len(plan.Coming) > 0 {
		first = plan.Coming[0].Epoch
	}
	b := cryptobyte.NewBuilder(nil)
	b.AddUint8(flags)
	b.AddUint32(uint32(plan.TokenKeyLife / time.Second))
	b.AddUint32(first)
	codec.AddList(b, plan.Coming, func(b *cryptobyte.Builder, k manifest.ComingKey) { b.AddBytes(k.Tag[:]) })
	m.SetExtension(manifest.ExtensionKeyPlan, b.BytesOrPanic())
}

// SetDigestChecks replaces the manifest's check values, and with them each listed epoch's.
func SetDigestChecks(m *manifest.Manifest, checks ledgerterms.DigestChecks) {
	m.SetExtension(manifest.ExtensionDigestChecks, checks.Marshal())
}

// SetShardMembers replaces the members that the manifest lists, and with them each listed epoch's.
func SetShardMembers(m *manifest.Manifest, all ledgerterms.ShardMembers) {
	m.SetExtension(manifest.ExtensionMembers, all.Marshal())
}

// SetRestarting sets the seats for which m.Restarting is true.
func SetRestarting(m *manifest.Manifest, seats ...attest.Seat) {
	mark(m, manifest.ExtensionRestarting, seats)
}

// SetSwitching sets the seats for which m.Switching is true.
func SetSwitching(m *manifest.Manifest, seats ...attest.Seat) {
	mark(m, manifest.ExtensionSwitching, seats)
}

func mark(m *manifest.Manifest, list manifest.ExtensionType, seats []attest.Seat) {
	var value []byte
	if len(seats) > 0 {
		value = manifest.NewRoster(seats...).Encode()
	}
	m.SetExtension(list, value)
}

// AddRoot puts in force the successor that is logged as that entry, at that index.
func AddRoot(m *manifest.Manifest, index uint64, entry []byte) {
	m.Roots = append(m.Roots, index)
	NameRoot(m, entry)
}

// NameRoot records the entry of the successor in force, so that whoever has the manifest needs no proof that it was logged.
func NameRoot(m *manifest.Manifest, entry []byte) {
	m.SetExtension(manifest.ExtensionRootInForce, m.RootName(entry))
}

// Clone returns a copy whose lists can be changed freely. Keys' bytes, shard
// maps, the approval and extensions' values, which never change, are shared.
func Clone(m *manifest.Manifest) *manifest.Manifest {
	c := *m
	c.Releases, c.Seats, c.Ledger, c.Roots = slices.Clone(m.Releases), slices.Clone(m.Seats), slices.Clone(m.Ledger), slices.Clone(m.Roots)
	c.GatewayAccepted, c.TokenAccepted = slices.Clone(m.GatewayAccepted), slices.Clone(m.TokenAccepted)
	c.Extensions = maps.Clone(m.Extensions)
	return &c
}
