package simulation

import (
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// firstLife is that of the certificates in the folders of a fleet that lives on renewals.
const firstLife = 80 * time.Second

// DrawRenewed returns a seed's schedule for a fleet whose folders' certificates have expired, so that every machine
// that loses its disk must fetch its renewal before it can do anything else.
func DrawRenewed(seed uint64) Schedule {
	s := Draw(seed)
	s.Shape.Renewed = true
	return s
}

// outliveFolders renews every certificate, and waits until those in the folders have expired.
func (s Shape) outliveFolders(f *fleet.Fleet) {
	if !s.Renewed {
		return
	}
	f.Topology.CertificateLife = config.Duration(90 * 24 * time.Hour)
	f.Must(f.Renew())
	for _, w := range f.Machines(mtls.Witness) {
		f.Must(provision.Machines(f.Folder, f.Topology, provision.Party(w.Name), provision.Options{RenewAll: true}))
	}
	time.Sleep(firstLife)
	f.AwaitHealthy(time.Minute)
}
