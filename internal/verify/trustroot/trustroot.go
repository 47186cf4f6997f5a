// Package trustroot defines what a phone trusts before it has spoken to any
// server, and the rules by which one version of that succeeds another.
package trustroot

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/base/config/strict"
	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/checkpoint/treehead"
	"larchmere.example/blindlot/internal/verify/manifest"
)

const (
	// MaxQuorum is how many cosignatures always fit in a bundle.
	MaxQuorum = 8

	defaultManifestAge = 10 * time.Minute
	defaultKeyLifetime = time.Hour
)

// A Root is one version of the trust root. It must not change once it is in use.
type Root struct {
	// Fleet is named in every signature, so that none carries over to another fleet.
	Fleet string `json:"fleet"`
	// Version counts from 1.
	Version uint32 `json:"version"`

	Log           Log                   `json:"log"`
	Witnesses     []treehead.WitnessKey `json:"witnesses"`
	WitnessQuorum int                   `json:"witness_quorum"`

	// HardwareAuthorities certify seats. Any one suffices.
	HardwareAuthorities []attested.AuthorityKey `json:"hardware_authorities"`
	// Hardware demands that each bundle holds the report of the chip that the seat's certificate names. No successor may
	// drop it. Apps that cannot check a report do not know this key, and so ask to be updated.
	// It is off by default because it needs confidential machines: set it once every seat is one (journal/hardware.md).
	Hardware bool `json:"hardware,omitempty"`
	// Approvers sign release entries, and so vouch for the source behind each. It
	// takes an approval by the RootKeys for phones to use a release.
	Approvers []manifest.ApproverKey `json:"approvers"`

	MinLiveSeats int `json:"min_live_seats"`
	// Shifts lets the first pool have them. Apps that would misjudge that pool do not know this key, and so ask to be updated.
	Shifts bool `json:"shifts,omitempty"`
	// MaxManifestAge is 10 minutes if left out.
	MaxManifestAge strict.Duration `json:"max_manifest_age,omitempty"`
	// MinKeyLifetime is how long a gateway or token key must stay the one in
	// use. It is an hour if left out.
	MinKeyLifetime strict.Duration `json:"min_key_lifetime,omitempty"`

	// Relays and Issuers are https URLs.
	Relays  []string `json:"relays"`
	Issuers []string `json:"issuers"`
	// TLSRoots holds, in PEM, the only authorities for relays and issuers.
	// Without it the system's are used.
	TLSRoots string `json:"tls_roots,omitempty"`

	// RootThreshold of the RootKeys must sign the next version, and each approval.
	RootKeys      []manifest.OfflineKey `json:"root_keys"`
	RootThreshold int                   `json:"root_threshold"`

	// Extensions holds later settings that are safe for this version to ignore.
	Extensions map[string]json.RawMessage `json:"extensions,omitempty"`
}

// Log names the transparency log. A signature by any one key suffices.
type Log struct {
	Origin string            `json:"origin"`
	Keys   []treehead.LogKey `json:"keys"`
}

// ManifestAge returns the greatest age of a manifest.
func (r *Root) ManifestAge() time.Duration { return r.MaxManifestAge.Or(defaultManifestAge) }

// KeyLifetime returns the least lifetime of a gateway or token key.
func (r *Root) KeyLifetime() time.Duration { return r.MinKeyLifetime.Or(defaultKeyLifetime) }

// CertPool returns the authorities in TLSRoots, or nil for the system's.
func (r *Root) CertPool() *x509.CertPool {
	if r.TLSRoots == "" {
		return nil
	}
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM([]byte(r.TLSRoots))
	return pool
}

// Note returns c as a C2SP note, with the signatures whose keys r names.
func (r *Root) Note(c treehead.Cosigned) []byte {
	return c.Note(r.Log.Origin, r.Log.Keys, r.Witnesses)
}

