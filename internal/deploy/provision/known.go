package provision

import (
	"fmt"
	"maps"
	"slices"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
)

// checkMachines refuses a folder that would let a removed or replaced machine back in to the operator's servers, or give one a twin.
// A view names no machine, so it asks the ledger's replicas.
func (j *job) checkMachines() {
	if j.party != Operator || j.opts.Ledger == nil {
		return
	}
	files := fabricFiles(string(j.folder.Secret(Operator, operatorCertFile)), j.folder.Path(publicFile(Operator, caFile)), j.folder.Path(publicFile(Relays, caFile)))
	replies, err := j.opts.Ledger(files, j.topology.Endpoints(mtls.Ledger))
	if err != nil {
		j.note(fmt.Sprintf("no ledger replica says which machines were removed (%v). If this folder is a backup, make sure that it is the newest", err))
		return
	}
	_, r := j.registers()
	var refusedRelays mtls.Removals
	relays := j.decodeRegister(Relays, j.existing(publicFile(Relays, registerFile)))
	j.applyTopology(Relays, relays)
	for _, known := range replies {
		for peer, least := range known.Removed {
			switch {
			case partyOf(topology.Machine{Role: peer.Role}) == Operator && r.isBehind(known, peer):
				j.check(replacedSince(peer.Name))
			case peer.Role == mtls.Relay && relays.isBehind(known, peer):
				refusedRelays = refusedRelays.With(mtls.Removals{peer.Name: least})
			}
		}
		j.checkShard(known)
	}
	j.checkRelaysLetIn(refusedRelays)
}

func replacedSince(name string) error {
	return fmt.Errorf(`%s, and the newest topology: %s has been removed or replaced since. With no newer backup, run "topology replace" for it until this step passes`, restoreNewer, name)
}

// isBehind reports whether the register would admit a machine that the replica refuses.
func (r register) isBehind(known ledger.Known, peer mtls.Peer) bool {
	entry, least := r[registerKey(peer.Role, peer.Name)], known.Removed[peer]
	return entry.Generation < least || entry.Generation == least && known.Replacements != nil && entry.Replacement != known.Replacements[peer.Name]
}

// checkShard goes by the machines that have joined a shard, whose peers may not have been given their new folders yet.
func (j *job) checkShard(known ledger.Known) {
	for _, m := range j.topology.With(mtls.Ledger) {
		if ours := ledger.MachineOf(m.Generation, m.Replacement); known.Shard[m.Name].Latest(ours) != ours {
			j.check(replacedSince(m.Name))
		}
	}
}

// checkRelaysLetIn takes the relays that servers refuse and that their new folders would admit. The operator refuses a relay as soon as the topology lacks it,
// before the relays' party has provisioned. So it must be able to take back a mistake in the topology, which it may if this very folder made the refusal.
func (j *job) checkRelaysLetIn(refused mtls.Removals) {
	own := j.refusedRelays()
	for _, name := range slices.Sorted(maps.Keys(refused)) {
		if own[name] < refused[name] {
			j.check(fmt.Errorf("%s, and the newest topology: %s has been removed or replaced since. If that was a mistake, provision once with the topology that did it, and then with this one",
				restoreNewer, name))
		}
		j.note(fmt.Sprintf("the servers refuse %s, and their new folders let it back in. If that is not meant, use the newest topology and %s", name, publicFile(Relays, "")))
	}
}
