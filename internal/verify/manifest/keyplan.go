package manifest

import (
	"crypto/sha256"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/codec"
)

// ExtensionKeyPlan holds the KeyPlan.
const ExtensionKeyPlan ExtensionType = 16

// MaxComingKeys is the most token keys that a manifest names ahead of time.
const MaxComingKeys = 14

// A KeyTag is the last eight bytes of the SHA-256 of a public key's encoding. For a
// token key it is the end of the key's ID.
//
// A tag is short so that views stay small. An operator who finds two keys with one
// tag gains nothing, because a token leaves a phone only once a manifest lists its
// whole key.
type KeyTag [8]byte

// TagOf returns the tag of an encoded public key.
func TagOf(public []byte) KeyTag {
	sum := sha256.Sum256(public)
	return KeyTag(sum[len(sum)-len(KeyTag{}):])
}

// A ComingKey names the token key of an epoch that has not begun. Issuers give its
// public key, and sign under it already. Its tokens can be spent once it is the
// manifest's Token. The key of an epoch never changes once it is named, though an
// epoch whose key is lost or stolen may be skipped.
type ComingKey struct {
	Epoch uint32
	Tag   KeyTag
}

// A KeyPlan is what a phone reads of what will become of the keys. Package amend has the rest.
type KeyPlan struct {
	// Coming holds consecutive epochs, all later than the manifest's Token.
	Coming []ComingKey
}

// KeyPlan returns the manifest's plan, which is zero if it has none that can be read.
func (m *Manifest) KeyPlan() (plan KeyPlan) {
	s := cryptobyte.String(m.Extension(ExtensionKeyPlan))
	const forServers = 1 + 4
	var first uint32
	var tags []KeyTag
	readTag := func(s *cryptobyte.String, tag *KeyTag) bool { return s.CopyBytes(tag[:]) }
	// Bytes after the tags are room to grow.
	if !s.Skip(forServers) || !s.ReadUint32(&first) || !codec.ReadList(&s, &tags, readTag) {
		return KeyPlan{}
	}
	for i, tag := range tags[:min(len(tags), MaxComingKeys)] {
		if epoch := first + uint32(i); epoch > m.Token.Epoch && epoch >= first {
			plan.Coming = append(plan.Coming, ComingKey{epoch, tag})
		}
	}
	return plan
}

// Find returns the coming key that has the given encoding, if the plan names it.
func (p KeyPlan) Find(public []byte) (ComingKey, bool) {
	tag := TagOf(public)
	i := slices.IndexFunc(p.Coming, func(k ComingKey) bool { return k.Tag == tag })
	if i < 0 {
		return ComingKey{}, false
	}
	return p.Coming[i], true
}