// Validate reports the first key that is missing or unsafe.
func (r *Root) Validate() error {
	n, q := len(r.Witnesses), r.WitnessQuorum
	for _, c := range []struct {
		ok        bool
		key, want string
	}{
		{treehead.ValidName(r.Fleet) && len(r.Fleet) <= attested.MaxFleetName, "fleet", "a name of up to 64 bytes with no space or plus sign"},
		{r.Version >= 1, "version", "1 or more"},
		{treehead.ValidName(r.Log.Origin), "log.origin", "a name with no space or plus sign"},
		{distinct(r.Log.Keys, treehead.LogKey.KeyHash), "log.keys", "one or more different keys"},
		{distinct(r.Witnesses, treehead.WitnessKey.Public) && distinct(r.Witnesses, treehead.WitnessKey.KeyHash), "witnesses", "different keys"},
		// Any two quorums must share a witness besides one that is hostile.
		{2*q > n+1 && q <= min(n, MaxQuorum), "witness_quorum", fmt.Sprintf("from %d to %d, with %d witnesses", (n+3)/2, min(n, MaxQuorum), n)},
		{distinct(r.HardwareAuthorities, attested.AuthorityKey.String), "hardware_authorities", "one or more different keys"},
		{distinct(r.Approvers, manifest.ApproverKey.String), "approvers", "one or more different keys"},
		{r.MinLiveSeats >= 1, "min_live_seats", "1 or more"},
		{httpsURLs(r.Relays), "relays", "one or more https URLs"},
		{httpsURLs(r.Issuers), "issuers", "one or more https URLs"},
		{r.TLSRoots == "" || !r.CertPool().Equal(x509.NewCertPool()), "tls_roots", "certificates in PEM"},
		{distinct(r.RootKeys, manifest.OfflineKey.String), "root_keys", "one or more different keys"},
		{r.RootThreshold >= 1 && r.RootThreshold <= len(r.RootKeys), "root_threshold", "from 1 to the number of root_keys"},
	} {
		if !c.ok {
			return fmt.Errorf("key %q: want %s", c.key, c.want)
		}
	}
	if _, err := r.vendors(); err != nil {
		return err
	}
	return r.validateExtensions()
}

func distinct[T any, K comparable](items []T, key func(T) K) bool {
	seen := map[K]bool{}
	for _, item := range items {
		seen[key(item)] = true
	}
	return len(items) > 0 && len(seen) == len(items)
}

func httpsURLs(list []string) bool {
	return len(list) > 0 && !slices.ContainsFunc(list, func(s string) bool {
		u, err := url.Parse(s)
		return err != nil || u.Scheme != "https" || u.Host == ""
	})
}

// IsWhole reports whether a server's URL has a path. It is then used as it is, and a relay with such a URL only forwards.
func IsWhole(server string) bool {
	_, path, _ := strings.Cut(strings.TrimPrefix(server, "https://"), "/")
	return path != ""
}

// At returns the URL of a path at a server, or the server's own URL if that is whole.
func At(server, path string) string {
	if IsWhole(server) {
		return server
	}
	return strings.TrimSuffix(server, "/") + path
}

// ViewSources returns the servers that give phones their views: those that r lists for it, or else its relays that do more than forward.
func (r Region) ViewSources() []string {
	if len(r.Views) > 0 {
		return r.Views
	}
	return r.FullRelays()
}

// CheckViews refuses a root under which a phone could get no view, and so no later root either.
// It is no part of Validate, since servers must follow every version that an earlier release logged.
func (r *Root) CheckViews() error {
	if len(Region{Relays: r.Relays, Views: r.Views()}.ViewSources()) == 0 {
		return errors.New(`key "extensions.views": want one or more https URLs, since every relay's URL has a path`)
	}
	return nil
}

// FullRelays returns the relays that serve views and the log, and do not only forward.
func (r Region) FullRelays() []string { return slices.DeleteFunc(slices.Clone(r.Relays), IsWhole) }
