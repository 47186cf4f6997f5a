// Package viewtest makes trust roots, logs, views and bundles in memory, good or
// bad, for tests and for the drill's hostile parties. It panics on misuse.
//
// The short way to something that can be sealed to:
//
//	recipient := viewtest.NewFleet(4, now).Recipient(seat, hpkePublicKey, now)
package viewtest

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

// A Fleet holds every private key of a made-up fleet.
type Fleet struct {
	// Root is version 1. Set Relays, Issuers and TLSRoots before using it.
	Root *trustroot.Root
	// Log starts with Release and a manifest that has every seat approved and live on it.
	// That manifest's gateway and token keys are placeholders: see Log.Update.
	Log     *Log
	Release *logentry.Release

	Authority attester.AuthoritySigner
	Approver  signers.ApproverSigner
	// Offline holds three keys, of which two must sign a successor or an approval.
	Offline []signers.OfflineSigner

	seed     [32]byte
	hardware evidence.Kind
}

// Seed returns a fresh secret seed.
func Seed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}

// NewFleet makes a fleet with 5 of 7 witnesses and a floor of 60%. Its gateway
// and token keys are already past their least lifetime.
func NewFleet(seats int, now time.Time) *Fleet {
	const origin = "log.test.example"
	f := &Fleet{
		Log:       &Log{Origin: origin, Signers: []notesign.LogSigner{notesign.NewLogSigner(origin, Seed())}},
		Authority: attester.NewAuthoritySigner(Seed()),
		Approver:  signers.NewApproverSigner(Seed()),
		seed:      Seed(),
	}
	f.Root = &trustroot.Root{
		Fleet: "test", Version: 1, WitnessQuorum: 5, MinLiveSeats: (seats*6 + 9) / 10, RootThreshold: 2,
		Log:                 trustroot.Log{Origin: origin, Keys: []checkpoint.LogKey{f.Log.Signers[0].Key()}},
		HardwareAuthorities: []attest.AuthorityKey{f.Authority.Key()},
		Approvers:           []manifest.ApproverKey{f.Approver.Key()},
		Relays:              []string{"https://relay.invalid"},
		Issuers:             []string{"https://issuer.invalid"},
	}
	for i := range 7 {
		w := notesign.NewWitnessSigner(fmt.Sprintf("witness-%d.test.example", i), Seed())
		f.Log.Witnesses, f.Root.Witnesses = append(f.Log.Witnesses, w), append(f.Root.Witnesses, w.Key())
	}
	for range 3 {
		s := signers.NewOfflineSigner(Seed())
		f.Offline, f.Root.RootKeys = append(f.Offline, s), append(f.Root.RootKeys, s.Key())
	}

	f.Release = f.NewRelease("first")
	from, until := now.Add(-2*time.Hour), now.Add(-time.Hour)
	m := &manifest.Manifest{
		Releases: []attest.Measurement{f.Release.Measurement()},
		Seats:    make([]manifest.SeatEntry, seats),
		Gateway:  manifest.GatewayKey{Epoch: 1, Config: make([]byte, 41), NotBefore: from, KeepUntil: until},
		Token:    manifest.TokenKey{Epoch: 1, Key: make([]byte, 342), NotBefore: from, KeepUntil: until},
		Ledger:   []manifest.LedgerEpoch{{Kind: manifest.Tokens, Number: 1, Shards: []uint16{0}}},
	}
	for i := range m.Seats {
		m.Seats[i].State = manifest.Live
	}
	m.Approval = f.SignApproval(manifest.Approval{
		Serial: 1, Expiry: now.Add(drafting.ApprovalLife).Truncate(time.Second), Roster: manifest.FirstSeats(seats), Releases: m.Releases,
	})
	f.Log.Append(f.Release, m)
	return f
}

// SignApproval returns a with the signatures that it needs, and no others.
func (f *Fleet) SignApproval(a manifest.Approval) *manifest.Approval {
	a.Releases, a.Signatures = slices.Clone(a.Releases), nil
	if a.Annex != nil {
		a.Annex = &manifest.Annex{Sections: a.Annex.Sections}
	}
	for _, key := range f.Offline[:f.Root.RootThreshold] {
		drafting.SignApproval(&a, f.Root.Fleet, key)
	}
	return &a
}

