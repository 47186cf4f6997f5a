package provision

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
)

// checkMachines refuses a folder that would let a removed or replaced machine back in to the operator's servers, or give one a twin.
// A view names no machine, so it asks the ledger's replicas.
func (j *job) checkMachines() {
	if j.party != Operator || j.opts.Ledger == nil {
		return
	}
	replies, err := j.opts.Ledger(j.folder.OperatorTLS(), j.replicasToAsk())
	if err != nil {
		j.uncompared("no ledger replica says which machines it knows", err)
		return
	}
	_, r := j.registers()
	var refusedRelays mtls.Removals
	relays := j.copyOfRegister(Relays)
	for _, known := range replies {
		for peer, least := range known.Removed {
			key := registerKey(peer.Role, peer.Name)
			_, isOurs := r[key]
			switch _, isRelay := relays[key]; {
			case !isOurs && !isRelay && least == 0:
				j.check(fmt.Errorf("%s: it does not know of %s, and so could never remove it. With no newer backup, have its party provision once with it in the topology", restoreNewer, peer.Name))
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

// OperatorTLS names the files with which the operator's desk calls its servers. A backup has them all.
func (f Folder) OperatorTLS() mtls.Files {
	return fabricFiles(string(f.Secret(Operator, operatorCertFile)), f.Path(publicFile(Operator, caFile)), f.Path(publicFile(Relays, caFile)))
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
	var outgoing []string
	for _, m := range j.topology.With(mtls.Ledger) {
		joined, inShard := known.Shard[m.Name]
		ours := core.Machine{Generation: m.Generation, Replacement: uint32(m.Replacement)}
		if joined.Latest(ours) != ours {
			j.check(replacedSince(m.Name))
		} else if inShard && joined.Generation < ours.Generation {
			outgoing = append(outgoing, m.Name)
		}
	}
	if len(outgoing) > len(known.Shard)/2 && slices.Contains(outgoing, known.Name) {
		j.check(fmt.Errorf("nothing was changed, since the old %s still runs, and the old %s are most of their shard, whose tokens would be lost. "+
			"Replace one at a time, and wait until it votes. If the tokens may be lost, switch the old ones off first", known.Name, strings.Join(outgoing, " and ")))
	}
}

// replicasToAsk returns each ledger replica at its address in the topology, and at any other that it was last given.
func (j *job) replicasToAsk() []serve.Endpoint {
	all := j.topology.Endpoints(mtls.Ledger)
	for _, e := range all {
		for _, was := range j.lastConfig(e.Name).Shard.Replicas {
			if was.Name == e.Name && was.Addr != e.Addr {
				all = append(all, was)
			}
		}
	}
	return all
}

// checkOpenShards refuses a topology that lacks a shard of an open epoch. A region may leave with its shards.
func (j *job) checkOpenShards(open []homes.Home) {
	for _, home := range open {
		hasTag := func(region string) bool { return j.topology.Home(region) == home.Tag }
		if j.party != Operator || !hasTag("") && !slices.ContainsFunc(j.topology.Regions(), hasTag) {
			continue
		}
		for _, shard := range home.Shards {
			if len(j.topology.Replicas(shard)) == 0 {
				j.check(fmt.Errorf(`nothing was changed, since the topology lacks shard %d, which has open epochs. Use the newest. `+
					`To retire a shard, leave it out of "controller.shards", and keep it until its replicas list no epochs`, shard))
			}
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
