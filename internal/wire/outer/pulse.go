package outer

import "time"

// A request with PulseField set to Pulse asks its relay for a sign of life until the reply begins:
// a "102 Processing" every PulseEvery. The field is one that proxies drop, since some would take
// such a response for the reply.
const (
	PulseField = "Keep-Alive"
	Pulse      = "pulse"
	PulseEvery = 250 * time.Millisecond
)

// A pulse has UploadField set to UploadOpen while the request's body is still arriving.
const (
	UploadField = "Blindlot-Upload"
	UploadOpen  = "open"
)