// Approve gives m the approval that follows its own. That covers all of m's
// seats and its newest releases, unless a change says otherwise. Call it inside Log.Update.
func (f *Fleet) Approve(m *manifest.Manifest, changes ...func(*manifest.Approval)) {
	next := *m.Approval
	next.Serial++
	next.Roster = manifest.FirstSeats(len(m.Seats))
	next.Releases = slices.Clone(m.Releases[max(len(m.Releases)-manifest.MaxApproved, 0):])
	for _, change := range changes {
		change(&next)
	}
	m.Approval = f.SignApproval(next)
}

// ApprovePools is Approve for an approval that has a table of pools.
func (f *Fleet) ApprovePools(m *manifest.Manifest, t pool.Table) {
	f.Approve(m, func(a *manifest.Approval) { must(0, drafting.FillPools(t, a)) })
}

// Nights returns shifts of so many seats by day, and so many from midnight to 08:00.
func Nights(day, night int) *pool.Shifts {
	return &pool.Shifts{Drain: 20 * time.Minute, Runs: slices.Repeat([]pool.Run{{Hours: 8, Seats: night}, {Hours: 16, Seats: day}}, 7)}
}

// NewRelease returns a signed release entry, which is not yet logged or approved.
func (f *Fleet) NewRelease(name string) *logentry.Release {
	r := &logentry.Release{Binary: sha256.Sum256([]byte(name)), Config: []byte("{}"), Commit: name}
	r.Sign(f.Root.Fleet, f.Approver)
	return r
}

// SeatKey returns a seat's sealed root key.
func (f *Fleet) SeatKey(seat attest.Seat) attest.RootSigner {
	return attest.NewRootSigner(sha256.Sum256(fmt.Append(f.seed[:], seat)))
}

// Certificate returns a seat's certificate.
func (f *Fleet) Certificate(seat attest.Seat) attest.Certificate {
	cert := f.Authority.Certify(f.Root.Fleet, seat, f.SeatKey(seat).Key())
	if f.hardware != 0 {
		return f.Authority.Enrol(cert, f.Machine(seat).ID())
	}
	return cert
}

// Quote returns an honest, unsigned quote that lasts half an hour.
func (f *Fleet) Quote(seat attest.Seat, hpkeKey []byte, now time.Time) attest.Quote {
	_, release := f.Log.Manifest().Seat(seat)
	return attest.Quote{Seat: seat, Measurement: release, HPKEKey: hpkeKey, Checkpoint: f.Log.Checkpoint(now), Expiry: now.Add(30 * time.Minute)}
}

// Sign returns the bundle that q's seat would make of it.
func (f *Fleet) Sign(q attest.Quote) []byte {
	if f.hardware != 0 {
		return f.SignOn(f.Machine(q.Seat), q)
	}
	return f.SeatKey(q.Seat).Bundle(f.Certificate(q.Seat).Certificate, q)
}

// Bundle returns a seat's honest bundle.
func (f *Fleet) Bundle(seat attest.Seat, hpkeKey []byte, now time.Time) []byte {
	return f.Sign(f.Quote(seat, hpkeKey, now))
}

// Verified returns the newest view, as a new device verifies it.
func (f *Fleet) Verified(now time.Time) *view.Verified {
	return must(view.Verify(f.Root, view.Memory{}, prover.Marshal(f.Log.View(0, f.Root.Version, now)), now))
}

// Snapshot returns the newest view, as a server follows it.
func (f *Fleet) Snapshot(now time.Time) *view.Snapshot {
	return must(view.Follow(f.Root, checkpoint.Cosigned{}, f.Log.View(0, f.Root.Version, now)))
}

// Recipient returns a seat's key, as a new device admits it.
func (f *Fleet) Recipient(seat attest.Seat, hpkeKey []byte, now time.Time) *view.Recipient {
	return must(f.Verified(now).Admit(seat, f.Bundle(seat, hpkeKey, now), now))
}

// Succeed logs the successor of prev that change makes, and returns it.
// change must replace lists, not write into them.
func (f *Fleet) Succeed(prev *trustroot.Root, change func(next *trustroot.Root)) *trustroot.Root {
	next := *prev
	next.Version++
	change(&next)
	s := &manifest.Successor{Root: must(json.Marshal(&next))} // not Draft, which is stricter than phones are
	for _, key := range f.Offline[:prev.RootThreshold] {
		drafting.SignSuccessor(s, prev.Fleet, key)
	}
	m := f.Log.Manifest()
	amend.AddRoot(m, f.Log.Size(), must(logentry.Marshal(s)))
	m.LastWithdrawal = f.Log.Size() + 1
	f.Log.Append(s, m)
	return &next
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
