package trustroot

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/base/config/strict"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Next returns the root in s, if r's offline keys signed it and it may follow r.
// That it was logged is for the caller to check.
func (r *Root) Next(s *manifest.Successor) (*Root, error) {
	if n := s.Endorsed(r.Fleet, r.RootKeys); n < max(r.RootThreshold, 1) {
		return nil, fmt.Errorf("the successor of trust root %d has %d of the %d signatures that it needs", r.Version, n, r.RootThreshold)
	}
	next := new(Root)
	if err := strict.Decode("the next trust root", s.Root, next); err != nil {
		// The app team signed it, so it is meant for a later version of this program.
		return nil, problem.New(problem.UpdateApp, "%v", err)
	}
	if err := r.CheckSuccessor(next); err != nil {
		return nil, err
	}
	// Every key of a development fleet once lay in one folder, so it stays one.
	if r.Development() {
		next.MarkDevelopment()
	}
	return next, nil
}

// SuccessorVersion returns the version that a successor claims, unverified.
func SuccessorVersion(entry []byte) (uint32, error) {
	s, err := manifest.ParseSuccessor(entry)
	if err != nil {
		return 0, err
	}
	var root struct {
		Version uint32 `json:"version"`
	}
	err = json.Unmarshal(s.Root, &root)
	return root.Version, err
}

// CheckSuccessor reports why next may not follow r, signatures aside.
func (r *Root) CheckSuccessor(next *Root) error {
	if next.Version != r.Version+1 {
		return fmt.Errorf(`key "version": want %d, one more than the root in force`, r.Version+1)
	}
	if next.Fleet != r.Fleet || next.Log.Origin != r.Log.Origin {
		return errors.New(`keys "fleet" and "log.origin" can never change`)
	}
	if r.Hardware && (!next.Hardware || next.Simulated() && !r.Simulated()) {
		return errors.New(`key "hardware": a fleet that has demanded reports goes on demanding them, and never turns to a simulated vendor`)
	}
	// Phones on the two versions stay on one log only if any quorum of the old
	// witnesses meets any quorum of the new in more than a hostile one.
	if r.SharedWitnesses(next) < 2 {
		return errors.New(`key "witnesses": an old and a new quorum could share fewer than two witnesses; change fewer in each version`)
	}
	return nil
}

// SharedWitnesses returns how many witnesses any quorum of r and any quorum of other have in common.
func (r *Root) SharedWitnesses(other *Root) int {
	all := len(r.Witnesses)
	for _, w := range other.Witnesses {
		if !slices.Contains(r.Witnesses, w) {
			all++
		}
	}
	return r.WitnessQuorum + other.WitnessQuorum - all
}
