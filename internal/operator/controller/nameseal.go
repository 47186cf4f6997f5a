package controller

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// extensionName holds a sealed name, in the one manifest that logs the order. Witnesses then keep it, as they do every entry.
const extensionName manifest.ExtensionType = 36

// paddedName is the longest name that api.CheckName allows. All are sealed at that size.
const paddedName = 40

// Naming is the part of a Config that keeps releases' names.
type Naming struct {
	// NamesKey holds the key that seals them, in hex. It outlives every rotation. Without it no name is logged.
	NamesKey config.Path `json:"names_key,omitempty"`
}

// A nameSeal hides names from the log's readers. The zero nameSeal seals and opens nothing.
type nameSeal struct{ aead cipher.AEAD }

func (n Naming) loadSeal() (nameSeal, error) {
	if n.NamesKey == "" {
		return nameSeal{}, nil
	}
	key, err := config.Secret(n.NamesKey)
	return newNameSeal(key), err
}

func newNameSeal(key [32]byte) nameSeal {
	block, _ := aes.NewCipher(key[:]) // the key has a valid size
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return nameSeal{aead}
}

// seal binds a name to its manifest's index, since a leader of an earlier release copies the extension into later ones.
func (s nameSeal) seal(named *api.Naming, index uint64) []byte {
	if s.aead == nil || named == nil {
		return nil
	}
	plain := make([]byte, len(named.Release)+paddedName)
	copy(plain[copy(plain, named.Release[:]):], named.Name)
	return s.aead.Seal(nil, nil, plain, binary.BigEndian.AppendUint64(nil, index))
}

func (s nameSeal) open(sealed []byte, index uint64) (named api.Naming, ok bool) {
	if s.aead == nil || sealed == nil {
		return named, false
	}
	plain, err := s.aead.Open(nil, nil, sealed, binary.BigEndian.AppendUint64(nil, index))
	named.Name = string(bytes.TrimRight(plain[copy(named.Release[:], plain):], "\x00"))
	return named, err == nil
}
