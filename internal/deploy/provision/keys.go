package provision

import (
	"crypto/rand"
	"encoding/pem"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/note"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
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
	switch j.party {
	case App:
		keys.Approver = manifest.NewApproverSigner(seed(ApproverFile)).Key()
		if published := j.existing(publicFile(App, keysFile)); published != nil {
			keys.Roots = j.publicKeys(App).Roots // their secrets belong offline by now
		}
		for n := len(keys.Roots) + 1; n <= rootKeys; n++ {
			keys.Roots = append(keys.Roots, manifest.NewOfflineSigner(seed(RootKeyFile(n))).Key())
		}
		if j.topology.Accounts == nil {
			jwks, err := account.NewMinter(seed(AccountSeedFile)).JWKS()
			j.check(err)
			j.write(publicFile(App, jwksFile), jwks)
		}
	case Hardware:
		keys.Authority = attest.NewAuthoritySigner(seed(AuthorityFile)).Key()
		if j.hasPrevious(AuthorityFile) {
			keys.PreviousAuthority = attest.NewAuthoritySigner(seed(previous(AuthorityFile))).Key()
		}
	case Operator:
		seed(DigestKeyFile)
		keys.Log = j.keepLogKey(LogKeyFile)
		if j.hasPrevious(LogKeyFile) {
			keys.PreviousLog = j.keepLogKey(previous(LogKeyFile))
		}
		j.keepAuthority()
	case Relays:
		j.keepAuthority()
	default:
		keys.Witness = checkpoint.NewWitnessSigner(string(j.party), seed(WitnessKeyFile)).Key()
		j.keepAuthority()
	}
	// Others rely on what was published, so a lost secret must not be quietly made anew.
	if j.existing(publicFile(j.party, keysFile)) != nil {
		if j.publicKeys(j.party); len(j.keyFiles) > 0 {
			j.check(fmt.Errorf("%s is missing, though this party's keys were made before: restore it", j.folder.Path(j.keyFiles[0].path)))
		}
	}
	j.writeJSON(publicFile(j.party, keysFile), keys)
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
	signer, err := checkpoint.ParseLogSigner(string(text))
	if err != nil {
		j.check(fmt.Errorf("%s: %w", j.folder.Secret(Operator, name), err))
	}
	return signer.Key()
}

// keepAuthority keeps the party's certificate authority. Its secret file holds the certificate and the key.
func (j *job) keepAuthority() {
	pair := j.keep(secretFile(j.party, caFile), func() []byte {
		authority, err := mtls.NewAuthority(fmt.Sprintf("%s %s", j.topology.Fleet, j.party))
		if !j.check(err) {
			return nil
		}
		return slices.Concat(authority.CertPEM, authority.KeyPEM)
	})
	if block, _ := pem.Decode(pair); block != nil && block.Type == "CERTIFICATE" {
		j.write(publicFile(j.party, caFile), pem.EncodeToMemory(block))
	} else {
		j.check(fmt.Errorf("%s does not start with a certificate", j.folder.Secret(j.party, caFile)))
	}
}
