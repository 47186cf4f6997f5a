package provision

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
)

// publicCertFile holds the certificate and key of a machine's public port, if its party issues them.
const publicCertFile = "public.pem"

const defaultCertificateLife = 90 * 24 * time.Hour

// A certificate is renewed once it has lived 1/renewAfter of its life. By default every
// monthly run then renews it, and it outlasts one run that is forgotten.
const renewAfter = 6

func (j *job) certificateLife() time.Duration {
	return j.topology.CertificateLife.Or(defaultCertificateLife)
}

// A certifier makes one party's certificates. Each file holds a certificate and its key, so
// that one rename renews both.
type certifier struct {
	*job
	authority *authority.Authority
	cert      *x509.Certificate
	life      time.Duration
	certified map[attest.Seat]attest.Certificate // the hardware authority's, once read
	register  register
	namesKey  []byte // the operator's. Only labels depend on it, so it is made whenever it is missing
	// authorityFiles hold each party's authorities and removed machines, once read.
	authorityFiles map[Party][]byte
	// certificates are those just made for machines, in PEM, and newKeys the machines that got a key with one.
	certificates []byte
	newKeys      []string
}

func (j *job) certifier() *certifier {
	c := &certifier{job: j, life: j.certificateLife(), authorityFiles: map[Party][]byte{}}
	if j.party == Operator || j.party == Relays {
		c.register = j.updateRegister()
	}
	if j.party == Operator {
		c.namesKey = seedText(j.keepSeed(secretFile(Operator, NamesKeyFile)))
	}
	j.write(secretFile(j.party, provisionedFile), fmt.Appendf(nil, "The party %q has made its machines' folders.\n", j.party))
	pair := j.secret(caFile)
	if parsed, err := tls.X509KeyPair(pair, pair); j.check(err) {
		c.cert = parsed.Leaf
		c.authority, err = authority.Parse(pair, pair)
		j.check(err)
	}
	return c
}

// certify makes sure that path holds a young certificate of the party's, which fits. If the one that is there fits,
// it keeps the key, so that the machine can fetch the renewal in place of a new folder.
func (c *certifier) certify(path string, fits func(*x509.Certificate) bool, issue func() (cert, key []byte, err error)) {
	if c.err != nil {
		return
	}
	pair := c.existing(path)
	old, err := tls.X509KeyPair(pair, pair)
	keepsKey := err == nil && !c.opts.NewKeys && fits(old.Leaf) && old.Leaf.CheckSignatureFrom(c.cert) == nil
	var cert, key []byte
	switch {
	case !keepsKey:
		cert, key, err = issue()
	case c.opts.RenewAll || time.Until(old.Leaf.NotAfter) <= c.life-c.life/renewAfter:
		_, key = pem.Decode(pair)
		cert, err = c.authority.Renew(old.Leaf, c.life)
	default:
		return
	}
	c.check(err)
	c.writeKey(path, slices.Concat(cert, key))
	if machine, found := strings.CutPrefix(filepath.ToSlash(path), "machines/"); found {
		c.certificates = append(c.certificates, cert...)
		if machine, _, _ = strings.Cut(machine, "/"); !keepsKey {
			c.newKeys = append(c.newKeys, machine)
		}
	}
}

// listRenewals writes the party's public list of certificates. It refuses if a machine lacks the key of one, and so could not use it.
func (c *certifier) listRenewals() {
	if c.newKeys != nil {
		c.check(fmt.Errorf(`nothing was changed, since these machines need new keys: %s. Restore %s from a backup, or run "provision machines" and copy their folders. Then renew`,
			listOf(c.newKeys), c.folder.Path("machines")))
	}
	if c.party == Operator || c.party == Relays {
		c.write(publicFile(c.party, certificatesFile), c.certificates)
	}
}

func (c *certifier) certifyPeer(path string, h mtls.Holder) {
	fits := func(cert *x509.Certificate) bool {
		has := mtls.HolderOf(cert)
		return has.Peer == h.Peer && has.Generation == h.Generation && has.Replacement == h.Replacement &&
			slices.Equal(has.Seats, slices.Sorted(slices.Values(h.Seats)))
	}
	c.certify(path, fits, func() ([]byte, []byte, error) { return c.authority.IssueTo(h, c.life) })
}

