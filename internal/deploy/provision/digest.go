package provision

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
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
	Checks ledgerterms.DigestChecks `json:"checks,omitempty"`
}

func (d digestKeys) newest() uint16 { return slices.Max(d.Listed) }

// Validate implements the check that config.Decode makes.
func (d digestKeys) Validate() error {
	if !slices.Contains(d.Listed, d.Current) {
		return errors.New(`key "current" is not listed`)
	}
	return nil
}

func (j *job) digestKeyIDs() digestKeys {
	keys, path := digestKeys{Listed: []uint16{0}}, publicFile(Operator, digestKeysFile)
	if data := j.record(digestKeysFile); data != nil && !j.check(config.Decode(j.folder.Path(path), data, &keys)) {
		return digestKeys{Listed: []uint16{0}}
	}
	return keys
}

// keepDigestKeys keeps the keys that are listed, and records them with their check values.
func (j *job) keepDigestKeys(keys digestKeys) {
	checks := ledgerterms.DigestChecks{}
	for _, id := range keys.Listed {
		checks[id] = j.digestCheck(id)
		if recorded, known := keys.Checks[id]; known && recorded != checks[id] && len(j.keyFiles) == 0 { // else it is missing, which keys reports
			j.check(j.swapped(digestKeysFile))
		}
	}
	keys.Checks = checks
	j.writeJSON(publicFile(Operator, digestKeysFile), keys)
}

func (j *job) digestCheck(id uint16) ledgerterms.KeyCheck {
	return ledger.KeyCheck(j.keepSeed(secretFile(Operator, ledger.KeyFile(id))))
}

// digestKeys returns the keys that the log uses or is set to use. A check value is zero if the log has none.
func (f InForce) digestKeys() ledgerterms.DigestChecks {
	logged := ledgerterms.DigestChecks{}
	maps.Copy(logged, f.DigestChecks)
	for _, e := range f.Ledger {
		logged[e.DigestKey] = ledgerterms.KeyCheckOf(e)
	}
	return logged
}

// holdsDigestKey reports whether the folder has the very key that the log names.
func (j *job) holdsDigestKey(id uint16, logged ledgerterms.KeyCheck) bool {
	return j.existing(secretFile(Operator, ledger.KeyFile(id))) != nil && (logged == 0 || logged == j.digestCheck(id))
}

func (j *job) introduceDigestKey() {
	keys := j.digestKeyIDs()
	if keys.Current == keys.newest() && len(keys.Listed) > 1 {
		j.check(errNotRetired)
	}
	// A desk that was restored from an old backup would make a key whose file replaces one that the fleet needs.
	logged := j.askFleet().digestKeys()
	for _, id := range slices.Sorted(maps.Keys(logged)) {
		if id <= keys.Current {
			continue
		}
		if !j.holdsDigestKey(id, logged[id]) {
			j.check(fmt.Errorf("the log already names digest key %d, which this folder lacks: restore a newer backup of secrets and public, or copy that key from a gateway's folder to %s. If no machine has it, run \"provision activate\"",
				id, j.folder.Secret(Operator, ledger.KeyFile(id))))
		}
		if !slices.Contains(keys.Listed, id) {
			keys.Listed = append(keys.Listed, id)
		}
	}
	if keys.Current == keys.newest() {
		keys.Listed = append(keys.Listed, keys.Current+1)
	}
	j.keepDigestKeys(keys)
}

func (j *job) activateDigestKey() {
	keys := j.digestKeyIDs()
	logged := j.askFleet().digestKeys()
	last := slices.Max(append(slices.Collect(maps.Keys(logged)), keys.newest()))
	// The log would go on opening epochs under a key that this folder lacks. Only a higher ID ends that.
	if check, named := logged[last]; named && (last != keys.newest() || !j.holdsDigestKey(last, check)) {
		keys.Listed = append(slices.DeleteFunc(keys.Listed, func(id uint16) bool { return id == last }), last+1)
	} else if len(keys.Listed) == 1 {
		j.check(errNoRotation)
	}
	if keys.Current != keys.newest() {
		keys.Current, keys.Since = keys.newest(), time.Now().UTC().Truncate(time.Second)
		j.keepDigestKeys(keys)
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
	for id := range keys.Current {
		old := ledger.KeyFile(id)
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
		} else if !amend.Admits(e, j.digestCheck(keys.Current)) {
			j.check(fmt.Errorf("%s is not the key that the fleet uses: restore the right one, or run activate again if it is lost", j.folder.Secret(Operator, ledger.KeyFile(keys.Current))))
		}
	}
}
