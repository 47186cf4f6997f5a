package provision

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// digestKeysFile says which of the ledger's digest keys exist. Without it, key 0 is the only one.
const digestKeysFile = "digest-keys.json"

type digestKeys struct {
	// Listed are the keys that ledger replicas, gateways and issuers hold, oldest first.
	Listed []uint16 `json:"listed"`
	// Current goes into the epochs that open from Since on.
	Current uint16    `json:"current"`
	Since   time.Time `json:"since,omitzero"`
	// Checks are those of the listed keys. Earlier releases wrote none.
	Checks manifest.DigestChecks `json:"checks,omitempty"`
}

func (d digestKeys) newest() uint16 { return slices.Max(d.Listed) }

// Validate implements the check that config.Decode makes.
func (d digestKeys) Validate() error {
	if !slices.Contains(d.Listed, d.Current) {
		return errors.New(`key "current" is not listed`)
	}
	return nil
}

func digestKeyFile(id uint16) string { return fmt.Sprintf("digest-%d.key", id) }

func (j *job) digestKeyIDs() digestKeys {
	keys, path := digestKeys{Listed: []uint16{0}}, publicFile(Operator, digestKeysFile)
	if data := j.record(digestKeysFile); data != nil && !j.check(config.Decode(j.folder.Path(path), data, &keys)) {
		return digestKeys{Listed: []uint16{0}}
	}
	return keys
}

// keepDigestKeys keeps the keys that are listed, and records them with their check values.
func (j *job) keepDigestKeys(keys digestKeys) {
	checks := manifest.DigestChecks{}
	for _, id := range keys.Listed {
		checks[id] = j.digestCheck(id)
		if recorded, known := keys.Checks[id]; known && recorded != checks[id] && len(j.keyFiles) == 0 { // else it is missing, which keys reports
			j.check(j.swapped(digestKeysFile))
		}
	}
	keys.Checks = checks
	j.writeJSON(publicFile(Operator, digestKeysFile), keys)
}

func (j *job) digestCheck(id uint16) manifest.KeyCheck {
	return ledger.KeyCheck(j.keepSeed(secretFile(Operator, digestKeyFile(id))))
}

func (j *job) introduceDigestKey() {
	keys := j.digestKeyIDs()
	switch {
	case keys.Current != keys.newest():
		return
	case len(keys.Listed) > 1:
		j.check(errNotRetired)
	}
	// A desk that was restored from an old backup would make a key whose file replaces one that is in use.
	for _, e := range j.askFleet().Ledger {
		if e.DigestKey > keys.Current {
			j.check(fmt.Errorf("the fleet already uses digest key %d, which this folder does not know of: restore a newer backup of secrets and public", e.DigestKey))
		}
	}
	keys.Listed = append(keys.Listed, keys.Current+1)
	j.keepDigestKeys(keys)
}

func (j *job) activateDigestKey() {
	keys := j.digestKeyIDs()
	if len(keys.Listed) == 1 {
		j.check(errNoRotation)
	}
	if keys.Current != keys.newest() {
		keys.Current, keys.Since = keys.newest(), time.Now().UTC().Truncate(time.Second)
		j.writeJSON(publicFile(Operator, digestKeysFile), keys)
	}
}

func (j *job) retireDigestKey() {
	keys := j.digestKeyIDs()
	if keys.Current != keys.newest() {
		j.check(errNotActivated)
	} else if len(keys.Listed) > 1 {
		j.checkOldEpochsClosed(keys)
		keys.Listed = []uint16{keys.Current}
		j.keepDigestKeys(keys)
	}
	// A run that was cut short may have left the file of a key that is no longer listed.
	if keys.Current > 0 {
		old := digestKeyFile(keys.Current - 1)
		j.remove(secretFile(Operator, old))
		for _, m := range j.topology.Machines {
			j.remove(machineFile(m.Name, old))
		}
	}
}

func (j *job) checkOldEpochsClosed(keys digestKeys) {
	// An epoch is open for three turns of its kind: as the next, the current and the previous one. A fourth is slack.
	const day, turns = 24 * time.Hour, 4
	if closed := keys.Since.Add(turns * max(day, j.topology.Controller.TokenKeyLife.Or(day))); time.Now().Before(closed) {
		j.check(fmt.Errorf("ledger epochs under the old key may be open until %s", closed.Format(time.RFC3339)))
	}
	open := j.askFleet().Ledger
	if len(open) > 0 && !slices.ContainsFunc(open, func(e manifest.LedgerEpoch) bool { return e.DigestKey == keys.Current }) {
		j.check(fmt.Errorf("the log opens no epoch under digest key %d: copy its replicas' folders, restart them, and wait for the old epochs to close", keys.Current))
	}
	for _, e := range open {
		if e.DigestKey != keys.Current {
			j.check(fmt.Errorf("%s epoch %d is open under digest key %d: wait until it has closed", e.Kind, e.Number, e.DigestKey))
		} else if !e.Admits(j.digestCheck(keys.Current)) {
			j.check(fmt.Errorf("%s is not the key that the fleet uses: restore the right one", j.folder.Secret(Operator, digestKeyFile(keys.Current))))
		}
	}
}
