// Package provision turns a topology into each machine's config and keys.
//
// Several parties that need not trust one another share the work. Each reads only its own
// secrets and the others' public files, in two steps: Keys, which needs nothing from anyone,
// and Machines. Both may be run again at any time. They keep every key that exists, add what
// the topology has gained, and renew the certificates that are running out.
package provision

import (
	"crypto/x509"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// A Party keeps its own secrets. Each witness is a party too, with its machine's name.
type Party string

// The parties that every deployment has.
const (
	App      Party = "app"      // ships the trust root, and approves releases
	Hardware Party = "hardware" // gives each seat its root key and certificate
	Operator Party = "operator" // runs the log, the ledger, issuers, gateways and platforms
	Relays   Party = "relays"   // runs the relays
)

// Parties lists a topology's parties. The operator needs files from the first two.
func Parties(t *topology.Topology) []Party {
	parties := []Party{App, Hardware, Operator, Relays}
	for _, m := range t.With(mtls.Witness) {
		parties = append(parties, Party(m.Name))
	}
	return parties
}

func partyOf(m topology.Machine) Party {
	switch m.Role {
	case mtls.Witness:
		return Party(m.Name)
	case mtls.Relay:
		return Relays
	}
	return Operator
}

// Options change what a rerun replaces.
type Options struct {
	// RenewAll renews every certificate, and not only those past the first sixth of their life, and lists them in Folder.Certificates. It makes no key.
	RenewAll bool
	// NewKeys replaces every certificate and its key, so every machine needs its new folder.
	NewKeys bool
	// NewTrustRoot writes the first trust root again. Phones that shipped with the old one
	// would never learn of it, so this is only for development.
	NewTrustRoot bool
	// Note, if set, is told of anything that needs a person's attention.
	Note func(string)
	// Fleet asks the running fleet. The steps that could destroy a key need its answer, and the others that write machines' folders or rotate a key heed one.
	Fleet func() (InForce, error)
	// Ledger, if set, asks ledger replicas what they know of the machines. The operator's steps heed the answer.
	Ledger func(mtls.Files, []serve.Endpoint) ([]ledger.Known, error)
	// Handshake, if set, connects to a public server and verifies its certificate with these authorities.
	Handshake func(url string, authorities *x509.CertPool) error
	// Certificate, if set, returns the one that a server shows to its peers, or nil if it does not answer.
	Certificate func(addr string) *x509.Certificate
	// FleetDown is a person's word that the folder is the newest, for when the fleet cannot be asked.
	FleetDown bool

	// allParties says that one folder holds every party's secrets.
	allParties bool
}

// Keys makes those of a party's secrets that are missing, and writes its public files.
func Keys(f Folder, t *topology.Topology, p Party, opts Options) error {
	return run(f, t, p, opts, (*job).keys)
}

// Machines writes what a party contributes to the machines' folders.
// It needs the public files of every party, the app team's trust root among them.
func Machines(f Folder, t *topology.Topology, p Party, opts Options) error {
	return run(f, t, p, opts, func(j *job) {
		j.machines()
		if p != App { // whose proposals "trust-root draft" compares with the fleet
			j.checkNotOutdated("")
		}
	})
}

// All does the work of every party in one folder, for development, and marks the trust root so.
func All(f Folder, t *topology.Topology, opts Options) error {
	opts.allParties = true
	// This comes first, since each party commits its own work.
	if err := run(f, t, Operator, opts, func(j *job) { j.checkFirstRegion(j.provisionedFirstRegion()) }); err != nil {
		return err
	}
	parties := Parties(t)
	inParallel := func(parties []Party, step func(*job)) error {
		var group errgroup.Group
		for _, p := range parties {
			group.Go(func() error { return run(f, t, p, opts, step) })
		}
		return group.Wait()
	}
	if err := inParallel(parties, (*job).keys); err != nil {
		return err
	}
	if err := inParallel(parties[:2], (*job).machines); err != nil {
		return err
	}
	return inParallel(parties[2:], (*job).machines)
}

func run(f Folder, t *topology.Topology, p Party, opts Options, step func(*job)) error {
	if err := t.Validate(); err != nil {
		return err
	}
	parties := Parties(t)
	for _, witness := range t.With(mtls.Witness) {
		if slices.Contains(parties[:4], Party(witness.Name)) {
			return fmt.Errorf("a witness cannot be named %q, since another party is", witness.Name)
		}
	}
	if !slices.Contains(parties, p) {
		return fmt.Errorf("party %q is none of %q", p, parties)
	}
	j := &job{folder: f, topology: t, party: p, opts: opts}
	j.development = j.isDevelopment()
	if !j.development {
		if err := t.CheckProduction(j.stayingReplicas()...); err != nil {
			return err
		}
		if t.CheckProduction() != nil {
			j.note(`a ledger or log replica still shares its host with another region. Move each with "topology replace --host"`)
		}
	}
	step(j)
	return j.commit()
}
