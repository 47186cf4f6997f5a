package checkpoint

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"larchmere.example/blindlot/internal/verify/sign"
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

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *WitnessKey) UnmarshalText(text []byte) (err error) {
	k.noteKey, err = parseNoteKey(string(text), typeCosignature)
	return err
}

// Verify reports whether c is k's cosignature over a note's text.
func (k WitnessKey) Verify(text []byte, c Cosignature) bool {
	return c.KeyID == k.id && ed25519.Verify(k.public[:], cosignedMessage(text, c.Time), c.Signature[:])
}

// Line returns c as a note's signature line.
func (k WitnessKey) Line(c Cosignature) []byte {
	return k.line(append(binary.BigEndian.AppendUint64(nil, uint64(c.Time)), c.Signature[:]...))
}

func cosignedMessage(text []byte, unix int64) []byte {
	m := append(make([]byte, 0, 48+len(text)), "cosignature/v1\ntime "...)
	return append(append(strconv.AppendInt(m, unix, 10), '\n'), text...)
}

// A LogSigner is a log's private key.
type LogSigner struct {
	key     LogKey
	private ed25519.PrivateKey
}

// NewLogSigner derives a log's key from a secret seed. The name is the log's origin.
func NewLogSigner(name string, seed [32]byte) LogSigner {
	private := ed25519.NewKeyFromSeed(seed[:])
	return LogSigner{LogKey{newNoteKey(name, typeEd25519, private.Public().(ed25519.PublicKey))}, private}
}

// ParseLogSigner parses a note signing key: PRIVATE+KEY+name+hash+base64(algorithm, seed).
func ParseLogSigner(text string) (LogSigner, error) {
	fields := strings.SplitN(strings.TrimSpace(text), "+", 5)
	raw, _ := base64.StdEncoding.DecodeString(fields[len(fields)-1])
	if len(fields) != 5 || len(raw) != 1+ed25519.SeedSize {
		return LogSigner{}, errors.New("not a note signing key")
	}
	return NewLogSigner(fields[2], [32]byte(raw[1:])), nil
}

// Key returns the public half of s.
func (s LogSigner) Key() LogKey { return s.key }

// Sign signs a checkpoint's text.
func (s LogSigner) Sign(text []byte) Signature {
	return Signature{s.key.id, sign.Signature(ed25519.Sign(s.private, text))}
}

// A WitnessSigner is a witness's private key.
type WitnessSigner struct {
	key     WitnessKey
	private ed25519.PrivateKey
}

// NewWitnessSigner derives a witness's key from a secret seed.
func NewWitnessSigner(name string, seed [32]byte) WitnessSigner {
	private := ed25519.NewKeyFromSeed(seed[:])
	return WitnessSigner{WitnessKey{newNoteKey(name, typeCosignature, private.Public().(ed25519.PublicKey))}, private}
}

// Key returns the public half of s.
func (s WitnessSigner) Key() WitnessKey { return s.key }

// Cosign states that text is the largest checkpoint that the witness has seen by now.
func (s WitnessSigner) Cosign(text []byte, now time.Time) Cosignature {
	return Cosignature{s.key.id, now.Unix(), sign.Signature(ed25519.Sign(s.private, cosignedMessage(text, now.Unix())))}
}
