// Package rootfile reads a trust root for servers and tools. A phone gets its own from the app.
package rootfile

import (
	"os"

	"larchmere.example/blindlot/internal/base/config/strict"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// Load reads a trust root from its own file or from a device's config.
func Load(path string) (*trustroot.Root, error) {
	var file struct {
		trustroot.Root
		AccountToken string          `json:"account_token"`
		Regions      []string        `json:"regions"`
		Linger       strict.Duration `json:"linger"`
	}
	data, err := os.ReadFile(path)
	if err == nil {
		err = strict.Decode(path, data, &file)
	}
	if err != nil {
		return nil, err
	}
	return &file.Root, nil
}
