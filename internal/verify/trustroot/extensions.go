package trustroot

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// The keys under "extensions". Phones of version 1 refuse a new key anywhere else.
const (
	keyDevelopment       = "development"
	KeyMinApprovalSerial = "min_approval_serial"
	KeyPools             = "pools"
	KeyLoggedChips       = "logged_chips"
	KeyViews             = "views"
)

// Development reports whether r belongs to a development fleet, whose parties'
// keys all lie in one folder. Such a fleet keeps no promise against its operator.
func (r *Root) Development() bool { return setting[bool](r, keyDevelopment) }

// MarkDevelopment makes Development true.
func (r *Root) MarkDevelopment() { r.SetExtension(keyDevelopment, "true") }

// MinApprovalSerial returns the lowest serial of an approval that r accepts.
func (r *Root) MinApprovalSerial() uint32 { return setting[uint32](r, KeyMinApprovalSerial) }

// DemandsPools reports whether r refuses an approval that names no pools. The operator could otherwise leave them out.
func (r *Root) DemandsPools() bool { return setting[bool](r, KeyPools) || r.Shifts }

// DemandsLoggedChips reports whether a bundle must prove that the log names its chip.
func (r *Root) DemandsLoggedChips() bool { return setting[bool](r, KeyLoggedChips) && r.Hardware }

// Views returns the whole URLs that serve views, if r lists any apart from its relays.
func (r *Root) Views() []string { return setting[[]string](r, KeyViews) }

// setting returns an extension's value, or zero if it is missing. Validate reports a wrong type.
func setting[T any](r *Root, key string) T {
	value, _ := extension[T](r, key)
	return value
}

func extension[T any](r *Root, key string) (value T, err error) {
	raw, set := r.Extensions[key]
	if set && json.Unmarshal(raw, &value) != nil {
		return value, fmt.Errorf(`key "extensions.%s": want a %T`, key, value)
	}
	return value, nil
}

// SetExtension gives an extension a value in JSON. It replaces the map, which copies of r may share.
func (r *Root) SetExtension(key, value string) {
	extensions := map[string]json.RawMessage{}
	maps.Copy(extensions, r.Extensions)
	extensions[key] = json.RawMessage(value)
	r.Extensions = extensions
}

func (r *Root) validateExtensions() error {
	for _, key := range []string{keyDevelopment, KeyPools, KeyLoggedChips} {
		if _, err := extension[bool](r, key); err != nil {
			return err
		}
	}
	if urls, err := extension[[]string](r, KeyViews); err != nil || urls != nil && !httpsURLs(urls) {
		return errors.New(`key "extensions.views": want one or more https URLs`)
	}
	_, err := extension[uint32](r, KeyMinApprovalSerial)
	return errors.Join(err, r.validateRegions())
}

// CheckApproval reports why r does not accept a, its expiry aside. a may be nil.
func (r *Root) CheckApproval(a *manifest.Approval) error {
	if a == nil {
		return errors.New("the app team has approved no seats or releases")
	}
	if n := a.Signers(r.Fleet, r.RootKeys); n < max(r.RootThreshold, 1) {
		return fmt.Errorf("approval %d has %d of the %d signatures that trust root %d needs", a.Serial, n, r.RootThreshold, r.Version)
	}
	if least := r.MinApprovalSerial(); a.Serial < least {
		return fmt.Errorf("approval %d is older than approval %d, which trust root %d asks for", a.Serial, least, r.Version)
	}
	if !a.HasPools() && r.DemandsPools() {
		return fmt.Errorf("approval %d comes without the pools that trust root %d asks for", a.Serial, r.Version)
	}
	if r.Hardware && !a.Has(manifest.AnnexHardware) {
		return fmt.Errorf("approval %d comes without the terms for hardware that trust root %d asks for", a.Serial, r.Version)
	}
	return nil
}

// KeySimulatedVendor holds, under "extensions", the public keys that stand in for the real vendors'.
const KeySimulatedVendor = "simulated_vendor"

// Simulated reports whether r takes a simulated vendor's word for chips. Only a development fleet's root may.
func (r *Root) Simulated() bool { return r.Extensions[KeySimulatedVendor] != nil }

// Vendors returns the keys that vouch for chips. If r's choice of them is not valid, none do.
func (r *Root) Vendors() evidence.Vendors {
	vendors, _ := r.vendors() // Validate reports the error.
	return vendors
}

func (r *Root) vendors() (evidence.Vendors, error) {
	if !r.Simulated() {
		return evidence.RealVendors(), nil
	}
	if !r.Development() {
		return evidence.Vendors{}, errors.New(`key "extensions.simulated_vendor": only a development fleet may have one`)
	}
	keys, err := extension[map[string][]byte](r, KeySimulatedVendor)
	if err != nil {
		return evidence.Vendors{}, err
	}
	return evidence.ParseVendors(keys)
}

// KeyRegions is the key under "extensions" that lists the regions.
const KeyRegions = "regions"

// A Region names the servers that a phone may use for the pools which stand there. The first has no lists of its own:
// its servers are the root's, since phones that know no regions ask the first pool through those.
type Region struct {
	Name    string   `json:"name"`
	Relays  []string `json:"relays,omitempty"`
	Issuers []string `json:"issuers,omitempty"`
	// Views are as the root's.
	Views []string `json:"views,omitempty"`
}

// Regions returns r's regions with their servers. A root that lists none has one, with no name.
func (r *Root) Regions() []Region {
	regions := setting[[]Region](r, KeyRegions)
	if len(regions) == 0 {
		regions = []Region{{}}
	}
	regions[0] = Region{regions[0].Name, r.Relays, r.Issuers, r.Views()}
	return regions
}

func (r *Root) validateRegions() error {
	regions, err := extension[[]Region](r, KeyRegions)
	ok := err == nil && (regions == nil || distinct(regions, func(in Region) string { return in.Name }))
	for i, in := range regions {
		listed := httpsURLs(in.Relays) && httpsURLs(in.Issuers) && httpsURLs(in.ViewSources())
		ok = ok && in.Name != "" && len(in.Name) <= math.MaxUint8 && (i > 0 && listed || i == 0 && len(slices.Concat(in.Relays, in.Issuers, in.Views)) == 0)
	}
	if !ok {
		return errors.New(`key "extensions.regions": want regions of different names, and for all but the first https URLs as "relays" and "issuers"`)
	}
	return nil
}
