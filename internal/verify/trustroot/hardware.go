package trustroot

import (
	"errors"

	"larchmere.example/blindlot/internal/verify/evidence"
)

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
