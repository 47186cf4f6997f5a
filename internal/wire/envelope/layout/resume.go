package layout

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"larchmere.example/blindlot/internal/verify/nodeid"
)

// A Kind is the second byte of a version 2 message.
type Kind byte

// The kinds of message.
const (
	// KindRead asks for an answer's chunks. An envelope may follow.
	KindRead Kind = iota
	// KindCancel stops an answer.
	KindCancel
	// KindPart carries a Part of a question ahead of its envelope.
	KindPart
)

// A Secret is drawn by the phone, once for each question and seat. It travels only
// inside envelopes.
type Secret [32]byte

// A Handle names a question at its node. It shows nothing of the Secret.
type Handle [16]byte

// NewSecret returns a random Secret.
func NewSecret() (s Secret) {
	rand.Read(s[:])
	return s
}

// Export implements Exporter.
func (s *Secret) Export(label string, length int) ([]byte, error) {
	return hkdf.Expand(sha256.New, s[:], label, length)
}

// tag returns the first half of an HMAC under the Secret. Its labels begin
// differently from those of Export.
func (s *Secret) tag(label string, message []byte) [16]byte {
	mac := hmac.New(sha256.New, s[:])
	mac.Write(append([]byte(label), message...))
	return [16]byte(mac.Sum(nil))
}

// Handle returns the question's handle.
func (s *Secret) Handle() Handle { return s.tag("handle", nil) }

// Proof returns what r must carry as its Proof. It covers all of r's other fields.
func (s *Secret) Proof(r Resume) [16]byte {
	return s.tag("proof", r.appendFields(make([]byte, 0, ResumeSize)))
}

// A Resume starts every message that a phone sends about a question, the first
// included. A gateway can read it, and can neither alter nor forge it.
type Resume struct {
	// Kind is KindRead or KindCancel.
	Kind Kind
	Seat nodeid.Seat
	// Patient says that the question will not move to another seat, and would rather
	// join a long queue than hear that the node is busy.
	Patient bool
	Handle  Handle
	// Counter rises with each message, from 1. A node obeys only a higher one.
	Counter uint32
	// Offset is the number of the first chunk that is wanted, from 0.
	Offset uint32
	// Nonce names the answer that is wanted. It is zero until the phone has a chunk.
	Nonce Nonce
	Proof [16]byte
}

// ResumeSize is the size of every Resume.
const ResumeSize = 2 + 4 + 1 + len(Handle{}) + 4 + 4 + len(Nonce{}) + 16

// FlagPatient encodes Resume.Patient.
const FlagPatient = 1

func (r Resume) appendFields(dst []byte) []byte {
	var flags byte
	if r.Patient {
		flags |= FlagPatient
	}
	dst = binary.BigEndian.AppendUint32(append(dst, byte(V2), byte(r.Kind)), uint32(r.Seat))
	dst = append(append(dst, flags), r.Handle[:]...)
	dst = binary.BigEndian.AppendUint32(dst, r.Counter)
	dst = binary.BigEndian.AppendUint32(dst, r.Offset)
	return append(dst, r.Nonce[:]...)
}

// Append appends the encoding of r.
func (r Resume) Append(dst []byte) []byte { return append(r.appendFields(dst), r.Proof[:]...) }

// A Preamble starts the plaintext of a version 2 envelope. The binary HTTP request follows.
type Preamble struct {
	Secret Secret
	// Part is zero unless some of the request's content has travelled ahead.
	Part PartKey
}

// Append appends the encoding of p.
func (p Preamble) Append(dst []byte) []byte {
	return p.Part.append(append(dst, p.Secret[:]...))
}
