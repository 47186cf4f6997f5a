// Package rootfile reads a trust root for servers and tools. A phone gets its own from the app.
package rootfile

import (
	"os"

	"larchmere.example/blindlot/internal/base/config/strict"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// Load reads a trust root from its own file or from a device's config.
func Load(path string) (*trustroot.Root, error) {
	file, err := LoadDevice(path)
	if err != nil {
		return nil, err
	}
	return &file.Root, nil
}

// LoadDevice is Load, with any settings that the file has.
func LoadDevice(path string) (file trustroot.Device, _ error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = strict.Decode(path, data, &file)
	}
	return file, err
}
