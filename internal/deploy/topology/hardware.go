package topology

import (
	"errors"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/evidence"
)

// SimulateHardware gives each seat of a new fleet a simulated chip, whose report phones demand. The zero kind changes nothing.
func (t *Topology) SimulateHardware(kind evidence.Kind) {
	if kind != 0 {
		t.Hardware, t.SimulatedHardware = true, kind
	}
}

// HasChips reports whether any seat is a confidential machine, real or simulated.
func (t *Topology) HasChips() bool {
	return t.SimulatedHardware != 0 || slices.ContainsFunc(t.Machines, func(m Machine) bool { return m.Chip.Valid() })
}

// ChipOf returns the chip of one of a platform's seats, which is zero if it has none.
func (t *Topology) ChipOf(m Machine, seat uint32) evidence.Chip {
	if t.SimulatedHardware != 0 {
		return simvendor.MachineOf(t.SimulatedHardware, seat).ID()
	}
	return m.Chip
}

// validateChip checks machine number i against the fleet's demand, and against the machines before it.
func (t *Topology) validateChip(i int) error {
	m := t.Machines[i]
	twin := slices.IndexFunc(t.Machines[:i], func(other Machine) bool { return other.Chip == m.Chip })
	switch {
	case !m.Chip.Valid() && m.Role == mtls.Platform && t.Hardware && t.SimulatedHardware == 0:
		return errors.New(`key "chip" is missing, and the fleet demands hardware`)
	case !m.Chip.Valid():
		return nil
	case t.SimulatedHardware != 0:
		return errors.New(`key "chip": a fleet with "simulated_hardware" has no real chips`)
	case len(m.Seats) != 1:
		return errors.New(`key "chip": a chip holds one seat, so this must be a platform with exactly one`)
	case twin >= 0:
		return fmt.Errorf(`key "chip": %s has the same chip`, t.Machines[twin].Name)
	}
	return nil
}
