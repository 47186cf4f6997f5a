package fleet

import (
	"errors"
	"os"

	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/server/renewal"
)

// Renew does what "certificates renew" does for the relays' party and the operator. It works in a copy of the fleet's
// folder, so no machine's folder changes. Only the desk's own certificate is brought back.
func (f *Fleet) Renew() error {
	offline := provision.Folder(f.Folder.Path("offline"))
	err := os.RemoveAll(offline.Path())
	for _, part := range []string{"secrets", "public", "machines"} {
		err = errors.Join(err, os.CopyFS(offline.Path(part), os.DirFS(f.Folder.Path(part))))
	}
	for _, p := range []provision.Party{provision.Relays, provision.Operator} {
		err = errors.Join(err, provision.Machines(offline, f.Topology, p, provision.Options{RenewAll: true}))
		list, readErr := os.ReadFile(offline.Certificates(p))
		_, publishErr := renewal.Publish(f.Desk(OrderLimit), f.Operator.Identity, f.Operator.Config.Logs, list)
		err = errors.Join(err, readErr, publishErr)
	}
	return errors.Join(err, os.Rename(string(offline.OperatorTLS().Cert), string(f.Folder.OperatorTLS().Cert)))
}
