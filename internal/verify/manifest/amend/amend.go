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

// SetKeyPlan replaces the manifest's plan. Its coming keys must be of consecutive
// epochs, and at most MaxComingKeys.
func SetKeyPlan(m *manifest.Manifest, plan manifest.KeyPlan) {
	var flags uint8
	if plan.RetireGateway {
		flags |= manifest.RetireGatewayFlag
	}
	if plan.RetireToken {
		flags |= manifest.RetireTokenFlag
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
