// Package signers has the private halves of the keys that package manifest verifies with.
package signers

import (
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/sign/signing"
)

// An ApproverSigner approves releases.
type ApproverSigner = signing.Signer[manifest.Releasing]

// NewApproverSigner derives an approver's key from a secret seed.
func NewApproverSigner(seed [32]byte) ApproverSigner {
	return signing.NewSigner[manifest.Releasing](seed)
}

// An OfflineSigner is the private half of an OfflineKey.
type OfflineSigner = signing.Signer[manifest.Succeeding]

// NewOfflineSigner derives an offline key from a secret seed.
func NewOfflineSigner(seed [32]byte) OfflineSigner {
	return signing.NewSigner[manifest.Succeeding](seed)
}
