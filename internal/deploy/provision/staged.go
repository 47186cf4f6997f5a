package provision

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/trustroot"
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
	advance := func(j *job) {
		steps[stage](j)
		if key == TLSAuthority && stage == Retire || key == DigestKey && stage != Retire {
			j.checkNotOutdated(key)
		} else {
			j.checkNotOutdated("")
		}
	}
	for _, step := range []func(*job){(*job).checkSecrets, advance, (*job).keys, (*job).machines} {
		if err := run(f, t, p, opts, step); err != nil {
			return err
		}
	}
	return nil
}

var (
	errNotActivated = errors.New(`a new key is waiting: run "provision activate" first`)
	errNotRetired   = errors.New(`the last rotation's old key is still there: finish that rotation's steps, of which "provision retire" is the last`)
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
		j.checkAuthorityInForce(nextCAFile)
		j.writeKey(secretFile(j.party, previous(caFile)), current)
		j.write(secretFile(j.party, caFile), next)
	}
	j.remove(secretFile(j.party, nextCAFile))
}

func (j *job) retireAuthority() {
	if j.existing(secretFile(j.party, nextCAFile)) != nil {
		j.check(errNotActivated)
	}
	if j.hasPrevious(caFile) {
		j.checkAuthorityInForce(caFile)
	}
	j.checkOldAuthorityUnused()
	j.remove(secretFile(j.party, previous(caFile)))
}

// checkOldAuthorityUnused refuses while one of the party's servers or nodes still shows a certificate that its peers are about to distrust.
func (j *job) checkOldAuthorityUnused() {
	pair := j.existing(secretFile(j.party, previous(caFile)))
	old, err := tls.X509KeyPair(pair, pair)
	if err != nil {
		return
	}
	for _, s := range j.askCertificates(topology.Machine.TLSAddrs) {
		if s.cert != nil && s.cert.CheckSignatureFrom(old.Leaf) == nil {
			j.check(fmt.Errorf("%w: %s shows a certificate of it at %s. Copy the folders to the machines first", ErrStillInUse, s.machine, s.addr))
		}
	}
}

// checkAuthorityInForce refuses to rely on a TLS authority that phones need, until the trust root in force names it.
// No phone could reach a server under it, even to learn of a root that does.
func (j *job) checkAuthorityInForce(file string) {
	if j.opts.Fleet == nil || !j.isInTLSRoots(j.party) {
		return
	}
	wanted := &trustroot.Root{TLSRoots: string(j.authorityCertificate(file, j.secret(file)))}
	// checkNotOutdated refuses a fleet that does not answer.
	if fleet, err := j.opts.Fleet(); err == nil && !drafting.ShareAKey(&fleet.Root, wanted) {
		j.check(fmt.Errorf(`nothing was changed, since version %d of the trust root is in force, and its "tls_roots" lack the new authority. Publish one that has it`, fleet.Root.Version))
	}
}
