// Package drafting prepares what the app team's offline keys sign, successors of the trust root and approvals, and
// compares versions of the trust root. Phones only verify the results, with package trustroot.
package drafting

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// Choices are the keys of a root that the app team chooses, and no topology
// holds. A wanted root that leaves one out keeps its present value.
var Choices = []string{"approvers", "root_keys", "root_threshold", "extensions"}

// KeepChoices gives r the Choices of another root. Any regions that r lists stay, since the topology holds them.
func KeepChoices(r *trustroot.Root, other *trustroot.Root) {
	regions := r.Extensions[trustroot.KeyRegions]
	r.Approvers, r.RootKeys, r.RootThreshold, r.Extensions = other.Approvers, other.RootKeys, other.RootThreshold, other.Extensions
	SetRegions(r, regions)
}

// SetRegions gives r a list of regions in JSON, unless that is nil.
func SetRegions(r *trustroot.Root, regions json.RawMessage) {
	if regions != nil {
		r.SetExtension(trustroot.KeyRegions, string(regions))
	}
}

// WantedRoot reads the root that is to follow r from a file, which may be a device's config.
func WantedRoot(r *trustroot.Root, path string) (*trustroot.Root, error) {
	type unchecked trustroot.Root // has no Validate method, which the missing keys would fail
	var file struct {
		unchecked
		trustroot.Settings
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
		keepOutsideAuthorities(&next, r)
		keepOutsideServers(&next, r)
	}
	if next.RootThreshold == 0 {
		next.RootThreshold = r.RootThreshold
	}
	// A topology's proposal has no extension but its regions.
	if regions := next.Extensions[trustroot.KeyRegions]; next.Extensions == nil || len(next.Extensions) == 1 && regions != nil {
		next.Extensions = r.Extensions
		SetRegions(&next, regions)
	}
	DemandLoggedChips(&next)
	return &next, nil
}

// keepOutsideServers gives each later region of a topology's proposal the views and the bought relays that it has in r, since
// no topology holds them. A region that has only bought relays gets none of the topology's.
func keepOutsideServers(proposal, r *trustroot.Root) {
	regions, inForce := proposal.Regions(), r.Regions()
	if len(regions) == 1 || len(proposal.Extensions) > 1 {
		return
	}
	regions[0] = trustroot.Region{Name: regions[0].Name}
	for _, old := range inForce[1:] {
		i := slices.IndexFunc(regions, func(in trustroot.Region) bool { return in.Name == old.Name })
		if i < 1 || regions[i].Views != nil {
			continue
		}
		own := old.FullRelays()
		if len(own) == 0 {
			regions[i].Relays = nil
		}
		for _, relay := range old.Relays {
			if !slices.Contains(own, relay) && !slices.Contains(regions[i].Relays, relay) {
				regions[i].Relays = append(regions[i].Relays, relay)
			}
		}
		regions[i].Views = old.Views
	}
	listed, _ := json.Marshal(regions) // Strings always encode.
	SetRegions(proposal, listed)
}

// keepOutsideAuthorities gives a topology's proposal those TLS authorities of r that are no party's, such as a
// bought relay's, since no topology holds them. A party's authority has a name that begins with the fleet's.
func keepOutsideAuthorities(proposal, r *trustroot.Root) {
	if proposal.TLSRoots == "" {
		return
	}
	for _, block := range tlsAuthorities(r) {
		cert, err := x509.ParseCertificate(block.Bytes)
		listed := slices.ContainsFunc(tlsAuthorities(proposal), func(other *pem.Block) bool { return bytes.Equal(other.Bytes, block.Bytes) })
		if err == nil && !listed && !strings.HasPrefix(cert.Subject.CommonName, r.Fleet+" ") {
			proposal.TLSRoots = strings.TrimSpace(proposal.TLSRoots) + "\n" + string(pem.EncodeToMemory(block))
		}
	}
}

// Successor returns next as an unsigned successor of r.
func Successor(r *trustroot.Root, next *trustroot.Root) (*manifest.Successor, error) {
	if err := errors.Join(next.Validate(), next.CheckViews(), checkRegionsApart(next), r.CheckSuccessor(next)); err != nil {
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

// WithOnlyViewsOf returns a copy of r whose only sources of views are those of a region, under some TLS authorities.
func WithOnlyViewsOf(r trustroot.Root, region trustroot.Region, tlsRoots string) *trustroot.Root {
	sources, _ := json.Marshal(region.ViewSources()) // Strings always encode.
	r.Relays, r.TLSRoots = nil, tlsRoots
	r.SetExtension(trustroot.KeyViews, string(sources))
	delete(r.Extensions, trustroot.KeyRegions) // SetExtension has copied the map.
	return &r
}

// SetMinApprovalSerial sets what MinApprovalSerial returns.
func SetMinApprovalSerial(r *trustroot.Root, serial uint32) {
	r.SetExtension(trustroot.KeyMinApprovalSerial, strconv.FormatUint(uint64(serial), 10))
}

// DemandPools makes DemandsPools true.
func DemandPools(r *trustroot.Root) { r.SetExtension(trustroot.KeyPools, "true") }

// DemandLoggedChips makes DemandsLoggedChips true, if r demands hardware.
func DemandLoggedChips(r *trustroot.Root) {
	if r.Hardware {
		r.SetExtension(trustroot.KeyLoggedChips, "true")
	}
}

// SimulateVendor makes Simulated true. The keys are as evidence.ParseVendors takes them.
func SimulateVendor(r *trustroot.Root, keys map[string][]byte) {
	value, _ := json.Marshal(keys) // Bytes always encode.
	r.SetExtension(trustroot.KeySimulatedVendor, string(value))
}
