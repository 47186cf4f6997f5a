package manifest

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/wire/codec"
)

const (
	// MaxApproved bounds the releases in an approval.
	MaxApproved = 4
	// ApprovalLife is how long an approval lasts unless its drafter says otherwise.
	ApprovalLife = 90 * 24 * time.Hour
	// RenewApprovalBefore is how long before its expiry an approval is due for renewal.
	RenewApprovalBefore = 30 * 24 * time.Hour

	maxApprovalSignatures = 16
)

// approving is the second purpose of the offline keys.
type approving struct{}

func (approving) Purpose() string { return "blindlot approval v1\n" }

// An Approval is the app team's word on which machines may see questions, and
// which software they may run. The operator can use less of it, and never more.
// It must not change once a manifest holds it.
type Approval struct {
	// Serial rises with each approval. A phone never goes back to a lower one.
	Serial uint32 `json:"serial"`
	// Expiry is in whole seconds.
	Expiry time.Time `json:"expiry"`
	// Roster holds the seats in service.
	Roster Roster `json:"roster"`
	// Releases are in order. A question follows its seat only to a later one.
	Releases []attest.Measurement `json:"releases"`
	// Signatures are sorted.
	Signatures []ApprovalSignature `json:"signatures"`
}

// An ApprovalSignature is the first two bytes of an offline key, which spare a
// verifier from trying every key, followed by that key's signature.
// Its text form is hex.
type ApprovalSignature [2 + len(sign.Signature{})]byte

// MarshalText implements encoding.TextMarshaler.
func (s ApprovalSignature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ApprovalSignature) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err != nil || len(raw) != len(s) {
		return errors.New("a signature is damaged")
	}
	*s = ApprovalSignature(raw)
	return nil
}

func compareSignatures(a, b ApprovalSignature) int { return bytes.Compare(a[:], b[:]) }

// Sign adds a signature. Signing twice with one key adds nothing.
func (a *Approval) Sign(fleet string, s OfflineSigner) {
	key := s.Key()
	signature := sign.Repurpose[approving](s).Sign(fleet, a.body())
	added := ApprovalSignature(append(key[:2], signature[:]...))
	i, found := slices.BinarySearchFunc(a.Signatures, added, compareSignatures)
	if !found {
		a.Signatures = slices.Insert(a.Signatures, i, added)
	}
}

// Signers returns how many of keys have signed a for the fleet.
func (a *Approval) Signers(fleet string, keys []OfflineKey) int {
	body := a.body()
	n := 0
	for _, key := range keys {
		signed := slices.ContainsFunc(a.Signatures, func(s ApprovalSignature) bool {
			return bytes.HasPrefix(s[:], key[:2]) && sign.Key[approving](key).Verify(fleet, body, sign.Signature(s[2:]))
		})
		if signed {
			n++
		}
	}
	return n
}

// Successor returns an unsigned copy of a with the next serial and a new expiry.
// That of a nil approval is the first, and is empty.
func (a *Approval) Successor(expiry time.Time) *Approval {
	next := &Approval{Serial: 1, Expiry: expiry.UTC().Truncate(time.Second)}
	if a != nil {
		next.Serial, next.Roster, next.Releases = a.Serial+1, a.Roster, slices.Clone(a.Releases)
	}
	return next
}

// Drop takes a release out of a draft.
func (a *Approval) Drop(release attest.Measurement) {
	a.Releases = slices.DeleteFunc(a.Releases, func(m attest.Measurement) bool { return m == release })
}

// Lists reports whether a approves a release. A nil approval approves none.
func (a *Approval) Lists(release attest.Measurement) bool {
	return a != nil && slices.Contains(a.Releases, release)
}

// Later reports whether a lists both releases, and to after from.
func (a *Approval) Later(from, to attest.Measurement) bool {
	return a.Lists(from) && slices.Index(a.Releases, to) > slices.Index(a.Releases, from)
}

// Equal reports whether two approvals agree in every field. Either may be nil.
func (a *Approval) Equal(other *Approval) bool {
	if a == nil || other == nil {
		return a == other
	}
	return a.Serial == other.Serial && a.Expiry.Equal(other.Expiry) && a.Roster == other.Roster &&
		slices.Equal(a.Releases, other.Releases) && slices.Equal(a.Signatures, other.Signatures)
}

