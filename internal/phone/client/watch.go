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

// Paid is the kind of a redraw. Package call has the other kinds.
const Paid = call.Paid
