package provision

import (
	"fmt"
	"maps"
	"slices"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

const restoreNewer = "nothing was changed, since this folder is older than the fleet. Restore the newest backup of secrets, and take the newest public from each party"

// checkNotOutdated refuses a folder whose secrets and public files agree with each other, and are both from before a rotation.
// Only the fleet can show that. It may not have started yet, or may have stopped for want of new certificates, so the step goes on without it.
func (j *job) checkNotOutdated() {
	if j.opts.Fleet == nil || j.err != nil || j.existing(publicFile(App, trustRootFile)) == nil {
		return
	}
	fleet, err := j.opts.Fleet()
	if err != nil {
		j.note("no relay shows a running fleet, so the keys were not compared with it. If this folder is a backup, make sure that it is the newest")
		return
	}
	if err := trustroot.CheckNoneRestored(append(fleet.Earlier, &fleet.Root), j.keysInUse()); err != nil {
		j.check(fmt.Errorf("%s: %w", restoreNewer, err))
	}
	logged := fleet.digestKeys()
	if j.party != Operator || len(logged) == 0 {
		return
	}
	// An older key that the folder lacks was lost, and has been given a successor.
	id, keys := slices.Max(slices.Collect(maps.Keys(logged))), j.digestKeyIDs()
	if id > keys.Current || id == keys.Current && !j.holdsDigestKey(id, logged[id]) {
		j.check(fmt.Errorf(`%s: the log uses another digest key, number %d. With no newer backup, follow "The ledger's digest key" in docs/operations/trust-root.md`, restoreNewer, id))
	}
}

// keysInUse returns, as a trust root, the keys that the party's machines would sign with or rely on.
func (j *job) keysInUse() *trustroot.Root {
	var root trustroot.Root
	if j.party != Hardware && j.party != Relays {
		root.Log.Keys = []checkpoint.LogKey{j.publicKeys(Operator).Log}
	}
	if j.party == Hardware || j.party == Operator {
		root.HardwareAuthorities = []attest.AuthorityKey{j.publicKeys(Hardware).Authority}
	}
	servesPhones := func(m topology.Machine) bool {
		return partyOf(m) == j.party && (m.Role == mtls.Relay || m.Role == mtls.Issuer) && m.PublicCert == "" && !m.Unlisted
	}
	if slices.ContainsFunc(j.topology.Machines, servesPhones) {
		root.TLSRoots = string(j.authorityCertificate(caFile, j.secret(caFile)))
	}
	return &root
}
