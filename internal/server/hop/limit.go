package hop

import (
	"encoding/binary"
	"errors"
)

// FrameLimit is the type of the link's frame that takes a Limit to a relay. It has no stream.
const FrameLimit = 12

// A Limit is the number of open streams, on all of a relay's links to one gateway, from which the relay sends it no new question.
type Limit uint32

// NoLimit is the Limit of a gateway that has room.
const NoLimit Limit = 0

// Append appends the payload of a FrameLimit.
func (l Limit) Append(dst []byte) []byte { return binary.BigEndian.AppendUint32(dst, uint32(l)) }

// ParseLimit decodes the payload of a FrameLimit.
func ParseLimit(p []byte) (Limit, error) {
	if len(p) != 4 {
		return NoLimit, errors.New("hop: malformed limit")
	}
	return Limit(binary.BigEndian.Uint32(p)), nil
}
