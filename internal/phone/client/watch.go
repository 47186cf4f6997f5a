package client

import "larchmere.example/blindlot/internal/phone/call"

//nolint:revive // Package call describes a Watcher and what it is told.
type (
	Watcher = call.Watcher
	View    = call.View
	Draw    = call.Draw
	Seal    = call.Seal
	Message = call.Message
	Outcome = call.Outcome
)

// The ways to come by a seat.
const (
	Free       = call.Free
	Prepared   = call.Prepared
	Ahead      = call.Ahead
	Paid       = call.Paid
	Remembered = call.Remembered
	LaterTurn  = call.LaterTurn
)
