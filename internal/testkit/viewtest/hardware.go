package viewtest

import (
	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/enrolments"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
)

// DemandHardware gives each seat a simulated chip, has the first trust root demand its report, and logs an approval whose terms it just meets.
func (f *Fleet) DemandHardware(kind evidence.Kind) {
	f.hardware, f.Root.Hardware = kind, true
	f.Root.MarkDevelopment()
	drafting.SimulateVendor(f.Root, simvendor.Public().PublicKeys())
	f.ApproveHardware(simvendor.Public().Terms(f.Machine(0)))
}

// ApproveHardware logs an approval with other terms for hardware.
func (f *Fleet) ApproveHardware(terms evidence.Terms) {
	f.Log.Update(func(m *manifest.Manifest) {
		f.Approve(m, func(a *manifest.Approval) { must(0, amend.SetHardware(a, terms)) })
	})
}

// Machine returns a seat's sound machine, after DemandHardware.
func (f *Fleet) Machine(seat attest.Seat) simvendor.Machine {
	return simvendor.MachineOf(f.hardware, uint32(seat))
}

// SignOn returns the bundle that q's seat would make of it on a machine.
func (f *Fleet) SignOn(m simvendor.Machine, q attest.Quote) []byte {
	return must(attester.HardwareBundle(f.SeatKey(q.Seat), f.Certificate(q.Seat), q, simvendor.Public().Reporter(m)))
}

// Enrol logs the certificates in one entry, and has the manifest list it.
func (f *Fleet) Enrol(certificates ...attest.Certificate) *logentry.Enrolment {
	entry, m := &logentry.Enrolment{Certificates: certificates}, amend.Clone(f.Log.Manifest())
	enrolments.Set(m, append(enrolments.In(m), enrolments.RecordOf(entry, f.Log.Size())))
	f.Log.Append(entry, m)
	return entry
}
