package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/wire/codec"
)

const (
	// MaxApproved bounds the releases in an approval.
	MaxApproved = 4
)

// Approving is the second purpose of the offline keys.
type Approving struct{}

// Purpose implements sign.Kind.
func (Approving) Purpose() string { return "blindlot approval v1\n" }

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
	Releases []attested.Measurement `json:"releases"`
	// Signatures are sorted.
	Signatures []ApprovalSignature `json:"signatures"`
	// Annex is nil unless the app team has signed more than released phones can read.
	Annex *Annex `json:"annex,omitempty"`
}

// Signers returns how many of keys have signed a, and its annex if it has one, for the fleet.
func (a *Approval) Signers(fleet string, keys []OfflineKey) int {
	n := CountSigners[Approving](a.Signatures, fleet, a.Body(), keys)
	if x := a.Annex; x != nil {
		n = min(n, CountSigners[Annexing](x.Signatures, fleet, x.Body(a), keys))
	}
	return n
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
	}
	for i, release := range a.Releases {
		if slices.Contains(a.Releases[:i], release) {
			return fmt.Errorf("the approval lists release %s twice", release)
		}
	}
	if a.Annex != nil {
		return cmp.Or(a.Annex.validate(), ValidateSignatures(a.Signatures))
	}
	return ValidateSignatures(a.Signatures)
}

// Body returns what is signed.
func (a *Approval) Body() []byte {
	var b cryptobyte.Builder
	b.AddUint32(a.Serial)
	codec.AddTime(&b, a.Expiry)
	b.AddValue(a.Roster)
	codec.AddList(&b, a.Releases, AddMeasurement)
	body, _ := b.Bytes() // It fails only for a list that Validate refuses.
	return body
}

func (a *Approval) decode(s cryptobyte.String) bool {
	return s.ReadUint32(&a.Serial) && codec.ReadTime(&s, &a.Expiry) && a.Roster.Read(&s) &&
		codec.ReadList(&s, &a.Releases, readMeasurement) && codec.ReadList(&s, &a.Signatures, readSignature) && s.Empty()
}

// Releasing is the purpose of an ApproverKey.
type Releasing struct{}

// Purpose implements sign.Kind.
func (Releasing) Purpose() string { return "blindlot release v1\n" }

// An ApproverKey verifies the approval of releases.
type ApproverKey = sign.Key[Releasing]
