// Package configfile writes the files that package config reads. No phone does that.
package configfile

import (
	"encoding/json"

	"larchmere.example/blindlot/internal/base/durable"
)

// Save durably writes v as indented JSON that only its owner can read.
func Save(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(data, '\n'), 0o600)
}
