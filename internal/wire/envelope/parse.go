package envelope

import (
	"encoding/binary"

	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/problem"
)

// MaxRequestSize bounds an envelope.
var MaxRequestSize = RequestSize(MaxMessage)

var errResume = problem.New(problem.Malformed, "the message does not start with a resume")

// ParseHeader decodes the first HeaderSize bytes of an envelope of either version.
func ParseHeader(request []byte) (Header, error) {
	if len(request) > 0 && request[0] != byte(V1) && request[0] != byte(V2) {
		return Header{}, errVersion(request[0])
	}
	if len(request) < HeaderSize {
		return Header{}, chunk.ErrTruncated
	}
	// The flags are room to grow. None is defined, and any would mark a device.
	if flags := binary.BigEndian.Uint16(request[HeaderSize-2:]); flags != 0 {
		return Header{}, problem.New(problem.UpdateApp, "the envelope has unknown flags %#04x", flags)
	}
	return Header{Version: Version(request[0]), Seat: nodeid.Seat(binary.BigEndian.Uint32(request[1:])), KeyID: nodeid.KeyID(request[5:])}, nil
}

func errVersion(v byte) error {
	return problem.New(problem.UpdateApp, "the message has version %d, which is not known here", v)
}

// ParseResume decodes the first ResumeSize bytes of a message.
func ParseResume(message []byte) (Resume, error) {
	switch {
	case len(message) > 0 && message[0] != byte(V2):
		return Resume{}, errVersion(message[0])
	case len(message) < ResumeSize:
		return Resume{}, chunk.ErrTruncated
	case Kind(message[1]) > KindCancel || message[6]&^layout.FlagPatient != 0:
		return Resume{}, errResume
	}
	return Resume{
		Kind:    Kind(message[1]),
		Seat:    nodeid.Seat(binary.BigEndian.Uint32(message[2:])),
		Patient: message[6] == layout.FlagPatient,
		Handle:  Handle(message[7:]),
		Counter: binary.BigEndian.Uint32(message[23:]),
		Offset:  binary.BigEndian.Uint32(message[27:]),
		Nonce:   Nonce(message[31:]),
		Proof:   [16]byte(message[47:]),
	}, nil
}

func parsePreamble(p *[PreambleSize]byte) Preamble {
	return Preamble{Secret: Secret(p[:]), Part: ParsePartKey(p[SecretSize:])}
}

// ParsePartKey decodes the first PartKeySize bytes of p.
func ParsePartKey(p []byte) PartKey {
	return PartKey{Key: Secret(p), ID: PartID(p[SecretSize:]), At: binary.BigEndian.Uint32(p[PartKeySize-4:])}
}

// RequestSize returns the sealed size of a request with n bytes of plaintext.
func RequestSize(n int) int {
	return HeaderSize + encSize + layout.PaddedSize(layout.RequestRoom(n))
}