// Validate reports why a cannot be encoded or used, signatures aside.
func (a *Approval) Validate() error {
	switch {
	case a.Serial == 0:
		return errors.New("an approval's serial counts from 1")
	case a.Expiry.Unix() <= 0 || a.Expiry.Nanosecond() != 0:
		return errors.New("an approval needs an expiry, in whole seconds")
	case a.Roster == Roster{}:
		return errors.New("an approval needs at least one seat in its roster")
	case len(a.Releases) > MaxApproved:
		return fmt.Errorf("an approval lists at most %d releases", MaxApproved)
	case len(a.Signatures) > maxApprovalSignatures:
		return fmt.Errorf("an approval has at most %d signatures", maxApprovalSignatures)
	}
	for i, release := range a.Releases {
		if slices.Contains(a.Releases[:i], release) {
			return fmt.Errorf("the approval lists release %s twice", release)
		}
	}
	for i := 1; i < len(a.Signatures); i++ {
		if compareSignatures(a.Signatures[i-1], a.Signatures[i]) >= 0 {
			return errors.New("the approval's signatures are repeated or out of order")
		}
	}
	return nil
}

// body returns what is signed.
func (a *Approval) body() []byte {
	var b cryptobyte.Builder
	b.AddUint32(a.Serial)
	codec.AddTime(&b, a.Expiry)
	codec.AddBytes(&b, a.Roster.encode())
	codec.AddList(&b, a.Releases, addMeasurement)
	body, _ := b.Bytes() // It fails only for a list that Validate refuses.
	return body
}

func (a *Approval) encode() []byte {
	data := append(a.body(), byte(len(a.Signatures)))
	for _, s := range a.Signatures {
		data = append(data, s[:]...)
	}
	return data
}

func (a *Approval) decode(s cryptobyte.String) bool {
	var roster []byte
	ok := s.ReadUint32(&a.Serial) && codec.ReadTime(&s, &a.Expiry) && codec.ReadBytes(&s, &roster) &&
		codec.ReadList(&s, &a.Releases, readMeasurement) &&
		codec.ReadList(&s, &a.Signatures, func(s *cryptobyte.String, sig *ApprovalSignature) bool { return s.CopyBytes(sig[:]) })
	if !ok || !s.Empty() {
		return false
	}
	a.Roster, ok = decodeRoster(roster)
	return ok
}

// Usable is Seat as phones judge it: a seat is out unless the approval has it
// in its roster and lists its release. It does not check who signed the
// approval. A manifest that has none is judged as phones of version 1 judge it.
func (m *Manifest) Usable(seat attest.Seat) (State, attest.Measurement) {
	state, release := m.Seat(seat)
	if m.Approval != nil && (!m.Approval.Roster.Has(seat) || !m.Approval.Lists(release)) {
		return Out, attest.Measurement{}
	}
	return state, release
}

// LiveSeats yields, in order, the seats that Usable has as live.
func (m *Manifest) LiveSeats() iter.Seq[attest.Seat] {
	return func(yield func(attest.Seat) bool) {
		var approved [256]bool
		for i, release := range m.Releases[:min(len(m.Releases), len(approved))] {
			approved[i] = m.Approval == nil || m.Approval.Lists(release)
		}
		for i, e := range m.Seats {
			seat := attest.Seat(i)
			if e.State == Live && approved[e.Release] && (m.Approval == nil || m.Approval.Roster.Has(seat)) && !yield(seat) {
				return
			}
		}
	}
}

// Drawable returns how many seats phones draw from.
func (m *Manifest) Drawable() int {
	n := 0
	for range m.LiveSeats() {
		n++
	}
	return n
}

// Floor returns the fewest drawable seats that phones accept, given the trust root's least number.
func (m *Manifest) Floor(minLiveSeats int) int {
	if m.Approval == nil {
		return max(minLiveSeats, 1)
	}
	return max(minLiveSeats, m.Approval.Roster.Floor())
}

// Withdraws reports whether m takes away a release, a seat of the roster or a
// trust root that prev allowed. A seat that the operator retires does not show here.
func (m *Manifest) Withdraws(prev *Manifest) bool {
	if len(m.Roots) != len(prev.Roots) {
		return true
	}
	if m.Approval != nil && prev.Approval != nil && prev.Approval.Roster.Without(m.Approval.Roster) != (Roster{}) {
		return true
	}
	return slices.ContainsFunc(prev.Releases, func(release attest.Measurement) bool { return prev.allows(release) && !m.allows(release) })
}

func (m *Manifest) allows(release attest.Measurement) bool {
	return slices.Contains(m.Releases, release) && (m.Approval == nil || m.Approval.Lists(release))
}
