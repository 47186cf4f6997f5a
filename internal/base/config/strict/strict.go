// Package strict decodes JSON that people edit. It is the part of package config that a phone needs, and reads no file.
package strict

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
)

// A Duration is written as a string with a unit, such as "10m" or "250ms".
type Duration time.Duration

// Or returns d, or fallback if d was left out.
func (d Duration) Or(fallback time.Duration) time.Duration { return cmp.Or(time.Duration(d), fallback) }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	v, err := time.ParseDuration(string(text))
	if err != nil || v < 0 {
		return fmt.Errorf("%q is not a duration such as \"10m\" or \"250ms\"", text)
	}
	*d = Duration(v)
	return nil
}

// Decode fills the struct that v points to, and calls its Validate method if it has one. Errors begin with name.
// It refuses a key that is unknown, stands twice or is in another case.
func Decode(name string, data []byte, v any) error {
	return DecodeWith(name, data, v, func(data []byte) error {
		err := json.Unmarshal(data, v, json.RejectUnknownMembers(true))
		wrong, ok := errors.AsType[*json.SemanticError](err)
		if !ok || wrong.JSONPointer == "" {
			return err
		}
		key := strings.ReplaceAll(string(wrong.JSONPointer[1:]), "/", ".")
		if errors.Is(err, json.ErrUnknownName) {
			return fmt.Errorf("unknown key %q", key)
		}
		return fmt.Errorf("key %q: %w", key, cmp.Or(wrong.Err, fmt.Errorf("want the type %v", wrong.GoType)))
	})
}

// DecodeWith is Decode with another way to fill v from the text.
func DecodeWith(name string, data []byte, v any, fill func(text []byte) error) error {
	data, err := Text(data)
	if err == nil {
		err = fill(data)
	}
	if validator, ok := v.(interface{ Validate() error }); ok && err == nil {
		err = validator.Validate()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// Text returns a text file's content as UTF-8 with no byte order mark. If the file is neither UTF-8 nor UTF-16, it returns
// an error, and beside it the content with each bad sequence replaced, for callers that read only the ASCII in it.
func Text(data []byte) ([]byte, error) {
	var order binary.ByteOrder
	switch {
	case bytes.HasPrefix(data, []byte{0xff, 0xfe}):
		order = binary.LittleEndian
	case bytes.HasPrefix(data, []byte{0xfe, 0xff}):
		order = binary.BigEndian
	default:
		data = bytes.TrimPrefix(data, []byte("\ufeff"))
		if line := slices.IndexFunc(bytes.Split(data, []byte("\n")), func(l []byte) bool { return !utf8.Valid(l) }); line >= 0 {
			return []byte(string(bytes.Runes(data))), fmt.Errorf("line %d is not UTF-8; save the file as UTF-8", line+1)
		}
		return data, nil
	}
	units := make([]uint16, len(data)/2-1)
	for i := range units {
		units[i] = order.Uint16(data[2+2*i:])
	}
	text := utf16.Decode(units)
	if len(data)%2 != 0 || !slices.Equal(utf16.Encode(text), units) {
		return []byte(string(text)), errors.New("the UTF-16 text holds half a character")
	}
	return []byte(string(text)), nil
}
