// Package config reads and writes the JSON files that people edit. It is
// strict: an unknown, repeated or mistyped key is an error that names the file
// and the key.
package config

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"larchmere.example/blindlot/internal/base/config/strict"
)

// A Path names a file or folder. Load resolves a relative one against the
// folder of the file that it stands in.
type Path string

// A Duration is written as a string with a unit, such as "10m" or "250ms".
type Duration = strict.Duration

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
	return strict.DecodeWith(path, data, v, func(text []byte) error {
		defer resolve(reflect.ValueOf(v), dir)
		return fill(text, v)
	})
}

// Decode is Load for bytes in memory. Errors begin with name, and Path fields
// stay as they were written.
func Decode(name string, data []byte, v any) error {
	return strict.DecodeWith(name, data, v, func(text []byte) error { return fill(text, v) })
}

// fill differs from strict.Decode in its errors, which list the known keys, and in taking every type that encoding/json does.
func fill(text []byte, v any) error {
	if err := check(text, v); err != nil {
		return err
	}
	return json.Unmarshal(text, v)
}

// Text returns a text file's content as UTF-8 with no byte order mark.
func Text(data []byte) ([]byte, error) { return strict.Text(data) }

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
