package gpu

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/verify/evidence"
)

// References are what a guest's image accepts of its machine's devices.
type References struct {
	// GPUs and Switches each hold one Reference for every driver and VBIOS that a device may run.
	GPUs     []Reference `json:"gpus"`
	Switches []Reference `json:"switches,omitempty"`
	// SwitchCount is how many NVSwitches must answer.
	SwitchCount int `json:"switch_count,omitempty"`
}

// A Reference gives the accepted values of each measurement, by its index in a report. It ignores those that it does not name, as NVIDIA's manifests ignore their inactive ones.
type Reference map[uint8][]Measurement

// A Measurement is the SHA-384 digest of a part of a device's firmware or settings.
type Measurement [48]byte

// UnmarshalText reads a Measurement in hexadecimal.
func (m *Measurement) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(m)) {
		return fmt.Errorf("a measurement has %d hexadecimal digits", hex.EncodedLen(len(m)))
	}
	_, err := hex.Decode(m[:], text)
	return err
}

// MarshalText writes a Measurement in hexadecimal.
func (m Measurement) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, m[:]), nil }

// Validate refuses references that would accept any device, or none.
func (r References) Validate() error {
	switch {
	case len(r.GPUs) == 0:
		return errors.New(`key "gpus" lists no reference`)
	case r.SwitchCount < 0 || (r.SwitchCount > 0) != (len(r.Switches) > 0):
		return errors.New(`keys "switches" and "switch_count" need each other`)
	case slices.ContainsFunc(slices.Concat(r.GPUs, r.Switches), func(one Reference) bool { return len(one) == 0 }):
		return errors.New("a reference names no measurement")
	}
	return nil
}

// Match fails unless the device has all the measurements of one of the references.
func (d *Device) Match(references []Reference) error {
	var faults []string
	for _, r := range references {
		wrong := slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(index uint8) bool {
			value, reported := d.Measurements[index]
			return reported && slices.Contains(r[index], value)
		})
		if len(wrong) == 0 {
			return nil
		}
		faults = append(faults, fmt.Sprintf("%d", wrong))
	}
	return fmt.Errorf("%w: %s differs from each reference, in the measurements %s", evidence.WrongImage, d, strings.Join(faults, " and "))
}
