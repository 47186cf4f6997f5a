package gpu

import (
	"bytes"
	"crypto/sha512"

	"golang.org/x/crypto/cryptobyte"
)

// A report is SPDM 1.1's GET_MEASUREMENTS request and its response (DMTF DSP0274), parsed and not verified.
type report struct {
	signed, signature []byte
	nonce             [32]byte
	// firmware is the digest of the firmware that signed. Switches leave it out.
	firmware     []byte
	measurements map[uint8]Measurement
}

const (
	// requestHead asks for every measurement, with a signature.
	requestHead, responseHead = "\x11\xe0\x01\xff", "\x11\x60"
	signatureSize             = 96
	// fieldFirmware is the type of NVIDIA's FWID, among the response's opaque data.
	fieldFirmware = 20
)

// IsReport tells a device's report from a processor's.
func IsReport(data []byte) bool { return bytes.HasPrefix(data, []byte(requestHead)) }

func parseReport(data []byte) (r report, ok bool) {
	const slot, parametersAndCount = 1, 3
	s := cryptobyte.String(data)
	var head []byte
	var measurements, opaque cryptobyte.String
	ok = IsReport(data) && s.Skip(len(requestHead)) && s.CopyBytes(r.nonce[:]) && s.Skip(slot) &&
		s.ReadBytes(&head, len(responseHead)) && string(head) == responseHead && s.Skip(parametersAndCount) &&
		readSized(&s, 3, &measurements) && s.Skip(len(r.nonce)) && readSized(&s, 2, &opaque) && len(s) == signatureSize
	r.signed, r.signature = data[:len(data)-len(s)], s
	if ok {
		r.measurements, ok = parseMeasurements(measurements)
	}
	for ok && !opaque.Empty() {
		var kind int
		var value cryptobyte.String
		if ok = readNumber(&opaque, 2, &kind) && readSized(&opaque, 2, &value); ok && kind == fieldFirmware {
			r.firmware, ok = value, len(value) == sha512.Size384
		}
	}
	return r, ok
}

// parseMeasurements reads blocks in DMTF's format, and keeps those that are digests of SHA-384. No index may stand twice.
func parseMeasurements(s cryptobyte.String) (all map[uint8]Measurement, ok bool) {
	const formatDMTF, rawBit = 1, 0x80
	all = map[uint8]Measurement{}
	var seen [256]bool
	for !s.Empty() {
		var index, format, kind uint8
		var block, value cryptobyte.String
		if !s.ReadUint8(&index) || !s.ReadUint8(&format) || !readSized(&s, 2, &block) || seen[index] {
			return nil, false
		}
		seen[index] = true
		if format == formatDMTF && block.ReadUint8(&kind) && kind&rawBit == 0 && readSized(&block, 2, &value) && len(value) == len(Measurement{}) {
			all[index] = Measurement(value)
		}
	}
	return all, true
}

// readNumber reads a little-endian number of at most three bytes.
func readNumber(s *cryptobyte.String, size int, n *int) bool {
	var b [3]byte
	ok := s.CopyBytes(b[:size])
	*n = int(b[0]) | int(b[1])<<8 | int(b[2])<<16
	return ok
}

func readSized(s *cryptobyte.String, lengthSize int, field *cryptobyte.String) bool {
	var n int
	return readNumber(s, lengthSize, &n) && s.ReadBytes((*[]byte)(field), n)
}
