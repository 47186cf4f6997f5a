// Package serve holds what every server role shares: the common part of its
// config, its clock, logs and metrics, and HTTP listeners that drain.
package serve

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/mtls"
)

// Config is embedded in each role's config.
type Config struct {
	Name string `json:"name"`
	Zone string `json:"zone,omitempty"`
	// Listen is the address for other servers, over mutual TLS.
	Listen string `json:"listen,omitempty"`
	// Admin is the address for health checks and metrics, over plain HTTP.
	Admin   string      `json:"admin,omitempty"`
	DataDir config.Path `json:"data_dir"`
	TLS     mtls.Files  `json:"tls,omitzero"`
}

// Common returns c, so that a role's config can be handled without its type.
func (c Config) Common() Config { return c }

// UseRenewals has the server's identity take its certificate from r, if that has a later one than the folder.
func (c *Config) UseRenewals(r mtls.Renewals) { c.TLS.Renewals = r }

// Validate checks the keys that every role needs.
func (c Config) Validate() error {
	switch {
	case c.Name == "":
		return errors.New(`key "name" is missing`)
	case c.DataDir == "":
		return errors.New(`key "data_dir" is missing`)
	}
	for key, addr := range map[string]string{"listen": c.Listen, "admin": c.Admin} {
		if _, _, err := net.SplitHostPort(addr); addr != "" && err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
	}
	return nil
}

// An Endpoint is another server, as a config names it.
type Endpoint struct {
	Name string `json:"name"`
	Zone string `json:"zone,omitempty"`
	Addr string `json:"addr"`
}

// Address returns where e is at present. Call it for each dial, since a peer may move while the server runs.
func (e Endpoint) Address() string {
	if moved := moves.Load(); moved != nil {
		return cmp.Or((*moved)[e], e.Addr)
	}
	return e.Addr
}

// URL returns the present address of path at e.
func (e Endpoint) URL(path string) string { return "https://" + e.Address() + path }

// PublicTLS is a listener for callers that have no certificate.
type PublicTLS struct {
	Listen string      `json:"listen"`
	Cert   config.Path `json:"cert"`
	Key    config.Path `json:"key"`
}

// ServerConfig returns the listener's TLS config. It picks up a renewed
// certificate without a restart.
func (p PublicTLS) ServerConfig() (*tls.Config, error) {
	pair, err := mtls.LoadKeyPair(p.Cert, p.Key, nil)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return pair.Current(), nil },
	}, nil
}

// AdditionsFile lies beside a server's config, and has the keys that are new in this release. A server refuses
// a config with a key that it does not know, and one of the last release may get its new folder before it is upgraded.
const AdditionsFile = "config-additions-2.json"

// EarlierAdditionsFile is the last release's. It is read first, since a server may be upgraded before it gets a new folder.
const EarlierAdditionsFile = "config-additions-1.json"
