package provision

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/note"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
)

// The app team's offline keys, of which rootThreshold must sign the trust root's successor.
const rootKeys, rootThreshold = 3, 2

// RootKeyFile names the app team's nth offline key, counted from 1.
func RootKeyFile(n int) string { return fmt.Sprintf("root-%d.key", n) }

// publicKeys is a party's keys.json.
type publicKeys struct {
	Fleet     string                `json:"fleet"`
	Log       checkpoint.LogKey     `json:"log,omitzero"`
	Witness   checkpoint.WitnessKey `json:"witness,omitzero"`
	Authority attest.AuthorityKey   `json:"hardware_authority,omitzero"`
	Approver  manifest.ApproverKey  `json:"approver,omitzero"`
	Roots     []manifest.OfflineKey `json:"root_keys,omitempty"`

	// These are set from RotateKey until RetireKey.
	PreviousLog       checkpoint.LogKey   `json:"previous_log,omitzero"`
	PreviousAuthority attest.AuthorityKey `json:"previous_hardware_authority,omitzero"`
}

func (j *job) origin() string { return j.topology.Fleet + "/log" }

func (j *job) keys() {
	seed := func(name string) [32]byte { return j.keepSeed(secretFile(j.party, name)) }
	keys := publicKeys{Fleet: j.topology.Fleet}
	// Without its public files, a party would take itself for a new one, and make its records anew.
	secrets, _ := os.ReadDir(j.folder.Path(secretFile(j.party, ""))) // A new party has none.
	if len(secrets) > 0 && j.existing(publicFile(j.party, keysFile)) == nil {
		j.check(fmt.Errorf("%w. If its keys were never shared, delete %s and start again", j.lost(keysFile), j.folder.Secret(j.party, "")))
	}
	switch j.party {
	case App:
		keys.Approver = signers.NewApproverSigner(seed(ApproverFile)).Key()
		if published := j.existing(publicFile(App, keysFile)); published != nil {
			keys.Roots = j.publicKeys(App).Roots // their secrets belong offline by now
		}
		for n := len(keys.Roots) + 1; n <= rootKeys; n++ {
			keys.Roots = append(keys.Roots, signers.NewOfflineSigner(seed(RootKeyFile(n))).Key())
		}
		if j.topology.Accounts == nil {
			jwks, err := account.NewMinter(seed(AccountSeedFile)).JWKS()
			j.check(err)
			j.write(publicFile(App, jwksFile), jwks)
		}
	case Hardware:
		keys.Authority = attester.NewAuthoritySigner(seed(AuthorityFile)).Key()
		if j.hasPrevious(AuthorityFile) {
			keys.PreviousAuthority = attester.NewAuthoritySigner(seed(previous(AuthorityFile))).Key()
		}
	case Operator:
		j.keepDigestKeys(j.digestKeyIDs())
		keys.Log = j.keepLogKey(LogKeyFile)
		if j.hasPrevious(LogKeyFile) {
			keys.PreviousLog = j.keepLogKey(previous(LogKeyFile))
		}
		j.keepAuthority()
		j.registerNewNames()
	case Relays:
		j.keepAuthority()
		j.registerNewNames()
	default:
		keys.Witness = notesign.NewWitnessSigner(string(j.party), seed(WitnessKeyFile)).Key()
		j.keepAuthority()
	}
	// Others rely on what was published, so a lost secret must not be quietly made anew.
	if j.existing(publicFile(j.party, keysFile)) != nil {
		published := j.publicKeys(j.party)
		if len(j.keyFiles) > 0 {
			j.check(fmt.Errorf("%s is missing, though this party's keys were made before: restore it", j.folder.Path(j.keyFiles[0].path)))
		}
		if !keys.continues(published) || keys.revives(published) {
			j.check(j.swapped(keysFile))
		}
	}
	j.writeJSON(publicFile(j.party, keysFile), keys)
}

// checkSecrets refuses secrets that are not those behind the party's public files. It writes nothing.
func (j *job) checkSecrets() {
	j.public(j.party, keysFile)
	trial := &job{folder: j.folder, topology: j.topology, party: j.party, opts: j.opts, development: j.development, err: j.err}
	trial.keys()
	j.check(trial.err)
}

