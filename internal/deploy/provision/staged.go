package provision

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
)

// A StagedKey is one that servers must know of before it is used, so that it
// rotates in three steps.
type StagedKey string

// The keys that rotate in three steps.
const (
	TLSAuthority StagedKey = "tls"    // the operator's, the relays' or a witness's
	DigestKey    StagedKey = "digest" // the operator's
)

// A Stage is one step of such a rotation.
type Stage int

// The steps, in order.
const (
	Introduce Stage = iota // makes the new key, and has it accepted beside the old
	Activate               // puts the new key to use
	Retire                 // deletes the old key
)

// Advance takes one step of a rotation, and provisions the party again.
func Advance(f Folder, t *topology.Topology, p Party, key StagedKey, stage Stage, opts Options) error {
	var steps []func(*job)
	switch {
	case key == TLSAuthority && p != App && p != Hardware:
		steps = []func(*job){(*job).introduceAuthority, (*job).activateAuthority, (*job).retireAuthority}
	case key == DigestKey && p == Operator:
		steps = []func(*job){(*job).introduceDigestKey, (*job).activateDigestKey, (*job).retireDigestKey}
	default:
		return fmt.Errorf("the party %q has no %q key", p, key)
	}
	for _, step := range []func(*job){steps[stage], (*job).keys, (*job).machines} {
		if err := run(f, t, p, opts, step); err != nil {
			return err
		}
	}
	return nil
}

var (
	errNotActivated = errors.New(`a new key is waiting: run "provision activate" first`)
	errNotRetired   = errors.New(`the last rotation's old key is still there: run "provision retire" first`)
	errNoRotation   = errors.New(`no rotation is under way: run "provision rotate" first`)
)

// nextCAFile holds an authority that is trusted, and issues nothing yet.
const nextCAFile = "next-" + caFile

func (j *job) introduceAuthority() {
	j.secret(caFile)
	if j.hasPrevious(caFile) {
		j.check(errNotRetired)
	}
	j.keep(secretFile(j.party, nextCAFile), j.newAuthority)
}

func (j *job) activateAuthority() {
	current, next := j.secret(caFile), j.existing(secretFile(j.party, nextCAFile))
	switch {
	case next == nil && !j.hasPrevious(caFile):
		j.check(errNoRotation)
	case next != nil && !bytes.Equal(current, next): // They are equal after a crash between the writes.
		j.writeKey(secretFile(j.party, previous(caFile)), current)
		j.write(secretFile(j.party, caFile), next)
	}
	j.remove(secretFile(j.party, nextCAFile))
}

func (j *job) retireAuthority() {
	if j.existing(secretFile(j.party, nextCAFile)) != nil {
		j.check(errNotActivated)
	}
	j.remove(secretFile(j.party, previous(caFile)))
}

// digestKeysFile says which of the ledger's digest keys exist. Without it, key 0 is the only one.
const digestKeysFile = "digest-keys.json"

type digestKeys struct {
	// Listed are the keys that ledger replicas, gateways and issuers hold, oldest first.
	Listed []uint16 `json:"listed"`
	// Current goes into the epochs that open from Since on.
	Current uint16    `json:"current"`
	Since   time.Time `json:"since,omitzero"`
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

func (j *job) introduceDigestKey() {
	keys := j.digestKeyIDs()
	switch {
	case keys.Current != keys.newest():
		return
	case len(keys.Listed) > 1:
		j.check(errNotRetired)
	}
	keys.Listed = append(keys.Listed, keys.Current+1)
	j.keepSeed(secretFile(Operator, digestKeyFile(keys.newest())))
	j.writeJSON(publicFile(Operator, digestKeysFile), keys)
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
	// An epoch is open for three turns of its kind: as the next, the current and the previous one. A fourth is slack.
	const day, turns = 24 * time.Hour, 4
	keys := j.digestKeyIDs()
	closed := keys.Since.Add(turns * max(day, j.topology.Controller.TokenKeyLife.Or(day)))
	switch {
	case keys.Current != keys.newest():
		j.check(errNotActivated)
	case len(keys.Listed) == 1:
		return
	case time.Now().Before(closed):
		j.check(fmt.Errorf("ledger epochs under the old key may be open until %s", closed.Format(time.RFC3339)))
	}
	old := digestKeyFile(keys.Listed[0])
	keys.Listed = []uint16{keys.Current}
	j.writeJSON(publicFile(Operator, digestKeysFile), keys)
	j.remove(secretFile(Operator, old))
	for _, m := range j.topology.Machines {
		j.remove(machineFile(m.Name, old))
	}
}
