package provision

import (
	"encoding/json"
	"fmt"
	"net"
	"slices"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/serve"
)

// Twins are two machines that have one name and one generation. Each could vote as the same replica.

func twinError(name string) error {
	return fmt.Errorf(`nothing was changed, since another machine has been given the name %s and the same generation: the topology or this folder is from before that. `+
		`Use the newest of each. To put a new machine in the place of both, run "topology replace" once more`, name)
}

// checkReplicaHost refuses a ledger or log replica whose last config has another host and the same generation.
func (j *job) checkReplicaHost(m topology.Machine, generation uint64) {
	var last struct {
		Generation uint64           `json:"generation"`
		Shard      ledger.Shard     `json:"shard"`
		Peers      []serve.Endpoint `json:"peers"`
	}
	if json.Unmarshal(j.existing(machineFile(m.Name, configFile)), &last) != nil || last.Generation != generation {
		return // Provisioning is the cure for a config that is missing or damaged.
	}
	for _, was := range slices.Concat(last.Shard.Replicas, last.Peers) {
		if host, _, err := net.SplitHostPort(was.Addr); err == nil && was.Name == m.Name && host != m.Host {
			j.check(fmt.Errorf(`nothing was changed, since %[1]s has moved from %[2]s with no new generation, and a machine left there could vote in its name. `+
				`Run "topology replace --host %[3]s %[1]s". If it never ran there, delete %[4]s instead`,
				m.Name, host, m.Host, j.folder.Path(machineFile(m.Name, configFile))))
		}
	}
}

// logGeneration puts a replacement's ID behind its generation. The log's replicas heed only the highest number that they have seen, so never both of two twins.
func logGeneration(m topology.Machine) uint64 {
	if m.Replacement == 0 {
		return uint64(m.Generation)
	}
	return uint64(m.Generation)*topology.ReplacementIDs + uint64(m.Replacement)
}
