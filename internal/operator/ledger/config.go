package ledger

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
)

// Config is a replica's configuration.
type Config struct {
	serve.Config
	// Shard lists this replica, by its name, and its peers.
	Shard Shard `json:"shard"`
	// Generation is raised for each machine that replaces this replica.
	Generation uint16 `json:"generation"`
	// SpenderZones and Vouchers are ignored. Release 3c689641 provisioned them.
	SpenderZones map[string]string `json:"spender_zones,omitempty"`
	Vouchers     uint16            `json:"vouchers,omitempty"`
	DigestKeys   []DigestKey       `json:"digest_keys"`
	Mirror       mirror.Config     `json:"mirror"`
}

// ClientConfig is the "ledger" section of a gateway's or an issuer's config.
type ClientConfig struct {
	// Home is left out in the first pool's region, and in a fleet that has no regions. Shards are those of the home.
	Home       Home        `json:"home,omitzero"`
	Shards     []Shard     `json:"shards"`
	DigestKeys []DigestKey `json:"digest_keys"`
}

// A Shard lists its three or five replicas in the same order in every config.
type Shard struct {
	ID       uint16           `json:"id"`
	Replicas []serve.Endpoint `json:"replicas"`
}

// A DigestKey is a secret that gateways, issuers and replicas share. The manifest
// names it by its ID and its check value.
type DigestKey struct {
	ID   uint16      `json:"id"`
	File config.Path `json:"file"`
}

// LogServers implements serve.LogUser.
func (c Config) LogServers() serve.LogServers { return c.Mirror.Servers() }

// Validate checks the config.
func (c Config) Validate() error { return errors.Join(c.validateReplica(), c.Mirror.Validate()) }

func (c Config) validateReplica() error {
	if err := errors.Join(c.Config.Validate(), c.Shard.validate("shard"), validateKeys(c.DigestKeys)); err != nil {
		return err
	}
	if c.Shard.index(c.Name) < 0 {
		return fmt.Errorf(`key "shard" does not list this replica, %q`, c.Name)
	}
	return nil
}

// Validate checks the config.
func (c ClientConfig) Validate() error {
	if len(c.Shards) == 0 {
		return errors.New(`key "shards" lists no ledger shard`)
	}
	for i, s := range c.Shards {
		if err := s.validate("shards"); err != nil {
			return err
		}
		if slices.ContainsFunc(c.Shards[:i], func(other Shard) bool { return other.ID == s.ID }) {
			return fmt.Errorf(`key "shards" lists shard %d twice`, s.ID)
		}
	}
	return validateKeys(c.DigestKeys)
}

func (s Shard) shape() core.Shape { return core.ShapeOf(len(s.Replicas)) }

func (s Shard) validate(key string) error {
	if s.ID == homes.NoShard {
		return fmt.Errorf("key %q: no shard may have the number %d", key, s.ID)
	}
	if n := len(s.Replicas); n != 3 && n != 5 {
		return fmt.Errorf("key %q: shard %d needs 3 or 5 replicas, not %d", key, s.ID, n)
	}
	for i, r := range s.Replicas {
		if r.Name == "" || s.index(r.Name) != i {
			return fmt.Errorf("key %q: shard %d needs replicas with different names", key, s.ID)
		}
		if _, _, err := net.SplitHostPort(r.Addr); err != nil {
			return fmt.Errorf("key %q: replica %s: %w", key, r.Name, err)
		}
	}
	return nil
}

func (s Shard) index(name string) int {
	return slices.IndexFunc(s.Replicas, func(r serve.Endpoint) bool { return r.Name == name })
}

func validateKeys(keys []DigestKey) error {
	if len(keys) == 0 {
		return errors.New(`key "digest_keys" lists no key`)
	}
	for i, k := range keys {
		if slices.ContainsFunc(keys[:i], func(other DigestKey) bool { return other.ID == k.ID }) {
			return fmt.Errorf(`key "digest_keys" lists key %d twice`, k.ID)
		}
	}
	return nil
}
