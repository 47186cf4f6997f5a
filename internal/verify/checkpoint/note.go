package checkpoint

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/checkpoint/treehead"
	"larchmere.example/blindlot/internal/verify/sign"
)

// MaxNoteSize bounds a checkpoint in note form. It has room for the 16 post-quantum
// signatures that every verifier must take.
const MaxNoteSize = 128 << 10

// A Note is a parsed checkpoint note. Nothing in it is verified.
type Note struct {
	Origin string
	// Text is the signed body. It is longer than Tree.Text if it has extension lines.
	Text []byte
	// Cosigned holds the signature lines that have the size of an Ed25519
	// signature or cosignature. Others are ignored.
	Cosigned
}

// ParseNote parses a C2SP checkpoint.
func ParseNote(data []byte) (*Note, error) {
	// With no verifiers, Open returns every well-formed note inside its error.
	var parsed *note.UnverifiedNoteError
	if len(data) > MaxNoteSize {
		return nil, errors.New("checkpoint is too large")
	}
	if _, err := note.Open(data, nil); !errors.As(err, &parsed) {
		return nil, errors.New("checkpoint is not a signed note")
	}
	lines := strings.Split(strings.TrimSuffix(parsed.Note.Text, "\n"), "\n")
	if len(lines) < 3 || slices.Contains(lines, "") {
		return nil, errors.New("checkpoint needs an origin, a size and a root, and no empty line")
	}
	n := &Note{Origin: lines[0], Text: []byte(parsed.Note.Text)}
	var sizeErr, rootErr error
	n.Size, sizeErr = strconv.ParseUint(lines[1], 10, 64)
	n.Root, rootErr = tlog.ParseHash(lines[2])
	if sizeErr != nil || rootErr != nil || n.Size > MaxSize || !bytes.HasPrefix(n.Text, n.Tree.Text(n.Origin)) {
		return nil, errors.New("checkpoint has a malformed size or root")
	}
	for _, s := range parsed.Note.UnverifiedSigs {
		raw, _ := base64.StdEncoding.DecodeString(s.Base64) // Open has checked it
		switch raw = raw[4:]; {
		case len(raw) == len(sign.Signature{}):
			n.Signatures = append(n.Signatures, Signature{KeyID: s.Hash, Signature: sign.Signature(raw)})
		case len(raw) == 8+len(sign.Signature{}) && binary.BigEndian.Uint64(raw) <= treehead.MaxTime:
			n.Cosignatures = append(n.Cosignatures, Cosignature{KeyID: s.Hash, Time: int64(binary.BigEndian.Uint64(raw)), Signature: sign.Signature(raw[8:])})
		}
	}
	if len(n.Signatures) > MaxSignatures || len(n.Cosignatures) > MaxSignatures {
		return nil, errors.New("checkpoint has too many signatures")
	}
	return n, nil
}
