package provision

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
)

// registerFile lists every machine that a party has ever certified for mutual TLS.
const registerFile = "machines.json"

// A register is the content of a registerFile. Its keys have the form ROLE/NAME.
type register map[string]registration

type registration struct {
	// Generation goes into the machine's certificate, and servers refuse lower ones.
	// It rises when the machine is removed or replaced.
	Generation uint32 `json:"generation,omitempty"`
	// Replaced is the machine's generation in the topology.
	Replaced uint16 `json:"replaced,omitempty"`
	// Replacement is the ID that came with that generation. It goes into the certificate too.
	Replacement mtls.ReplacementID `json:"replacement,omitempty"`
	// RemovedUntil is set while the topology lacks the machine. By then its certificates have all expired.
	RemovedUntil time.Time `json:"removed_until,omitzero"`
}

func registered(m topology.Machine, generation uint32) registration {
	return registration{Generation: generation, Replaced: m.Generation, Replacement: m.Replacement}
}

func (r registration) removed() bool { return !r.RemovedUntil.IsZero() }

func registerKey(role mtls.Role, name string) string { return string(role) + "/" + name }

func peerOfKey(key string) mtls.Peer {
	role, name, _ := strings.Cut(key, "/")
	return mtls.Peer{Role: mtls.Role(role), Name: name}
}

// copyOfRegister returns another party's register, as the topology makes it.
func (j *job) copyOfRegister(p Party) register {
	r := j.decodeRegister(p, j.existing(publicFile(p, registerFile)))
	j.applyTopology(p, r)
	return r
}

// RegisteredNames returns the name of every machine that was ever certified, by a folder's copies of the registers.
func RegisteredNames(f Folder) (names []string, err error) {
	j := &job{folder: f}
	for _, p := range []Party{Operator, Relays} {
		for key := range j.decodeRegister(p, j.existing(publicFile(p, registerFile))) {
			names = append(names, peerOfKey(key).Name)
		}
	}
	return names, j.err
}

// registers returns the party's register as it is, and as the topology makes it.
func (j *job) registers() (before, r register) {
	r = j.decodeRegister(j.party, j.record(registerFile))
	if len(r) == 0 {
		r = j.registerOfFolders()
	}
	if j.party == Operator {
		j.checkReplicaNames(r)
	}
	before = maps.Clone(r)
	j.applyTopology(j.party, r)
	for _, m := range j.topology.Machines {
		if partyOf(m) != j.party {
			continue
		}
		key := registerKey(m.Role, m.Name)
		entry := r[key]
		if m.Generation < entry.Replaced {
			j.check(fmt.Errorf(`nothing was changed, since the topology is older than the last "topology replace" of %s. Use the newest, in which it has "generation": %d`, m.Name, entry.Replaced))
		}
		if m.Generation == entry.Replaced && m.Replacement != entry.Replacement {
			j.check(twinError(m.Name))
		}
		// A machine that was replaced before it was registered must not have the generation of a predecessor.
		if m.Generation > 0 && entry.Generation == 0 {
			entry = registered(m, uint32(m.Generation))
		}
		r[key] = entry
	}
	return before, r
}

// registerNewNames tells the other parties of new machines. It removes and replaces none, since only a step that asks the fleet can tell that its topology is the newest.
func (j *job) registerNewNames() {
	before, r := j.registers()
	maps.Copy(r, before)
	j.writeJSON(publicFile(j.party, registerFile), r)
}

// updateRegister brings the party's register in line with the topology.
func (j *job) updateRegister() register {
	before, r := j.registers()
	for _, key := range slices.Sorted(maps.Keys(r)) {
		_, name, _ := strings.Cut(key, "/")
		switch was, is := before[key].removed(), r[key].removed(); {
		case was && !is:
			j.note(fmt.Sprintf("%s was removed earlier. It comes back with a new key, and its old certificates stay refused", name))
		case is && !was:
			j.note(fmt.Sprintf("%s has left the topology. Each server refuses it once it has its new folder", name))
		}
	}
	j.writeJSON(publicFile(j.party, registerFile), r)
	j.recordPlaces(r)
	return r
}

