package blindlot

import (
	"crypto/x509"
	"os"
	"sync"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// A Config is the trust root that an app ships, and in development an account token.
// It never changes, so many clients may share one.
type Config struct {
	root     *trustroot.Root
	account  string
	tlsRoots func() *x509.CertPool // root's, parsed once
}

// LoadConfig reads a device.json.
func LoadConfig(path string) (*Config, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, &Error{InvalidConfig, err}
	}
	return parseConfig(path, data)
}

// ParseConfig reads the contents of a device.json.
func ParseConfig(data []byte) (*Config, error) {
	return parseConfig("the device's configuration", data)
}

func parseConfig(name string, data []byte) (*Config, error) {
	var file struct {
		trustroot.Root
		AccountToken string `json:"account_token"`
	}
	if err := config.Decode(name, data, &file); err != nil {
		return nil, &Error{InvalidConfig, err}
	}
	return &Config{&file.Root, file.AccountToken, sync.OnceValue(file.CertPool)}, nil
}
