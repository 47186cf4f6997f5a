package treehead

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Signature types of the C2SP signed-note specification.
const (
	typeEd25519     = 0x01
	typeCosignature = 0x04
)

// noteKey is a named public key. Its text form is a C2SP verifier key.
type noteKey struct {
	name   string
	kind   byte
	id     uint32
	public [ed25519.PublicKeySize]byte
}

func newNoteKey(name string, kind byte, public []byte) noteKey {
	sum := sha256.Sum256(append(append([]byte(name), '\n', kind), public...))
	return noteKey{name, kind, binary.BigEndian.Uint32(sum[:]), [ed25519.PublicKeySize]byte(public)}
}

func parseNoteKey(text string, kind byte) (noteKey, error) {
	name, rest, _ := strings.Cut(text, "+")
	_, encoded, _ := strings.Cut(rest, "+")
	raw, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(raw) != 1+ed25519.PublicKeySize || !ValidName(name) {
		return noteKey{}, fmt.Errorf("%q is not a verifier key of the form name+id+key", text)
	}
	if raw[0] != kind {
		return noteKey{}, fmt.Errorf("key %q has signature type %d, want %d", name, raw[0], kind)
	}
	k := newNoteKey(name, kind, raw[1:])
	if k.String() != text {
		return noteKey{}, fmt.Errorf("key %q has the wrong ID", name)
	}
	return k, nil
}

// ValidName reports whether name can name a log or a witness in a signed note.
func ValidName(name string) bool {
	return name != "" && utf8.ValidString(name) && !strings.ContainsFunc(name, func(r rune) bool {
		return r == '+' || unicode.IsSpace(r) || unicode.IsControl(r)
	})
}

// Name returns the name in the key's signature lines.
func (k noteKey) Name() string { return k.name }

// KeyHash returns the key's ID.
func (k noteKey) KeyHash() uint32 { return k.id }

// Public returns the bare Ed25519 key.
func (k noteKey) Public() [ed25519.PublicKeySize]byte { return k.public }

func (k noteKey) String() string {
	return fmt.Sprintf("%s+%08x+%s", k.name, k.id, base64.StdEncoding.EncodeToString(append([]byte{k.kind}, k.public[:]...)))
}

// MarshalText implements encoding.TextMarshaler.
func (k noteKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// line returns a note's signature line for sig.
func (k noteKey) line(sig []byte) []byte {
	raw := append(binary.BigEndian.AppendUint32(nil, k.id), sig...)
	return []byte("— " + k.name + " " + base64.StdEncoding.EncodeToString(raw) + "\n")
}

// A LogKey verifies a log's signatures. It is a note.Verifier.
type LogKey struct{ noteKey }

// NewLogKey names a log's public key. The name is the log's origin.
func NewLogKey(name string, public ed25519.PublicKey) LogKey {
	return LogKey{newNoteKey(name, typeEd25519, public)}
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *LogKey) UnmarshalText(text []byte) (err error) {
	k.noteKey, err = parseNoteKey(string(text), typeEd25519)
	return err
}

// Verify reports whether sig is k's signature over a note's text.
func (k LogKey) Verify(text, sig []byte) bool {
	return ed25519.Verify(k.public[:], text, sig)
}

// Line returns s as a note's signature line.
func (k LogKey) Line(s Signature) []byte { return k.line(s.Signature[:]) }

// A WitnessKey verifies a witness's cosignatures.
type WitnessKey struct{ noteKey }

// NewWitnessKey names a witness's public key.
func NewWitnessKey(name string, public ed25519.PublicKey) WitnessKey {
	return WitnessKey{newNoteKey(name, typeCosignature, public)}
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *WitnessKey) UnmarshalText(text []byte) (err error) {
	k.noteKey, err = parseNoteKey(string(text), typeCosignature)
	return err
}

// Verify reports whether c is k's cosignature over a note's text.
func (k WitnessKey) Verify(text []byte, c Cosignature) bool {
	return c.KeyID == k.id && ed25519.Verify(k.public[:], CosignedMessage(text, c.Time), c.Signature[:])
}

// Line returns c as a note's signature line.
func (k WitnessKey) Line(c Cosignature) []byte {
	return k.line(append(binary.BigEndian.AppendUint64(nil, uint64(c.Time)), c.Signature[:]...))
}

// CosignedMessage returns what a witness signs for a note's text at a time.
func CosignedMessage(text []byte, unix int64) []byte {
	return fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", unix, text)
}
