package envelope

// What the tests in package envelope_test need of the inside.
const (
	EncSize        = encSize
	LengthSize     = lengthSize
	MaxDoubling    = maxDoubling
	MinRequestRoom = minRequestRoom
)

var (
	AppendPadded  = appendPadded
	NewPrivateKey = newPrivateKey
	RequestRoom   = requestRoom
)

func (o *RequestOpener) Context() Exporter { return o.context }
