// Package config reads and writes the JSON files that people edit. It is
// strict: an unknown, repeated or mistyped key is an error that names the file
// and the key.
package config

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"time"
	"unicode/utf16"
)

// A Path names a file or folder. Load resolves a relative one against the
// folder of the file that it stands in.
type Path string

// A Duration is written as a string with a unit, such as "10m" or "250ms".
type Duration time.Duration

// Or returns d, or fallback if d was left out.
func (d Duration) Or(fallback time.Duration) time.Duration {
	if d == 0 {
		return fallback
	}
	return time.Duration(d)
}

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

// Load reads the file at path into the struct that v points to, resolves its
// Path fields, and calls its Validate method if it has one.
func Load(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	return decode(path, dir, data, v)
}

// Decode is Load for bytes in memory. Errors begin with name, and Path fields
// stay as they were written.
func Decode(name string, data []byte, v any) error { return decode(name, "", data, v) }

func decode(name, dir string, data []byte, v any) error {
	data, err := Text(data)
	if err == nil {
		err = check(data, reflect.TypeOf(v))
	}
	if err == nil {
		err = json.Unmarshal(data, v)
	}
	if err == nil && dir != "" {
		resolve(reflect.ValueOf(v), dir)
	}
	if validator, ok := v.(interface{ Validate() error }); ok && err == nil {
		err = validator.Validate()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// Text returns a text file's content as UTF-8 with no byte order mark.
func Text(data []byte) ([]byte, error) {
	var order binary.ByteOrder
	switch {
	case bytes.HasPrefix(data, []byte{0xff, 0xfe}):
		order = binary.LittleEndian
	case bytes.HasPrefix(data, []byte{0xfe, 0xff}):
		order = binary.BigEndian
	default:
		return bytes.TrimPrefix(data, []byte("\ufeff")), nil
	}
	if len(data)%2 != 0 {
		return nil, errors.New("the UTF-16 text ends in half a character")
	}
	units := make([]uint16, len(data)/2-1)
	for i := range units {
		units[i] = order.Uint16(data[2+2*i:])
	}
	return []byte(string(utf16.Decode(units))), nil
}

func resolve(v reflect.Value, dir string) {
	switch v.Kind() {
	case reflect.String:
		if p := v.String(); v.Type() == reflect.TypeFor[Path]() && v.CanSet() && p != "" && !filepath.IsAbs(p) {
			v.SetString(filepath.Join(dir, p))
		}
	case reflect.Pointer:
		resolve(v.Elem(), dir)
	case reflect.Struct:
		for i := range v.NumField() {
			resolve(v.Field(i), dir)
		}
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			resolve(v.Index(i), dir)
		}
	case reflect.Map:
		for it := v.MapRange(); v.CanSet() && it.Next(); {
			elem := reflect.New(v.Type().Elem()).Elem()
			elem.Set(it.Value())
			resolve(elem, dir)
			v.SetMapIndex(it.Key(), elem)
		}
	}
}

// Secret reads a file that holds 32 bytes in hex.
func Secret(path Path) ([32]byte, error) {
	if path == "" {
		return [32]byte{}, errors.New("no file is named for a secret key")
	}
	data, err := os.ReadFile(string(path))
	if err != nil {
		return [32]byte{}, err
	}
	secret, err := hex.DecodeString(strings.TrimSpace(string(data)))
	if err != nil || len(secret) != 32 {
		return [32]byte{}, fmt.Errorf("%s: a secret key is 64 hex digits", path)
	}
	return [32]byte(secret), nil
}
