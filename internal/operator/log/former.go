package log

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/server/serve"
)

// witnessesFile is in a replica's data folder. It has the witnesses of the last run, which readers may need although the config has dropped them.
const witnessesFile = "witnesses"

// A contact is all that it takes to call a witness.
type contact struct {
	Witness
	// Roots has every TLS authority that it has been called under, in PEM, or nothing for the system's.
	// The file of authorities may lose a witness's own before the config drops that witness.
	Roots []byte `json:"roots,omitempty"`
}

// joinRoots returns roots with each earlier authority that it lacks. The system's stay alone.
func joinRoots(roots, earlier []byte) []byte {
	for block, rest := pem.Decode(earlier); block != nil && roots != nil; block, rest = pem.Decode(rest) {
		if one := pem.EncodeToMemory(block); !bytes.Contains(roots, one) {
			roots = slices.Concat(roots, []byte("\n"), one)
		}
	}
	return roots
}

// formerWitness returns a client that trusts the contact's authorities. Those of the config trust only its present ones.
func formerWitness(index int, c contact, env serve.Env) (*witness, error) {
	client, err := witnessClient(c.Roots, env)
	if err != nil {
		return nil, err
	}
	return newWitness(index, c, client, env.Log)
}

func witnessesPath(cfg Config) string { return filepath.Join(string(cfg.DataDir), witnessesFile) }

// storedWitnesses returns those of the last run. Without them a replica still has the witnesses of its config.
func storedWitnesses(cfg Config, env serve.Env) (stored []*witness) {
	var contacts []contact
	data, err := summed.Read(witnessesPath(cfg))
	if err == nil {
		err = json.Unmarshal(data, &contacts)
	}
	for i, c := range contacts {
		var w *witness
		if w, err = formerWitness(i, c, env); err != nil {
			break
		}
		stored = append(stored, w)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		env.Log.Warn("cannot read the witnesses of the last run", "error", err)
	}
	return stored
}

// storeWitnesses stores the witnesses of the config, and the former ones that readers may still count.
func (r *replica) storeWitnesses() {
	r.storingWitnesses.Lock()
	defer r.storingWitnesses.Unlock()
	var contacts []contact
	for _, w := range r.latest.Load().all() {
		if !w.dismissed.Load() {
			contacts = append(contacts, w.contact)
		}
	}
	data, _ := json.Marshal(contacts) // strings and numbers always encode
	if err := summed.Write(witnessesPath(r.cfg), data, 0o600); err != nil {
		r.env.Log.Warn("cannot store the witnesses", "error", err)
	}
}