// authorities returns the certificates in a party's public file, in PEM that can be joined to more, however the file was saved.
func (j *job) authorities(p Party) (certs []byte) {
	text, err := config.Text(j.public(p, caFile))
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		certs = append(certs, pem.EncodeToMemory(block)...)
	}
	if begin := []byte("-----BEGIN"); err != nil || certs == nil || bytes.Count(certs, begin) != bytes.Count(text, begin) {
		j.check(fmt.Errorf("%s is damaged: get it again from the party %q", j.folder.Path(publicFile(p, caFile)), p))
	}
	return certs
}

// authorityFile returns a party's authorities, followed by the machines that it has removed.
func (c *certifier) authorityFile(p Party) []byte {
	if c.authorityFiles[p] == nil {
		r := c.registerOf(p)
		if c.party == Operator && p == Relays {
			c.recordRefusedRelays(r.removed().Of(mtls.Relay))
		}
		c.authorityFiles[p] = slices.Concat(c.authorities(p), r.removed().PEM(), r.replacements().PEM())
	}
	return c.authorityFiles[p]
}

func (c *certifier) registerOf(p Party) register {
	if p == c.party {
		return c.register
	}
	return c.copyOfRegister(p)
}

// authorityFileFor also tells a ledger replica of every machine, for a later run of provisioning to compare its register with.
func (c *certifier) authorityFileFor(m topology.Machine, p Party) []byte {
	if m.Role != mtls.Ledger {
		return c.authorityFile(p)
	}
	return slices.Concat(c.authorityFile(p), c.registerOf(p).originals().PEM())
}

// fabricFiles is the "tls" section for a certificate at path, and for the two parties' authorities.
func fabricFiles(path, operator, relays string) mtls.Files {
	return mtls.Files{Cert: config.Path(path), Key: config.Path(path), Authorities: []mtls.AuthorityFile{
		{Cert: config.Path(operator), Roles: []mtls.Role{mtls.Gateway, mtls.Issuer, mtls.Ledger, mtls.Log, mtls.Platform, mtls.Node, mtls.Operator}},
		{Cert: config.Path(relays), Roles: []mtls.Role{mtls.Relay}},
	}}
}

// fabricTLS gives m its place in the servers' mutual TLS.
func (c *certifier) fabricTLS(m topology.Machine) mtls.Files {
	entry := c.register[registerKey(m.Role, m.Name)]
	c.certifyPeer(machineFile(m.Name, fabricCertFile), mtls.Holder{
		Peer: mtls.Peer{Role: m.Role, Name: m.Name}, Generation: entry.Generation, Replacement: entry.Replacement, Seats: m.Seats,
	})
	return fabricFiles(fabricCertFile,
		string(c.give(m, "operator-ca.pem", c.authorityFileFor(m, Operator))),
		string(c.give(m, "relays-ca.pem", c.authorityFileFor(m, Relays))))
}

// publicTLS gives m a listener for callers with no certificate.
func (c *certifier) publicTLS(m topology.Machine) serve.PublicTLS {
	if m.PublicCert != "" {
		return serve.PublicTLS{Listen: m.Bound().PublicAddr(), Cert: config.Path(m.PublicCert), Key: config.Path(m.PublicKey)}
	}
	hosts := c.publicHosts(m)
	fits := func(cert *x509.Certificate) bool {
		return !slices.ContainsFunc(hosts, func(host string) bool { return cert.VerifyHostname(host) != nil })
	}
	c.certify(machineFile(m.Name, publicCertFile), fits, func() ([]byte, []byte, error) { return c.authority.IssuePublic(hosts, c.life) })
	return serve.PublicTLS{Listen: m.Bound().PublicAddr(), Cert: publicCertFile, Key: publicCertFile}
}

// publicRoots returns the authorities of these public machines, or nothing if the system's
// own vouch for them all. Callers trust the one set or the other, so a mix is an error.
func (j *job) publicRoots(machines []topology.Machine) (roots []byte) {
	var seen []Party
	for _, m := range machines {
		if (m.PublicCert == "") != (machines[0].PublicCert == "") {
			j.check(fmt.Errorf(`key "public_cert": give it for both %s and %s, or for neither`, machines[0].Name, m.Name))
		}
		if p := partyOf(m); m.PublicCert == "" && !slices.Contains(seen, p) {
			seen, roots = append(seen, p), append(roots, j.authorities(p)...)
		}
	}
	return roots
}
