package provision

import (
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

const restoreNewer = "nothing was changed, since this folder is older than the fleet. Restore the newest backup of secrets, and take the newest public from each party"

// checkNotOutdated refuses a folder whose secrets and public files agree with each other, and are both from before the end of a rotation.
// Only the fleet can show that.
//
// mends is the key, if any, for which the step is itself the cure: a digest key that the folder lacks, or a previous TLS authority that it still has.
func (j *job) checkNotOutdated(mends StagedKey) {
	if j.opts.Fleet == nil || j.err != nil || j.existing(publicFile(App, trustRootFile)) == nil {
		return
	}
	fleet, err := j.opts.Fleet()
	if err != nil {
		j.checkFirstRegion(j.provisionedFirstRegion())
		j.checkMachines()
		j.checkKeysInUse()
		j.uncompared("no relay shows a running fleet", err)
		return
	}
	lineage := j.lineage(fleet)
	if err := drafting.CheckNoneRestored(lineage, j.keysInUse(&fleet.Root)); err != nil {
		j.check(fmt.Errorf("%s: %w", restoreNewer, err))
	}
	if mends != TLSAuthority && j.isInTLSRoots(j.party) && j.hasPrevious(caFile) {
		kept := &trustroot.Root{TLSRoots: string(j.authorityCertificate(previous(caFile), j.secret(previous(caFile))))}
		if err := drafting.CheckNoneRestored(lineage, kept); err != nil {
			j.check(fmt.Errorf(`%s, or run "provision retire --key tls" again: %w`, restoreNewer, err))
		}
	}
	j.checkWitnesses(lineage)
	j.checkFirstRegion(fleet.firstRegion())
	j.checkSeats(fleet)
	j.checkOpenShards(fleet.Homes)
	j.checkMachines()
	j.checkWitnessAuthorities()
	j.checkKeysInUse()
	logged := fleet.digestKeys()
	if j.party != Operator || mends == DigestKey || len(logged) == 0 {
		return
	}
	// An older key that the folder lacks was lost, and has been given a successor.
	id, keys := slices.Max(slices.Collect(maps.Keys(logged))), j.digestKeyIDs()
	if id > keys.Current || id == keys.Current && !j.holdsDigestKey(id, logged[id]) {
		j.check(fmt.Errorf(`%s: the log uses another digest key, number %d. With no newer backup, follow "The ledger's digest key" in docs/operations/trust-root.md`, restoreNewer, id))
	}
}

// lineage returns the fleet's trust roots as far as they are known. If --config names a later one than the first, those between
// are not, and a key that only they named looks new. The folder must then have a key in force of each kind that it relies on.
func (j *job) lineage(fleet InForce) []*trustroot.Root {
	lineage := append(fleet.Earlier, &fleet.Root)
	if lineage[0].Version <= 1 {
		return lineage
	}
	used := j.keysInUse(&fleet.Root)
	inForce := overlaps(used.Log.Keys, fleet.Root.Log.Keys) && overlaps(used.HardwareAuthorities, fleet.Root.HardwareAuthorities)
	if j.isInTLSRoots(j.party) && fleet.Root.TLSRoots != "" {
		inForce = inForce && drafting.ShareAKey(&fleet.Root, &trustroot.Root{TLSRoots: string(j.authorities(j.party))})
	}
	if !inForce {
		j.check(fmt.Errorf("%s: it lacks a key that the trust root in force names", restoreNewer))
	}
	first, err := rootfile.Load(j.folder.FirstRoot())
	if !j.check(err) {
		return lineage
	}
	return slices.Insert(lineage, 0, first)
}

// overlaps reports whether any of the keys is in force, or there are none.
func overlaps[K comparable](keys, inForce []K) bool {
	return len(keys) == 0 || slices.ContainsFunc(keys, func(key K) bool { return slices.Contains(inForce, key) })
}

// checkSeats refuses a list of certified seats that lacks one in service, or an approved one that would be given a second key.
// It also refuses a topology that drops a seat which has not been retired.
func (j *job) checkSeats(fleet InForce) {
	if j.party != Hardware && j.party != Operator {
		return
	}
	certified, known := j.seatCertificates(j.existing(publicFile(Hardware, seatsFile))), fleet.Serving.Seats()
	listed := map[attest.Seat]bool{}
	for _, m := range j.topology.With(mtls.Platform) {
		for _, number := range m.Seats {
			seat := attest.Seat(number)
			if listed[seat] = true; fleet.Approved.Has(seat) {
				known = append(known, seat)
			}
		}
	}
	for _, seat := range fleet.Serving.With(fleet.Approved).Seats() {
		if _, found := certified[seat]; found && j.party == Operator && !listed[seat] && !fleet.Retired.Has(seat) {
			j.check(fmt.Errorf(`nothing was changed, since the topology lacks seat %d, which is approved or in service. Use the newest. To remove its platform, run "seat retire" first`, seat))
		}
	}
	for _, seat := range fleet.Enrolled.Without(fleet.Retired).Seats() {
		if _, found := certified[seat]; !found {
			j.check(fmt.Errorf("%s: the log names a chip for seat %d, and %s lacks that seat", restoreNewer, seat, publicFile(Hardware, seatsFile)))
		}
	}
	for _, seat := range known {
		if _, found := certified[seat]; !found {
			j.check(fmt.Errorf("%s: seat %d is approved or in service, and %s lacks it. If it was never certified, drop it from the approval until it is",
				restoreNewer, seat, publicFile(Hardware, seatsFile)))
		}
	}
}

// checkWitnessAuthorities refuses a folder that would have its machines distrust a running witness. No trust root names witnesses' TLS authorities.
func (j *job) checkWitnessAuthorities() {
	if j.opts.Handshake == nil || j.party == Hardware || j.party == Relays {
		return
	}
	var asking errgroup.Group
	for _, w := range j.topology.With(mtls.Witness) {
		authorities := x509.NewCertPool()
		if w.PublicCert == "" && j.existing(publicFile(partyOf(w), caFile)) != nil && authorities.AppendCertsFromPEM(j.authorities(partyOf(w))) {
			asking.Go(func() error {
				if err := j.opts.Handshake(w.URL(), authorities); errors.As(err, new(x509.UnknownAuthorityError)) {
					return fmt.Errorf("%s: %w", publicFile(partyOf(w), caFile), err)
				}
				return nil // a witness may be down
			})
		}
	}
	if err := asking.Wait(); err != nil {
		j.uncompared("a witness runs under a TLS authority that the folder lacks", err)
	}
}

// checkWitnesses refuses a topology that has a removed witness in place of one that is in force. One that only adds it may mean to bring it back.
func (j *job) checkWitnesses(lineage []*trustroot.Root) {
	if j.party == App || j.party == Hardware || j.party == Relays {
		return
	}
	var listed trustroot.Root
	for _, w := range j.topology.With(mtls.Witness) {
		if j.existing(publicFile(partyOf(w), keysFile)) != nil { // a new one may have made none yet
			listed.Witnesses = append(listed.Witnesses, j.publicKeys(partyOf(w)).Witness)
		}
	}
	restored := drafting.CheckNoneRestored(lineage, &listed)
	if restored == nil {
		return
	}
	for _, key := range lineage[len(lineage)-1].Witnesses {
		if !slices.Contains(listed.Witnesses, key) {
			j.check(fmt.Errorf("nothing was changed, since the topology is older than the fleet, and lacks the witness %s. Use the newest, and the newest public from each party: %w", key, restored))
		}
	}
	j.note(fmt.Sprintf("make sure that the topology is the newest: %v", restored))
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
		switch {
		case j.party != Operator && j.party != Relays, !j.isInTLSRoots(p):
		case p == j.party:
			root.TLSRoots += string(j.authorityCertificate(caFile, j.authorities(p))) // the first one issues
		default:
			root.TLSRoots += string(j.authorities(p))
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
