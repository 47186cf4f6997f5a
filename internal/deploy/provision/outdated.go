package provision

import (
	"fmt"
	"maps"
	"slices"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

const restoreNewer = "nothing was changed, since this folder is older than the fleet. Restore the newest backup of secrets, and take the newest public from each party"

// checkNotOutdated refuses a folder whose secrets and public files agree with each other, and are both from before the end of a rotation.
// Only the fleet can show that. It may not have started yet, or may have stopped for want of new certificates, so the step goes on without it.
//
// rotating is the key whose rotation the step takes further, if any. Those steps are how a folder that lacks
// the digest key, or that still has a previous TLS authority, is mended.
func (j *job) checkNotOutdated(rotating StagedKey) {
	if j.opts.Fleet == nil || j.err != nil || j.existing(publicFile(App, trustRootFile)) == nil {
		return
	}
	fleet, err := j.opts.Fleet()
	if err != nil {
		j.note("no relay shows a running fleet, so the keys were not compared with it. If this folder is a backup, make sure that it is the newest")
		return
	}
	lineage := append(fleet.Earlier, &fleet.Root)
	if err := trustroot.CheckNoneRestored(lineage, j.keysInUse(&fleet.Root)); err != nil {
		j.check(fmt.Errorf("%s: %w", restoreNewer, err))
	}
	if rotating != TLSAuthority && j.isInTLSRoots(j.party) && j.hasPrevious(caFile) {
		kept := &trustroot.Root{TLSRoots: string(j.authorityCertificate(previous(caFile), j.secret(previous(caFile))))}
		if err := trustroot.CheckNoneRestored(lineage, kept); err != nil {
			j.check(fmt.Errorf(`%s, or run "provision retire --key tls" again: %w`, restoreNewer, err))
		}
	}
	logged := fleet.digestKeys()
	if j.party != Operator || rotating == DigestKey || len(logged) == 0 {
		return
	}
	// An older key that the folder lacks was lost, and has been given a successor.
	id, keys := slices.Max(slices.Collect(maps.Keys(logged))), j.digestKeyIDs()
	if id > keys.Current || id == keys.Current && !j.holdsDigestKey(id, logged[id]) {
		j.check(fmt.Errorf(`%s: the log uses another digest key, number %d. With no newer backup, follow "The ledger's digest key" in docs/operations/trust-root.md`, restoreNewer, id))
	}
}

// keysInUse returns, as a trust root, the keys that the party's machines would sign with or rely on.
// Until a new key is in force, that includes the one that it replaces.
func (j *job) keysInUse(inForce *trustroot.Root) *trustroot.Root {
	var root trustroot.Root
	if j.party != Hardware && j.party != Relays {
		root.Log.Keys = reliedOn(j.publicKeys(Operator).logKeys(), inForce.Log.Keys)
	}
	if j.party == Hardware || j.party == Operator {
		root.HardwareAuthorities = reliedOn(j.publicKeys(Hardware).authorities(), inForce.HardwareAuthorities)
	}
	for _, p := range []Party{Operator, Relays} {
		if (j.party == Operator || j.party == Relays) && j.isInTLSRoots(p) {
			root.TLSRoots += string(j.authorityCertificate(caFile, j.public(p, caFile))) // the first one issues
		}
	}
	return &root
}

// reliedOn takes a key and any that it replaces.
func reliedOn[K comparable](keys, inForce []K) []K {
	if len(keys) > 0 && slices.Contains(inForce, keys[0]) {
		return keys[:1]
	}
	return keys
}

// isInTLSRoots reports whether the trust root must name a party's TLS authority.
func (j *job) isInTLSRoots(p Party) bool {
	return slices.ContainsFunc(j.topology.Machines, func(m topology.Machine) bool {
		return partyOf(m) == p && (m.Role == mtls.Relay || m.Role == mtls.Issuer) && m.PublicCert == "" && !m.Unlisted
	})
}
