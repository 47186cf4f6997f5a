package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
)

// checkLogNames refuses a topology whose log replicas have other names than those that run. A replica's number is its name's
// rank, and is on its disk. So the folders would do no harm until a replica restarted, and would then stop the log.
func checkLogNames(ctx context.Context, f provision.Folder, t *topology.Topology) error {
	id, unprovisioned := mtls.Load(f.OperatorTLS())
	if unprovisioned != nil {
		return nil
	}
	op := api.NewClient(t.Endpoints(mtls.Log), id)
	defer op.Close()
	if last, err := api.OpenOperator(f.Path()); err == nil { // a backup lacks it
		op.AddLogs(last.Config.Logs)
	}
	var wanted []string
	for _, m := range t.With(mtls.Log) {
		wanted = append(wanted, m.Name)
	}
	slices.Sort(wanted)
	running := op.PeerNames(ctx)
	for _, replica := range slices.Sorted(maps.Keys(running)) {
		if !slices.Equal(running[replica], wanted) {
			return fmt.Errorf(`nothing was changed, since %s runs with the log replicas %s, and the topology has %s. Keep the names, and move a replica by "topology replace". `+
				`To change their names or number, stop them all first, and follow "Restore the log" in docs/operations/log.md`,
				replica, strings.Join(running[replica], ", "), strings.Join(wanted, ", "))
		}
	}
	return nil
}
