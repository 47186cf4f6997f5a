package provision

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/renewal"
)

// A showing is the certificate that a machine shows at one of its addresses. That is nil if it does not answer.
type showing struct {
	machine, addr string
	cert          *x509.Certificate
}

// askCertificates asks each of the party's machines for its certificate, at the addresses that addrs gives for it.
func (j *job) askCertificates(addrs func(topology.Machine) []string) (all []showing) {
	if j.opts.Certificate == nil || j.err != nil {
		return nil
	}
	for _, m := range j.topology.Machines {
		if partyOf(m) == j.party {
			for _, addr := range addrs(m) {
				all = append(all, showing{machine: m.Name, addr: addr})
			}
		}
	}
	var asking errgroup.Group
	asking.SetLimit(512)
	for i := range all {
		asking.Go(func() error { all[i].cert = j.opts.Certificate(all[i].addr); return nil })
	}
	_ = asking.Wait() // none fails
	return all
}

// checkKeysInUse compares the keys in the machines' folders with those that the machines use, unless the step replaces them all.
//
// A machine with a later key shows that the folder is a backup, whose keys may have been replaced because they were stolen.
// One with an earlier key has not been given its folder, and could not use a renewal.
func (j *job) checkKeysInUse() {
	if j.opts.NewKeys {
		return
	}
	kept := map[string]*x509.Certificate{} // by address
	shown := j.askCertificates(func(m topology.Machine) (addrs []string) {
		for file, addr := range map[string]string{fabricCertFile: m.Addr(), publicCertFile: m.DirectPublicAddr()} {
			if cert := j.certificateIn(m.Name, file); cert != nil && (file == fabricCertFile || m.PublicCert == "") {
				kept[addr], addrs = cert, append(addrs, addr)
			}
		}
		return addrs
	})
	if shown == nil {
		return
	}
	authorities, _ := renewal.Decode(j.authorities(j.party)) // which has checked them
	var ahead, behind, silent []string
	answered := map[string]bool{}
	for _, s := range shown {
		switch ours := kept[s.addr]; {
		case s.cert == nil || !slices.ContainsFunc(authorities, func(a *x509.Certificate) bool { return s.cert.CheckSignatureFrom(a) == nil }):
			silent = append(silent, s.machine)
			continue
		case mtls.RenewalIDOf(s.cert) == mtls.RenewalIDOf(ours):
		case s.cert.NotBefore.After(ours.NotBefore) && s.cert.Subject.CommonName == ours.Subject.CommonName:
			ahead = append(ahead, s.machine)
		default:
			behind = append(behind, s.machine)
		}
		answered[s.machine] = true
	}
	silent = slices.DeleteFunc(silent, func(name string) bool { return answered[name] })
	switch {
	case ahead != nil:
		j.check(fmt.Errorf(`%s: these machines have later keys than it has: %s. With no newer backup, run "provision machines --renew", and copy every folder`, restoreNewer, listOf(ahead)))
	case !j.opts.RenewAll:
	case behind != nil:
		j.check(fmt.Errorf("nothing was changed, since %w. These machines lack the keys in their folders, and so could use no renewal: %s. Copy their folders from %s, and then renew",
			ErrStillInUse, listOf(behind), j.folder.Path("machines")))
	case len(answered) == 0:
		j.uncompared("none of the party's machines shows its key", errors.New("no answer from "+listOf(silent)))
	case len(silent) > 0:
		j.note(fmt.Sprintf("these machines did not answer, and can fetch their renewals only if they have their latest folders: %s", listOf(silent)))
	}
}

// certificateIn returns one that is in a machine's folder beside its key, or nil.
func (j *job) certificateIn(machine, file string) *x509.Certificate {
	pair := j.existing(machineFile(machine, file))
	parsed, _ := tls.X509KeyPair(pair, pair) // Provisioning replaces one that is damaged.
	return parsed.Leaf
}

// listOf returns the first few of some machines' names.
func listOf(names []string) string {
	const most = 20
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) > most {
		names = append(names[:most], fmt.Sprintf("and %d more", len(names)-most))
	}
	return strings.Join(names, ", ")
}
