package provision

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
)

// seatsFile lists every certificate that the hardware authority has ever made.
const seatsFile = "seats.json"

// sealedKeyFile is in the folder of the seat's platform.
func sealedKeyFile(seat uint32) string { return fmt.Sprintf("sealed/%d.key", seat) }

// SealedKey is the path of the root key of one of a platform's seats.
func (f Folder) SealedKey(platform string, seat uint32) config.Path {
	return config.Path(f.Path(machineFile(platform, sealedKeyFile(seat))))
}

// seats gives each new seat a root key and certifies it. A number is certified only once,
// so the authority need keep no root key after it has delivered it.
func (j *job) seats() {
	j.secret(AuthorityFile)
	j.publicKeys(Hardware) // Without it, the list of seats may have been lost too.
	if j.err != nil {
		return
	}
	authority := attest.NewAuthoritySigner(j.keepSeed(secretFile(Hardware, AuthorityFile)))
	certified := j.seatCertificates(j.record(seatsFile))
	if j.hasPrevious(AuthorityFile) {
		old := attest.NewAuthoritySigner(j.keepSeed(secretFile(Hardware, previous(AuthorityFile)))).Key()
		for seat, cert := range certified {
			if cert.IssuedBy(old) {
				certified[seat] = authority.Certify(cert.Fleet, seat, cert.RootKey)
			}
		}
	}
	for _, m := range j.topology.With(mtls.Platform) {
		for _, number := range m.Seats {
			if _, done := certified[attest.Seat(number)]; !done {
				root := attest.NewRootSigner(j.keepSeed(machineFile(m.Name, sealedKeyFile(number))))
				certified[attest.Seat(number)] = authority.Certify(j.topology.Fleet, attest.Seat(number), root.Key())
			}
		}
	}
	j.writeJSON(publicFile(Hardware, seatsFile), slices.SortedFunc(maps.Values(certified), func(a, b attest.Certificate) int {
		return cmp.Compare(a.Seat, b.Seat)
	}))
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
