package envelope

import "larchmere.example/blindlot/internal/wire/envelope/layout"

// What the tests in package envelope_test need of the inside.
const (
	EncSize        = encSize
	LengthSize     = layout.LengthSize
	MaxDoubling    = layout.MaxDoubling
	MinRequestRoom = layout.MinRequestRoom
)

var (
	AppendPadded  = layout.AppendPadded
	NewPrivateKey = newPrivateKey
	RequestRoom   = layout.RequestRoom
)

func (o *RequestOpener) Context() Exporter { return o.context }
