package provision

import (
	"crypto/tls"
	"fmt"
	"os"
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
	// RemovedUntil is set while the topology lacks the machine. By then its certificates have all expired.
	RemovedUntil time.Time `json:"removed_until,omitzero"`
}

func registerKey(role mtls.Role, name string) string { return string(role) + "/" + name }

// updateRegister brings the party's register in line with the topology.
func (j *job) updateRegister() register {
	r := j.decodeRegister(j.party, j.record(registerFile))
	if len(r) == 0 {
		r = j.registerOfFolders()
	}
	present := map[string]bool{}
	for _, m := range j.topology.Machines {
		if partyOf(m) != j.party {
			continue
		}
		key := registerKey(m.Role, m.Name)
		present[key] = true
		entry, known := r[key]
		if known && m.Generation > entry.Replaced {
			entry.Generation++
		}
		if !entry.RemovedUntil.IsZero() {
			j.note(fmt.Sprintf("%s was removed earlier. It comes back with a new key, and its old certificates stay refused", m.Name))
		}
		r[key] = registration{Generation: entry.Generation, Replaced: max(entry.Replaced, m.Generation)}
	}
	for key, entry := range r {
		if present[key] || !entry.RemovedUntil.IsZero() {
			continue
		}
		_, name, _ := strings.Cut(key, "/")
		r[key] = registration{entry.Generation + 1, entry.Replaced, j.lastExpiry(name)}
		j.note(fmt.Sprintf("%s has left the topology. Each server refuses it once it has its new folder", name))
	}
	j.writeJSON(publicFile(j.party, registerFile), r)
	return r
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
			m, _ := j.topology.Machine(folder.Name()) // One that has left has no generation.
			r[registerKey(mtls.Role(role), folder.Name())] = registration{Replaced: m.Generation}
		}
	}
	return r
}

// lastExpiry returns a time by which every certificate of a machine has expired, with a day to spare.
func (j *job) lastExpiry(name string) time.Time {
	last := time.Now().Add(j.certificateLife())
	pair := j.existing(machineFile(name, fabricCertFile))
	if cert, err := tls.X509KeyPair(pair, pair); err == nil && cert.Leaf.NotAfter.After(last) {
		last = cert.Leaf.NotAfter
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
		role, name, _ := strings.Cut(key, "/")
		if entry.Generation > 0 && (entry.RemovedUntil.IsZero() || time.Now().Before(entry.RemovedUntil)) {
			removed[mtls.Peer{Role: mtls.Role(role), Name: name}] = entry.Generation
		}
	}
	return removed
}
