// Package drafting prepares what the app team's offline keys sign, successors of the trust root and approvals, and
// compares versions of the trust root. Phones only verify the results, with package trustroot.
package drafting

import (
	"encoding/json"
	"errors"
	"fmt"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// Choices are the keys of a root that the app team chooses, and no topology
// holds. A wanted root that leaves one out keeps its present value.
var Choices = []string{"approvers", "root_keys", "root_threshold", "extensions"}

// KeepChoices gives r the Choices of another root.
func KeepChoices(r *trustroot.Root, other *trustroot.Root) {
	r.Approvers, r.RootKeys, r.RootThreshold, r.Extensions = other.Approvers, other.RootKeys, other.RootThreshold, other.Extensions
}

// WantedRoot reads the root that is to follow r from a file, which may be a device's config.
func WantedRoot(r *trustroot.Root, path string) (*trustroot.Root, error) {
	type unchecked trustroot.Root // has no Validate method, which the missing keys would fail
	var file struct {
		unchecked
		AccountToken string `json:"account_token"`
	}
	if err := config.Load(path, &file); err != nil {
		return nil, err
	}
	next := trustroot.Root(file.unchecked)
	next.Version = r.Version + 1
	next.Shifts = next.Shifts || r.Shifts // The apps that it shut out could never follow again.
	next.Hardware = next.Hardware || r.Hardware
	if next.Approvers == nil {
		next.Approvers = r.Approvers
	}
	if next.RootKeys == nil {
		next.RootKeys = r.RootKeys
	}
	if next.RootThreshold == 0 {
		next.RootThreshold = r.RootThreshold
	}
	if next.Extensions == nil {
		next.Extensions = r.Extensions
	}
	return &next, nil
}

// Successor returns next as an unsigned successor of r.
func Successor(r *trustroot.Root, next *trustroot.Root) (*manifest.Successor, error) {
	if err := errors.Join(next.Validate(), next.CheckViews(), r.CheckSuccessor(next)); err != nil {
		return nil, err
	}
	if err := checkMargin(r, next); err != nil {
		return nil, err
	}
	data, err := json.Marshal(next)
	return &manifest.Successor{Root: data}, err
}

// checkMargin refuses a successor that bears fewer than two bad witnesses, alone or beside r, if r bore them.
// Phones ask for less, since they must follow every version that an earlier release drafted.
func checkMargin(r *trustroot.Root, next *trustroot.Root) error {
	want := min(3, r.SharedWitnesses(r), len(next.Witnesses))
	if next.SharedWitnesses(next) < want {
		return fmt.Errorf(`key "witness_quorum": two quorums could share fewer than %d witnesses; raise it`, want)
	}
	if r.SharedWitnesses(next) < want {
		return fmt.Errorf(`key "witnesses": an old and a new quorum could share fewer than %d witnesses; add the new one in one version, and remove the old in the next`, want)
	}
	return nil
}
