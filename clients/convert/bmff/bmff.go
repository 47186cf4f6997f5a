// Package bmff reads the boxes of ISO's base media file format, in which both HEIC and M4A are stored.
package bmff

import "encoding/binary"

// A Box has a name of four letters, and a body that may hold more boxes.
type Box struct {
	Name string
	Body []byte
	// Cut says that the box claims more bytes than there are.
	Cut bool
}

// Boxes lists the boxes in data. It stops at bytes that are no box.
func Boxes(data []byte) (boxes []Box) {
	for len(data) >= 8 {
		size, head := uint64(binary.BigEndian.Uint32(data)), uint64(8)
		if size == 1 && len(data) >= 16 {
			size, head = binary.BigEndian.Uint64(data[8:]), 16
		} else if size == 0 {
			size = uint64(len(data))
		}
		if size < head {
			break
		}
		end := min(size, uint64(len(data)))
		boxes, data = append(boxes, Box{string(data[4:8]), data[head:end], end < size}), data[end:]
	}
	return boxes
}

// All returns the bodies of the boxes at a path of names.
func All(data []byte, path ...string) (bodies [][]byte) {
	if len(path) == 0 {
		return [][]byte{data}
	}
	for _, box := range Boxes(data) {
		if box.Name == path[0] {
			bodies = append(bodies, All(box.Body, path[1:]...)...)
		}
	}
	return bodies
}

// Open returns the fields of the first box at a path, which must be of the kind that starts with a version and flags.
func Open(data []byte, path ...string) *Fields {
	f := &Fields{}
	if bodies := All(data, path...); len(bodies) > 0 {
		f.Rest = bodies[0]
	}
	f.Version, f.Flags = f.Take(1), f.Take(3)
	return f
}

// Fields reads the numbers of a box in turn.
type Fields struct {
	Version, Flags uint64
	Rest           []byte
	// Short says that a read went past the end, or that there is no such box.
	Short bool
}

// Take returns the number in the next bytes, and 0 past the end.
func (f *Fields) Take(size uint64) (number uint64) {
	if size > uint64(len(f.Rest)) {
		f.Rest, f.Short = nil, true
		return 0
	}
	for _, b := range f.Rest[:size] {
		number = number<<8 | uint64(b)
	}
	f.Rest = f.Rest[size:]
	return number
}

// TakeWide takes a number that has twice its usual size from a version of the box on.
func (f *Fields) TakeWide(size, fromVersion uint64) uint64 {
	if f.Version >= fromVersion {
		size *= 2
	}
	return f.Take(size)
}
