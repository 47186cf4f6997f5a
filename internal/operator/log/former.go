package log

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"

	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/server/serve"
)

// witnessesFile is in a replica's data folder. It has the witnesses of the last run, which readers may need although the config has dropped them.
const witnessesFile = "witnesses"

// A contact is all that it takes to call a witness.
type contact struct {
	Witness
	// Roots has the TLS authorities in PEM, or nothing for the system's.
	Roots []byte `json:"roots,omitempty"`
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
		client, badRoots := witnessClient(c.Roots, env)
		if err = badRoots; err != nil {
			break
		}
		w, badKey := newWitness(i, c, client, env.Log)
		if err = badKey; err != nil {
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
