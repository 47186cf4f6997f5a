package provision

import (
	"encoding/json"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// Twins are two machines that have one name and one generation. Each could vote as the same replica.

func twinError(name string) error {
	return fmt.Errorf(`nothing was changed, since another machine has been given the name %s and the same generation: the topology or this folder is from before that. `+
		`Use the newest of each. To put a new machine in the place of both, run "topology replace" once more`, name)
}

// A replicaConfig is the part of a config that says which machine it is. All but Listen are a ledger or log replica's.
type replicaConfig struct {
	Listen     string           `json:"listen,omitempty"`
	Generation uint64           `json:"generation"`
	Shard      ledger.Shard     `json:"shard,omitzero"`
	Peers      []serve.Endpoint `json:"peers,omitempty"`
}

// replicasFile holds each replica's replicaConfig, by name, since a backup has no machines' folders.
const replicasFile = "replicas.json"

// lastConfig returns the one that a replica was last given. It lists no replica if it is missing or damaged, for which provisioning is the cure.
func (j *job) lastConfig(name string) (last replicaConfig) {
	if j.existing(machineFile(name, roleFile)) == nil {
		var recorded map[string]replicaConfig
		_ = json.Unmarshal(j.existing(publicFile(Operator, replicasFile)), &recorded) // an earlier release wrote none
		return recorded[name]
	}
	if json.Unmarshal(j.existing(machineFile(name, configFile)), &last) != nil {
		return replicaConfig{}
	}
	return last
}

// stayingReplicas names the ledger and log replicas that have been provisioned for their present addresses before.
func (j *job) stayingReplicas() (names []string) {
	for _, m := range slices.Concat(j.topology.With(mtls.Ledger), j.topology.With(mtls.Log)) {
		if last := j.lastConfig(m.Name); slices.Contains(slices.Concat(last.Shard.Replicas, last.Peers), m.Endpoint()) {
			names = append(names, m.Name)
		}
	}
	return names
}

// hasReplicaOf reports whether a machine that the register has in service was provisioned for that shard. One that is leaving, and whose config is lost, may have been.
func (j *job) hasReplicaOf(shard uint16, r register) bool {
	for key, entry := range r {
		if peer := peerOfKey(key); peer.Role == mtls.Ledger && !entry.removed() {
			_, leaving := j.topology.Machine(peer.Name)
			if last := j.lastConfig(peer.Name).Shard; last.Replicas != nil && last.ID == shard || last.Replicas == nil && leaving != nil {
				return true
			}
		}
	}
	return false
}

// logGeneration puts a replacement's ID behind its generation. The log's replicas heed only the highest number that they have seen, so never both of two twins.
func logGeneration(m topology.Machine) uint64 {
	if m.Replacement == 0 {
		return uint64(m.Generation)
	}
	return uint64(m.Generation)*topology.ReplacementIDs + uint64(m.Replacement)
}
