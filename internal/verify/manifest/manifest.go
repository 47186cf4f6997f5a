package manifest

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/wire/codec"
)

// A Manifest is the whole public state of a fleet.
type Manifest struct {
	// Releases are logged and not revoked.
	Releases []attested.Measurement
	// Seats is indexed by seat number.
	Seats []SeatEntry

	// Gateway is the one key that phones seal to.
	Gateway GatewayKey
	// GatewayAccepted are the previous and next keys, which gateways also open.
	GatewayAccepted []GatewayKey
	// Token is the one key that tokens are issued under.
	Token TokenKey
	// TokenAccepted are earlier keys whose tokens can still be spent.
	TokenAccepted []TokenKey

	// Ledger lists the open epochs. Numbers below the lowest of a kind are closed.
	Ledger []LedgerEpoch
	// Roots holds the log index of each successor of the trust root, oldest
	// first. Roots[0] is version 2.
	Roots []uint64

	// The fields below are extensions, which phones of version 1 skip.

	// Approval is the one in force, or nil before the first.
	Approval *Approval
	// LastWithdrawal is the log index of the newest manifest that revoked a
	// release or retired a seat, or 0. See amend.Withdraws.
	LastWithdrawal uint64
	// StandIn says that Token took over before the promise of the last of TokenAccepted ran out.
	// The entry's main field still has that key, and phones that know no stand-ins go on using it.
	StandIn bool
	// Extensions holds the others.
	Extensions Extensions
}

// A GatewayKey is an Oblivious HTTP key of the gateways.
type GatewayKey struct {
	Epoch uint32
	// Config is an RFC 9458 key configuration whose key ID is Epoch mod 256.
	Config []byte
	// NotBefore is when the key became the one to use. KeepUntil is the operator's
	// promise not to replace it sooner; the key does not expire then.
	NotBefore, KeepUntil time.Time
}

// A TokenKey is a Privacy Pass key of the issuers.
type TokenKey struct {
	Epoch uint32
	// Key is an RFC 9578 type 2 public key.
	Key []byte
	// NotBefore and KeepUntil are as in GatewayKey.
	NotBefore, KeepUntil time.Time
}

// KeysAhead is by how many least lifetimes the token keys may run ahead of time, before phones refuse the next.
const KeysAhead = 3

// ChargeKey returns from when a phone with a debt follows a change of token key, and its debt after one that came no earlier than at.
func ChargeKey(debt, at time.Time, least time.Duration) (from, next time.Time) {
	return debt.Add(-KeysAhead * least), slices.MaxFunc([]time.Time{debt, at}, time.Time.Compare).Add(least)
}

// PromisedToken returns the key in the entry's main field, which is bound by the least lifetime.
func (m *Manifest) PromisedToken() TokenKey {
	if m.StandIn {
		return m.TokenAccepted[len(m.TokenAccepted)-1]
	}
	return m.Token
}

// A LedgerKind says what a ledger epoch counts.
type LedgerKind uint8

// The kinds of ledger epoch.
const (
	Tokens LedgerKind = 1 + iota
	Quota
)

func (k LedgerKind) String() string {
	if k != Tokens && k != Quota {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{Tokens: "tokens", Quota: "quota"}[k]
}

// A LedgerEpoch maps one set of spends to shards. It never changes once logged.
type LedgerEpoch struct {
	Kind LedgerKind
	// Number is a token key's epoch, or for quota a UTC day since 1970.
	Number    uint32
	Shards    []uint16
	DigestKey uint16
	// RawChecks and RawMembers are the manifest's ExtensionDigestChecks and ExtensionMembers, which bind the epoch. Package ledgerterms reads them.
	RawChecks, RawMembers string
}

// LedgerEpoch finds an open epoch.
func (m *Manifest) LedgerEpoch(kind LedgerKind, number uint32) (LedgerEpoch, bool) {
	for _, e := range m.Ledger {
		if e.Kind == kind && e.Number == number {
			return e, true
		}
	}
	return LedgerEpoch{}, false
}

func (m *Manifest) bindEpochs() {
	checks, members := string(m.Extension(ExtensionDigestChecks)), string(m.Extension(ExtensionMembers))
	for i := range m.Ledger {
		m.Ledger[i].RawChecks, m.Ledger[i].RawMembers = checks, members
	}
}

// RootVersion returns the version of the trust root in force.
func (m *Manifest) RootVersion() uint32 { return uint32(len(m.Roots)) + 1 }

// Validate reports why m cannot be logged or used.
func (m *Manifest) Validate() error {
	for i, r := range m.Releases {
		if slices.Contains(m.Releases[:i], r) {
			return fmt.Errorf("manifest lists release %s twice", r)
		}
	}
	for i, e := range m.Ledger {
		if slices.ContainsFunc(m.Ledger[:i], func(o LedgerEpoch) bool { return o.Kind == e.Kind && o.Number == e.Number }) {
			return fmt.Errorf("manifest lists %s epoch %d twice", e.Kind, e.Number)
		}
		if len(e.Shards) == 0 {
			return fmt.Errorf("manifest gives %s epoch %d no shard", e.Kind, e.Number)
		}
	}
	for i := 1; i < len(m.Roots); i++ {
		if m.Roots[i] <= m.Roots[i-1] {
			return errors.New("manifest lists trust roots out of order")
		}
	}
	if err := m.validateExtensions(); err != nil {
		return err
	}
	return validateSeats(m.Seats, len(m.Releases))
}

func (m *Manifest) read(s *cryptobyte.String) bool {
	ok := codec.ReadList(s, &m.Releases, readMeasurement) &&
		readSeats(s, &m.Seats) &&
		readGatewayKey(s, &m.Gateway) && codec.ReadList(s, &m.GatewayAccepted, readGatewayKey) &&
		readTokenKey(s, &m.Token) && codec.ReadList(s, &m.TokenAccepted, readTokenKey) &&
		codec.ReadList(s, &m.Ledger, readLedgerEpoch) &&
		codec.ReadList(s, &m.Roots, (*cryptobyte.String).ReadUint64) &&
		m.readExtensions(s)
	m.bindEpochs()
	return ok
}

// AddMeasurement writes an item of a list of releases.
func AddMeasurement(b *cryptobyte.Builder, m attested.Measurement) { b.AddBytes(m[:]) }

func readMeasurement(s *cryptobyte.String, m *attested.Measurement) bool { return s.CopyBytes(m[:]) }

func readTokenKey(s *cryptobyte.String, k *TokenKey) bool {
	return s.ReadUint32(&k.Epoch) && codec.ReadBytes(s, &k.Key) && codec.ReadTime(s, &k.NotBefore) && codec.ReadTime(s, &k.KeepUntil)
}

func readGatewayKey(s *cryptobyte.String, k *GatewayKey) bool {
	var t TokenKey
	ok := readTokenKey(s, &t)
	*k = GatewayKey{t.Epoch, t.Key, t.NotBefore, t.KeepUntil}
	return ok
}

func readLedgerEpoch(s *cryptobyte.String, e *LedgerEpoch) bool {
	return s.ReadUint8((*uint8)(&e.Kind)) && s.ReadUint32(&e.Number) &&
		codec.ReadList(s, &e.Shards, (*cryptobyte.String).ReadUint16) && s.ReadUint16(&e.DigestKey)
}
