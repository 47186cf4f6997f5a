package provision

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// rotatingKeys are the parties' secrets that the trust root names.
var rotatingKeys = map[Party]string{Operator: LogKeyFile, Hardware: AuthorityFile}

// previous names the file that holds a secret's predecessor during a rotation.
func previous(name string) string { return "previous-" + name }

func (j *job) hasPrevious(name string) bool {
	return j.existing(secretFile(j.party, previous(name))) != nil
}

func rotatingKey(p Party) (string, error) {
	name, ok := rotatingKeys[p]
	if !ok {
		return "", fmt.Errorf("only the parties %q and %q have a key to rotate", Operator, Hardware)
	}
	return name, nil
}

// RotateKey gives the log, or the hardware authority, a new key. Until RetireKey,
// the log signs with both, and a proposed trust root names both authorities.
func RotateKey(f Folder, t *topology.Topology, p Party, opts Options) error {
	name, err := rotatingKey(p)
	if err != nil {
		return err
	}
	// The key that is kept must be the one that was published.
	if err := run(f, t, p, opts, (*job).checkFolder); err != nil {
		return err
	}
	err = run(f, t, p, Options{}, func(j *job) {
		// The two are equal after a crash between the writes below.
		current, kept := j.secret(name), secretFile(p, previous(name))
		if old := j.existing(kept); old != nil && !bytes.Equal(old, current) {
			// A run that was cut short has made the new key, and has yet to publish it.
			if j.publicKeys(p).rotating() {
				j.check(fmt.Errorf("%s: %w", f.Path(kept), errNotRetired))
			}
			return
		}
		j.writeKey(kept, current)
		if p == Operator {
			for _, w := range t.With(mtls.Witness) {
				if w.OtherSoftware {
					j.keepLogKeyFor(w)
				}
			}
			j.write(secretFile(p, name), j.newLogKey())
			return
		}
		var seed [32]byte
		_, _ = rand.Read(seed[:]) // it cannot fail
		j.write(secretFile(p, name), seedText(seed))
	})
	if err != nil {
		return err
	}
	return Keys(f, t, p, Options{})
}

// checkFolder refuses a folder that disagrees with itself, or is older than the fleet.
func (j *job) checkFolder() {
	j.checkSecrets()
	j.checkNotOutdated("")
}

// logKeyFor names the copy of the log's key that is kept for a witness that runs other software.
func logKeyFor(w topology.Machine) string { return "for-" + w.Name + "-" + LogKeyFile }

// keepLogKeyFor returns the key that the log had when w joined, which outlasts rotations.
func (j *job) keepLogKeyFor(w topology.Machine) []byte {
	return j.keep(secretFile(Operator, logKeyFor(w)), func() []byte { return j.secret(LogKeyFile) })
}

// ErrStillInUse is why a key is not retired, or its successor renewed, before that is in force. Nothing is then changed.
var ErrStillInUse = errors.New("the old key is still in use")

// RetireKey deletes the key that RotateKey replaced, once the fleet's trust root names the new one.
func RetireKey(f Folder, t *topology.Topology, p Party, opts Options) error {
	name, err := rotatingKey(p)
	if err != nil {
		return err
	}
	steps := []func(*job){(*job).checkFolder, (*job).checkNewKeyInForce}
	if p == Hardware {
		steps = append(steps, (*job).machines) // only the old key tells which certificates to make again
	}
	for _, step := range append(steps, func(j *job) { j.remove(secretFile(p, previous(name))) }, (*job).keys) {
		if err := run(f, t, p, opts, step); err != nil {
			return err
		}
	}
	return nil
}

func (j *job) checkNewKeyInForce() {
	if !j.hasPrevious(rotatingKeys[j.party]) {
		return
	}
	published := j.publicKeys(j.party)
	if !published.rotating() {
		j.check(errors.New(`the rotation was cut short: run "provision rotate" again`))
	}
	root := j.askFleet().Root
	if !slices.Contains(root.Log.Keys, published.Log) && !slices.Contains(root.HardwareAuthorities, published.Authority) {
		j.check(fmt.Errorf("%w: version %d of the trust root is in force, and does not name the new one. Publish one that does", ErrStillInUse, root.Version))
	}
}

// rotating reports whether a new key stands beside the one that it replaces.
func (k publicKeys) rotating() bool { return len(k.logKeys()) > 1 || len(k.authorities()) > 1 }

func (k publicKeys) logKeys() []checkpoint.LogKey { return present(k.Log, k.PreviousLog) }
func (k publicKeys) authorities() []attest.AuthorityKey {
	return present(k.Authority, k.PreviousAuthority)
}

func present[K comparable](keys ...K) []K {
	var none K
	return slices.DeleteFunc(slices.Compact(keys), func(k K) bool { return k == none })
}
