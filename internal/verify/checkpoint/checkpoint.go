// Package checkpoint holds a log's signed tree heads, both as notes (C2SP
// tlog-checkpoint and tlog-cosignature) and in the compact binary form that
// phones fetch. The two forms carry the same signatures.
//
// A phone links only package treehead, which has the compact form and the keys.
package checkpoint

import "larchmere.example/blindlot/internal/verify/checkpoint/treehead"

//nolint:revive // Package treehead describes these.
type (
	Tree        = treehead.Tree
	Signature   = treehead.Signature
	Cosignature = treehead.Cosignature
	Cosigned    = treehead.Cosigned
	LogKey      = treehead.LogKey
	WitnessKey  = treehead.WitnessKey
)

// The bounds of a checkpoint.
const (
	MaxSize       = treehead.MaxSize
	MaxSignatures = treehead.MaxSignatures
)

// Package treehead describes these.
var (
	ValidName       = treehead.ValidName
	NewLogKey       = treehead.NewLogKey
	NewWitnessKey   = treehead.NewWitnessKey
	CosignedMessage = treehead.CosignedMessage
)
