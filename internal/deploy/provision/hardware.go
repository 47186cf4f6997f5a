package provision

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/platform/chip"
	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
)

// seatsFile lists every certificate that the hardware authority has ever made.
const seatsFile = "seats.json"

// sealedKeyFile is in the folder of the seat's platform.
func sealedKeyFile(seat uint32) string { return fmt.Sprintf("sealed/%d.key", seat) }

// SealedKey is the path of the root key of one of a platform's seats.
func (f Folder) SealedKey(platform string, seat uint32) config.Path {
	return config.Path(f.Path(machineFile(platform, sealedKeyFile(seat))))
}

// SimulatedMachine is the path of the simvendor.Machine of one of a platform's seats.
func (f Folder) SimulatedMachine(platform string, seat uint32) string {
	return f.Path(machineFile(platform, simulatedMachineFile(seat)))
}

func simulatedMachineFile(seat uint32) string { return fmt.Sprintf("simulated/%d.json", seat) }

// chipConfig says where a seat's evidence comes from. A simulated machine's file is written once, and is then the developer's to edit.
func (j *job) chipConfig(m topology.Machine, seat uint32) chip.Config {
	kind := j.topology.SimulatedHardware
	if kind == 0 {
		return chip.Config{ChipCertificate: config.Path(m.ChipCertificate)}
	}
	j.keep(machineFile(m.Name, simulatedMachineFile(seat)), func() []byte { return j.marshal(simvendor.MachineOf(kind, seat)) })
	return chip.Config{SimulatedMachine: config.Path(simulatedMachineFile(seat))}
}

// seats gives each new seat a root key and certifies it, with any chip. A number is certified only once,
// so the authority need keep no root key after it has delivered it.
func (j *job) seats() {
	j.secret(AuthorityFile)
	j.publicKeys(Hardware) // Without it, the list of seats may have been lost too.
	if j.err != nil {
		return
	}
	authority := attester.NewAuthoritySigner(j.keepSeed(secretFile(Hardware, AuthorityFile)))
	certified := j.seatCertificates(j.record(seatsFile))
	if j.hasPrevious(AuthorityFile) {
		old := attester.NewAuthoritySigner(j.keepSeed(secretFile(Hardware, previous(AuthorityFile)))).Key()
		for seat, cert := range certified {
			if cert.IssuedBy(old) {
				certified[seat] = authority.Certify(cert.Fleet, seat, cert.RootKey)
				if cert.Chip.Valid() {
					certified[seat] = authority.Enrol(certified[seat], cert.Chip)
				}
			}
		}
	}
	for _, m := range j.topology.With(mtls.Platform) {
		for _, number := range m.Seats {
			if _, done := certified[attest.Seat(number)]; !done {
				root := attest.NewRootSigner(j.keepSeed(machineFile(m.Name, sealedKeyFile(number))))
				certified[attest.Seat(number)] = authority.Certify(j.topology.Fleet, attest.Seat(number), root.Key())
			}
			switch cert, chip := certified[attest.Seat(number)], j.topology.ChipOf(m, number); {
			case cert.Chip == chip:
			case cert.Chip.Valid():
				j.check(fmt.Errorf("seat %d belongs to the chip %s for good: give %s a new seat number", number, cert.Chip, m.Name))
			default:
				certified[cert.Seat] = authority.Enrol(cert, chip)
			}
		}
	}
	j.writeJSON(publicFile(Hardware, seatsFile), slices.SortedFunc(maps.Values(certified), func(a, b attest.Certificate) int {
		return cmp.Compare(a.Seat, b.Seat)
	}))
}

// NextSeat returns the number after the highest that the hardware authority has ever certified, by a folder's copy of its list.
func NextSeat(f Folder) (next uint32, err error) {
	j := &job{folder: f}
	for seat := range j.seatCertificates(j.public(Hardware, seatsFile)) {
		next = max(next, uint32(seat)+1)
	}
	return next, j.err
}

func (j *job) seatCertificates(data []byte) map[attest.Seat]attest.Certificate {
	var list []attest.Certificate
	if data != nil {
		j.check(config.Decode(j.folder.Path(publicFile(Hardware, seatsFile)), data, &list))
	}
	bySeat := map[attest.Seat]attest.Certificate{}
	for _, cert := range list {
		bySeat[cert.Seat] = cert
	}
	return bySeat
}
