package memo

import (
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/codec"
)

const extensionKeyDebt manifest.ExtensionType = 43

// KeyDebt returns when the token keys so far would have ended, had each served its least lifetime. Phones keep such a
// time of their own, which is no later, and refuse a new key while it is over manifest.KeysAhead lifetimes away.
// It is zero unless stand-ins have put it beyond the promise of the key in use.
func KeyDebt(m *manifest.Manifest) (until time.Time) {
	s := cryptobyte.String(m.Extension(extensionKeyDebt))
	codec.ReadTime(&s, &until)
	return until
}

// SetKeyDebt sets what KeyDebt returns.
func SetKeyDebt(m *manifest.Manifest, until time.Time) {
	var b cryptobyte.Builder
	if !until.IsZero() {
		codec.AddTime(&b, until)
	}
	m.SetExtension(extensionKeyDebt, b.BytesOrPanic())
}
