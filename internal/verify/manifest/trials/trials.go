// Package trials holds the app team's word that a release may run on some seats alone, until a set time.
// Without it a monitor cannot tell such seats from ones that were lent to a victim's question. No phone links it.
//
// Trials are signed with an approval, and hold only under that one. They are no section of its annex, since they restrict nobody,
// and a phone refuses a section that it does not know. They travel in an extension of their own, which released programs skip.
package trials

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/codec"
)

const (
	extension manifest.ExtensionType = 44

	// Life is how long a trial lasts unless its drafter says otherwise.
	Life = 7 * 24 * time.Hour
)

// A Trial lets some seats run a release ahead of the rest of their pool.
type Trial struct {
	Release attest.Measurement `json:"release"`
	Seats   manifest.Roster    `json:"seats"`
	// End is in whole seconds.
	End time.Time `json:"end"`
}

// A List has at most one trial for each release.
type List []Trial

// Find returns the trial of a release that has not ended at now, or one with no seats.
func (l List) Find(release attest.Measurement, now time.Time) Trial {
	if i := slices.IndexFunc(l, func(t Trial) bool { return t.Release == release && now.Before(t.End) }); i >= 0 {
		return l[i]
	}
	return Trial{}
}

// Without returns l less any trial of a release.
func (l List) Without(release attest.Measurement) List {
	return slices.DeleteFunc(slices.Clone(l), func(t Trial) bool { return t.Release == release })
}

// Under returns the trials that have not ended, each with only the seats whose pools may run its release.
func (l List) Under(pools pool.List, now time.Time) (kept List) {
	for _, t := range l {
		if t.Seats = t.Seats.Without(t.Strangers(pools)); t.Seats.Len() > 0 && now.Before(t.End) {
			kept = append(kept, t)
		}
	}
	return kept
}

// Strangers returns the seats of t that no pool lets run its release.
func (t Trial) Strangers(pools pool.List) manifest.Roster {
	rest := t.Seats
	for _, p := range pools {
		if p.Lists(t.Release) {
			rest = rest.Without(p.Roster)
		}
	}
	return rest
}

// Equal reports whether two lists are the same.
func (l List) Equal(other List) bool { return bytes.Equal(l.marshal(), other.marshal()) }

func (l List) marshal() []byte {
	var b cryptobyte.Builder
	codec.AddList(&b, l, func(b *cryptobyte.Builder, t Trial) {
		manifest.AddMeasurement(b, t.Release)
		b.AddValue(t.Seats)
		codec.AddTime(b, t.End)
	})
	encoded, _ := b.Bytes() // It fails only for a list that Validate refuses.
	return encoded
}

// Trying is the fourth purpose of the offline keys.
type Trying struct{}

// Purpose implements sign.Kind.
func (Trying) Purpose() string { return "blindlot trials v1\n" }

// Signed is a List with the offline keys' signatures. The zero value has no trial.
type Signed struct {
	List List `json:"list"`
	// Signatures are sorted.
	Signatures []manifest.ApprovalSignature `json:"signatures"`
}

// Body returns what is signed. It names the approval, so that the operator cannot keep trials that a later one has ended.
func (s Signed) Body(a *manifest.Approval) []byte {
	digest := sha256.Sum256(a.Body())
	return append(digest[:], s.List.marshal()...)
}

// Validate reports why s cannot be logged, signatures aside.
func (s Signed) Validate() error {
	if len(s.List) > pool.Most {
		return fmt.Errorf("an approval has at most %d trials", pool.Most)
	}
	for _, t := range s.List {
		if t.Seats.Len() == 0 || t.End.Unix() <= 0 || t.End.Nanosecond() != 0 || len(s.List.Without(t.Release)) != len(s.List)-1 {
			return errors.New("each trial needs a release of its own, a seat, and an end in whole seconds")
		}
	}
	return manifest.ValidateSignatures(s.Signatures)
}

// Check reports why s is not the app team's word beside an approval.
func (s Signed) Check(a *manifest.Approval, root *trustroot.Root) error {
	if err := s.Validate(); err != nil || len(s.List) == 0 {
		return err
	}
	if n := manifest.CountSigners[Trying](s.Signatures, root.Fleet, s.Body(a), root.RootKeys); n < root.RootThreshold {
		return fmt.Errorf("the trials of approval %d have %d of the %d signatures that they need", a.Serial, n, root.RootThreshold)
	}
	return nil
}

// Set puts valid trials into a manifest, in place of any that it held.
func Set(m *manifest.Manifest, s Signed) {
	if len(s.List) == 0 {
		m.SetExtension(extension, nil)
		return
	}
	b := cryptobyte.NewBuilder(s.List.marshal())
	codec.AddList(b, s.Signatures, func(b *cryptobyte.Builder, signature manifest.ApprovalSignature) { b.AddBytes(signature[:]) })
	m.SetExtension(extension, b.BytesOrPanic())
}

// Of returns the trials that the app team has signed with a manifest's approval. Any others count as none,
// since a leader of release 3c689641 copies them into the manifests of later approvals.
func Of(m *manifest.Manifest, root *trustroot.Root) List {
	var s Signed
	in := cryptobyte.String(m.Extension(extension))
	ok := codec.ReadList(&in, (*[]Trial)(&s.List), func(in *cryptobyte.String, t *Trial) bool {
		return in.CopyBytes(t.Release[:]) && t.Seats.Read(in) && codec.ReadTime(in, &t.End)
	}) && codec.ReadList(&in, &s.Signatures, func(in *cryptobyte.String, signature *manifest.ApprovalSignature) bool {
		return in.CopyBytes(signature[:])
	})
	if !ok || !in.Empty() || m.Approval == nil || s.Check(m.Approval, root) != nil {
		return nil
	}
	return s.List
}

// Same reports whether two manifests hold the same trials and signatures.
func Same(a, b *manifest.Manifest) bool {
	return bytes.Equal(a.Extension(extension), b.Extension(extension))
}