// applyTopology raises the generation of each machine in p's register that has been replaced or removed since.
// Another party does the same with its copy, so that its servers refuse that machine whichever party provisions first.
func (j *job) applyTopology(p Party, r register) {
	for key, entry := range r {
		role, name, _ := strings.Cut(key, "/")
		m, err := j.topology.Machine(name)
		present := err == nil && string(m.Role) == role && partyOf(m) == p
		switch {
		case present && entry.removed():
			// The topology counts the replacements of a name that returns from the start.
			// An ID needs a generation of its own, since servers accept none in that of the removal.
			r[key] = registered(m, entry.Generation+uint32(min(m.Replacement, 1)))
		case present && m.Generation > entry.Replaced:
			// The register may be a backup that has missed some of the replacements, each of which got a certificate.
			r[key] = registered(m, entry.Generation+uint32(m.Generation-entry.Replaced))
		case !present && !entry.removed():
			// The operator may have refused a relay before the relays' party has provisioned.
			if j.opts.RenewAll && (j.party != Operator || j.refusedRelays()[name] <= entry.Generation) {
				j.check(fmt.Errorf(`nothing was changed, since the topology lacks %s, and a renewal removes nothing. Use the newest. `+
					`If it has been removed, the party %q must first run "provision machines", and send its public files`, name, p))
			}
			r[key] = registration{Generation: entry.Generation + 1, Replaced: entry.Replaced, RemovedUntil: j.lastExpiry(name)}
		}
	}
}

// checkReplicaNames refuses a new name in a shard that exists. A replica's number is its name's rank, and is on every disk of the shard.
func (j *job) checkReplicaNames(r register) {
	for _, shard := range j.topology.Shards() {
		var added []string
		replicas := j.topology.Replicas(shard)
		for _, m := range replicas {
			if entry, known := r[registerKey(m.Role, m.Name)]; !known || entry.removed() {
				added = append(added, m.Name)
			}
		}
		if len(added) > 0 && (len(added) < len(replicas) || j.hasReplicaOf(shard, r)) {
			j.check(fmt.Errorf(`%s could never join shard %d, whose replicas keep their names: put the old name back, and use "topology replace". For more replicas, add a new shard`, added[0], shard))
		}
	}
}

// registerOfFolders starts a register from the machines' folders, which are all
// that the first release kept.
func (j *job) registerOfFolders() register {
	r := register{}
	folders, _ := os.ReadDir(j.folder.Path("machines")) // A new deployment has none.
	for _, folder := range folders {
		if !folder.IsDir() {
			continue
		}
		role, found := strings.CutPrefix(strings.TrimSpace(string(j.existing(machineFile(folder.Name(), roleFile)))), "ROLE=")
		if found && partyOf(topology.Machine{Name: folder.Name(), Role: mtls.Role(role)}) == j.party {
			r[registerKey(mtls.Role(role), folder.Name())] = registration{}
		}
	}
	return r
}

// lastExpiry returns a time by which every certificate of a machine has expired, with a day to spare.
func (j *job) lastExpiry(name string) time.Time {
	last := time.Now().Add(j.certificateLife())
	if cert := j.certificateIn(name, fabricCertFile); cert != nil && cert.NotAfter.After(last) {
		last = cert.NotAfter
	}
	return last.Add(24 * time.Hour).UTC().Truncate(time.Second)
}

func (j *job) decodeRegister(p Party, data []byte) register {
	r := register{}
	if data != nil {
		j.check(config.Decode(j.folder.Path(publicFile(p, registerFile)), data, &r))
	}
	return r
}

// removed returns the machines that servers must refuse.
func (r register) removed() mtls.Removed {
	removed := mtls.Removed{}
	for key, entry := range r {
		if entry.Generation > 0 && (entry.RemovedUntil.IsZero() || time.Now().Before(entry.RemovedUntil)) {
			removed[peerOfKey(key)] = entry.Generation
		}
	}
	return removed
}

// originals returns the machines that were never removed or replaced, as a list that refuses none of them.
func (r register) originals() mtls.Removed {
	list := mtls.Removed{}
	for key, entry := range r {
		if entry.Generation == 0 {
			list[peerOfKey(key)] = 0
		}
	}
	return list
}

// replacements returns the IDs that servers must demand.
func (r register) replacements() mtls.Replacements {
	ids := mtls.Replacements{}
	for peer := range r.removed() {
		if id := r[registerKey(peer.Role, peer.Name)].Replacement; id != 0 {
			ids[peer] = id
		}
	}
	return ids
}

// refusedRelaysFile is among the operator's secrets. It holds the highest generation that its folders have ever asked of each relay.
const refusedRelaysFile = "refused-relays.json"

func (j *job) refusedRelays() mtls.Removals {
	refused, path := mtls.Removals{}, secretFile(Operator, refusedRelaysFile)
	if data := j.existing(path); data != nil {
		j.check(config.Decode(j.folder.Path(path), data, &refused))
	}
	return refused
}

func (j *job) recordRefusedRelays(refused mtls.Removals) {
	if len(refused) > 0 {
		j.writeKey(secretFile(Operator, refusedRelaysFile), j.marshal(j.refusedRelays().With(refused)))
	}
}
