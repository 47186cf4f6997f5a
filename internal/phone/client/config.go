package client

import (
	"cmp"
	"crypto/x509"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/config/strict"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/timing"
)

// A Config is the trust root that an app ships, and in development an account token.
// It never changes, so many clients may share one.
type Config struct {
	root     *trustroot.Root
	account  string
	regions  []string              // that the app allows, best first, or nil for any
	linger   time.Duration         // for apps that sleep; off by default, since a lost phone then holds a slot. See journal/sleep.md
	tlsRoots func() *x509.CertPool // root's, parsed once
	// requireChatNames refuses a chat request that would go to its sender's seat for the day.
	requireChatNames bool
}

// LoadConfig reads a device.json.
func LoadConfig(path string) (*Config, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, call.Wrap(call.InvalidConfig, err)
	}
	return parseConfig(path, data)
}

// ParseConfig reads the contents of a device.json.
func ParseConfig(data []byte) (*Config, error) {
	return parseConfig("the device's configuration", data)
}

func parseConfig(name string, data []byte) (*Config, error) {
	var file trustroot.Device
	if err := strict.Decode(name, data, &file); err != nil {
		return nil, call.Wrap(call.InvalidConfig, err)
	}
	var known []string
	for _, r := range file.Regions() {
		known = append(known, r.Name)
	}
	unknown := func(region string) bool { return region == "" || !slices.Contains(known, region) }
	if file.AllowedRegions != nil && (len(file.AllowedRegions) == 0 || slices.ContainsFunc(file.AllowedRegions, unknown)) {
		return nil, call.Errorf(call.InvalidConfig, `%s: key "regions": want one or more of the trust root's, which has %s`, name, cmp.Or(strings.Join(known, ", "), "none"))
	}
	linger := time.Duration(file.Linger)
	if linger > timing.MaxLinger {
		return nil, call.Errorf(call.InvalidConfig, `%s: key "linger": must be at most %v`, name, timing.MaxLinger)
	}
	return &Config{&file.Root, file.AccountToken, file.AllowedRegions, linger, sync.OnceValue(file.CertPool), file.RequireChatNames}, nil
}

// NewTransport returns a transport for an app that must change how the client dials. It sends nothing that tells
// one device from another. It speaks only TCP, so a new connection takes two round trips more than by default.
func (c *Config) NewTransport() *http.Transport {
	standard := transport.NewStandard(c.tlsRoots())
	standard.RegisterProtocol("https", handOver{standard})
	return standard
}

// Development reports whether the trust root is that of a fleet made for development, where one party holds every key.
// An app's release build should check that it is not.
func (c *Config) Development() bool { return c.root.Development() }