// continues reports whether k has the keys that were published, as its own or as those that a rotation replaces.
func (k publicKeys) continues(published publicKeys) bool {
	return k.Witness == published.Witness && (k.Log == published.Log || k.PreviousLog == published.Log) &&
		(k.Authority == published.Authority || k.PreviousAuthority == published.Authority)
}

// revives reports whether k still has a key that has been retired, as a backup from the middle of a rotation does.
func (k publicKeys) revives(published publicKeys) bool {
	return k.rotating() && !published.rotating() && k.Log == published.Log && k.Authority == published.Authority
}

func (j *job) swapped(name string) error {
	return fmt.Errorf(`the secrets in %s are not those behind %s: restore the right ones. Only "provision rotate" changes a key`,
		j.folder.Secret(j.party, ""), j.folder.Path(publicFile(j.party, name)))
}

func (j *job) publicKeys(p Party) (keys publicKeys) {
	path := j.folder.Path(publicFile(p, keysFile))
	if data := j.public(p, keysFile); data != nil && j.check(config.Decode(path, data, &keys)) && keys.Fleet != j.topology.Fleet {
		j.check(fmt.Errorf("%s is for the fleet %q, not %q", path, keys.Fleet, j.topology.Fleet))
	}
	return keys
}

func (j *job) newLogKey() []byte {
	signer, _, err := note.GenerateKey(rand.Reader, j.origin())
	j.check(err)
	return []byte(signer + "\n")
}

func (j *job) keepLogKey(name string) checkpoint.LogKey {
	text := j.keep(secretFile(Operator, name), j.newLogKey)
	signer, err := notesign.ParseLogSigner(string(text))
	if err != nil {
		j.check(fmt.Errorf("%s: %w", j.folder.Secret(Operator, name), err))
	}
	return signer.Key()
}

// newAuthority returns the content of an authority's secret file: the certificate and the key.
func (j *job) newAuthority() []byte {
	authority, err := authority.New(fmt.Sprintf("%s %s", j.topology.Fleet, j.party))
	if !j.check(err) {
		return nil
	}
	return slices.Concat(authority.CertPEM, authority.KeyPEM)
}

// keepAuthority keeps the party's certificate authority, and publishes it with any other of a rotation.
func (j *job) keepAuthority() {
	current := j.authorityCertificate(caFile, j.keep(secretFile(j.party, caFile), j.newAuthority))
	used := [][]byte{current}
	if pair := j.existing(secretFile(j.party, previous(caFile))); pair != nil {
		used = append(used, j.authorityCertificate(previous(caFile), pair))
	}
	for _, name := range []string{nextCAFile, previous(caFile)} {
		if pair := j.existing(secretFile(j.party, name)); pair != nil {
			current = append(current, j.authorityCertificate(name, pair)...)
		}
	}
	if j.existing(publicFile(j.party, caFile)) != nil && !authoritiesMatch(j.authorities(j.party), used, current) {
		j.check(j.swapped(caFile))
	}
	j.write(publicFile(j.party, caFile), current)
}

// authoritiesMatch compares the published authorities, of which the first issues, with those whose secrets are at hand.
// used are the current one and any previous. Only a retirement, which deletes the secret first, leaves one without its secret.
func authoritiesMatch(published []byte, used [][]byte, held []byte) bool {
	if slices.ContainsFunc(used, func(cert []byte) bool { return !bytes.Contains(published, cert) }) {
		return false
	}
	var issuingSince time.Time
	for block, rest := pem.Decode(published); block != nil; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		text := pem.EncodeToMemory(block)
		switch {
		case err != nil:
			return false
		case issuingSince.IsZero():
			issuingSince = cert.NotBefore
			if !bytes.Contains(slices.Concat(used...), text) {
				return false
			}
		case !bytes.Contains(held, text) && cert.NotBefore.After(issuingSince):
			return false
		}
	}
	return true
}

func (j *job) authorityCertificate(name string, pair []byte) []byte {
	block, _ := pem.Decode(pair)
	if block == nil || block.Type != "CERTIFICATE" {
		j.check(fmt.Errorf("%s does not start with a certificate", j.folder.Secret(j.party, name)))
		return nil
	}
	return pem.EncodeToMemory(block)
}
