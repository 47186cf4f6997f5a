// Package envelope is the format of the inner layer, which only the phone and the
// node that it drew can open: HPKE with MLKEM768-X25519, bound to the seat, the
// node's key and the token. Both directions are padded chunks that end with an
// authenticated last one. docs/protocol/messages.md gives the bytes.
//
// In version 1 an answer is keyed by its envelope, and ends with its connection. In
// version 2 it is keyed by a Secret inside the envelope, and the phone can take it
// up again from any chunk by sending a Resume.
//
// This package is the node's end, and names what package layout has for both. The phone's end is
// package seal, which no node links.
package envelope

import (
	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

//nolint:revive // Package layout describes each.
type (
	Preamble   = layout.Preamble
	Version    = layout.Version
	Header     = layout.Header
	RequestID  = layout.RequestID
	Nonce      = layout.Nonce
	Exporter   = layout.Exporter
	PartID     = layout.PartID
	PartHeader = layout.PartHeader
	PartKey    = layout.PartKey
	Kind       = layout.Kind
	Secret     = layout.Secret
	Handle     = layout.Handle
	Resume     = layout.Resume
	Turn       = layout.Turn
	Kept       = layout.Kept
)

// The sizes, limits and fields of package layout.
const (
	MaxMessage     = layout.MaxMessage
	ResumeSize     = layout.ResumeSize
	V1             = Version(1)
	V2             = layout.V2
	MaxQuestion    = layout.MaxQuestion
	AnswerHeadSize = layout.AnswerHeadSize
	ChunkRoom      = layout.ChunkRoom
	MaxPart        = layout.MaxPart
	KindRead       = layout.KindRead
	KindCancel     = layout.KindCancel
	KindPart       = layout.KindPart
	FieldPrefix    = layout.FieldPrefix
	ChatField      = layout.ChatField
	KeepField      = layout.KeepField
	HistoryField   = layout.HistoryField
	PartField      = layout.PartField
	LingerField    = layout.LingerField
	KeptField      = layout.KeptField
	SecretSize     = layout.SecretSize
)

// Its errors.
var (
	ErrTooLarge     = layout.ErrTooLarge
	ErrPartTooLarge = layout.ErrPartTooLarge
)

// NewSecret returns a random Secret.
func NewSecret() Secret { return layout.NewSecret() }

// The sizes that only readers of envelopes need.
const (
	// HeaderSize is how much of an envelope ParseHeader needs.
	HeaderSize = 1 + 4 + len(nodeid.KeyID{}) + 2
	// encSize is that of an encapsulated MLKEM768-X25519 key.
	encSize = 1120
	// PartHeaderSize is the size of every PartHeader.
	PartHeaderSize = 2 + 4 + len(layout.PartID{}) + 4
	// MaxHistoryParts is how many parts the largest history takes.
	MaxHistoryParts = (layout.MaxQuestion + layout.MaxPart - 1) / layout.MaxPart
	// PartKeySize is the size of an encoded PartKey.
	PartKeySize = layout.SecretSize + len(layout.PartID{}) + 4
	// PreambleSize is the size of every Preamble.
	PreambleSize = layout.SecretSize + PartKeySize
)
