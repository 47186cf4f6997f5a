// Package nodeid names a node and its key. It is all that the attested node
// needs of the packages that verify, and it imports none of them.
package nodeid

import "crypto/sha256"

// MaxBundleSize bounds a seat's bundle, so that all can be padded to one size.
const MaxBundleSize = 2212

// MaxHardwareBundleSize does the same in a fleet whose bundles hold a chip's report.
const MaxHardwareBundleSize = 5412

// A Seat is one physical machine's number, from 0. Numbers are never reused.
type Seat uint32

// A KeyID tells a node which of its keys a request is sealed to.
type KeyID [8]byte

// KeyIDOf returns the ID of a node's HPKE public key.
func KeyIDOf(hpkePublicKey []byte) KeyID {
	sum := sha256.Sum256(hpkePublicKey)
	return KeyID(sum[:])
}
