package evidence

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
)

// A Kind is a vendor's format of report.
type Kind uint8

// The kinds.
const (
	SEVSNP Kind = 1 + iota
	TDX
)

var kindNames = map[Kind]string{SEVSNP: "sev-snp", TDX: "tdx"}

// String returns "sev-snp" or "tdx", or nothing for a kind that is not known.
func (k Kind) String() string { return kindNames[k] }

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Kind) UnmarshalText(text []byte) error {
	for kind, name := range kindNames {
		if name == string(text) {
			*k = kind
			return nil
		}
	}
	return errors.New("the kinds of hardware are sev-snp and tdx")
}

// MaxChipID bounds a chip's ID, in bytes.
const MaxChipID = 64

// A Chip is one processor. Its text form is its kind, a colon, and its ID in hex. The zero Chip is none.
type Chip struct {
	Kind Kind
	// ID holds the bytes that the vendor has certified: AMD's hardware ID, or Intel's PPID.
	ID string
}

// Valid reports whether c could be a chip.
func (c Chip) Valid() bool { return c.Kind.String() != "" && c.ID != "" && len(c.ID) <= MaxChipID }

func (c Chip) String() string {
	if c == (Chip{}) {
		return ""
	}
	return fmt.Sprintf("%s:%x", c.Kind, c.ID)
}

// MarshalText implements encoding.TextMarshaler.
func (c Chip) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Chip) UnmarshalText(text []byte) error {
	kind, digits, _ := strings.Cut(string(text), ":")
	id, err := hex.DecodeString(digits)
	if c.ID = string(id); err != nil || c.Kind.UnmarshalText([]byte(kind)) != nil || !c.Valid() {
		return errors.New("a chip is sev-snp or tdx, a colon, and its ID in hex")
	}
	return nil
}
