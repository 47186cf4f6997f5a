package manifest

import (
	"larchmere.example/blindlot/internal/verify/sign"
)

type approver struct{}

func (approver) Purpose() string { return "blindlot release v1\n" }

type (
	// An ApproverKey verifies the approval of releases.
	ApproverKey = sign.Key[approver]
	// An ApproverSigner approves releases.
	ApproverSigner = sign.Signer[approver]
)

// NewApproverSigner derives an approver's key from a secret seed.
func NewApproverSigner(seed [32]byte) ApproverSigner { return sign.NewSigner[approver](seed) }
