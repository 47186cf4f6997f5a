package platform

import (
	"errors"
	"fmt"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/platform/chip"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
)

// Config configures a platform and the seats that it serves.
type Config struct {
	serve.Config
	// Mirror names the log, whose leader is also the controller.
	Mirror mirror.Config `json:"mirror"`
	Seats  []SeatConfig  `json:"seats"`
	// NodeCPUs is how many cores each node may use at once. The default is all
	// of them if there is one seat, and otherwise an equal share, at least one.
	NodeCPUs int `json:"node_cpus,omitempty"`
	// Unconfined runs nodes and model servers with no sandbox, so that a test's node can write notes or a profile.
	// It is off because such a node could keep questions, and it is quoted only in a development fleet (journal/confinement.md).
	Unconfined bool `json:"unconfined,omitempty"`
	// Launcher is set by a drill that runs thin nodes. No file can set it.
	Launcher Launcher `json:"-"`
}

// A SeatConfig is what the hardware authority and the operator gave one seat.
type SeatConfig struct {
	// Certificate names the seat.
	Certificate attest.Certificate `json:"certificate"`
	// RootKey holds the seed of the sealed key. The node never gets it.
	RootKey config.Path `json:"root_key"`
	// Config says where the evidence comes from, if the certificate names a chip.
	chip.Config
	// Listen is where the node listens, and Advertise where gateways reach it,
	// if that differs.
	Listen    string `json:"listen"`
	Advertise string `json:"advertise,omitempty"`
	// Cert and Key are the node's, for mutual TLS. It trusts the same
	// authorities as its platform.
	Cert config.Path `json:"cert"`
	Key  config.Path `json:"key"`
}

// LogServers implements serve.LogUser.
func (c Config) LogServers() serve.LogServers { return c.Mirror.Servers() }

// Validate reports the first key that is missing or makes no sense.
func (c Config) Validate() error {
	if len(c.Seats) == 0 {
		return errors.New(`key "seats" is missing`)
	}
	seen := map[attest.Seat]bool{}
	for i, s := range c.Seats {
		if s.Listen == "" {
			return fmt.Errorf(`key "seats[%d].listen" is missing`, i)
		}
		if seen[s.Certificate.Seat] {
			return fmt.Errorf(`key "seats[%d].certificate": seat %d stands twice`, i, s.Certificate.Seat)
		}
		if s.hasRealChip() && len(c.Seats) > 1 {
			return fmt.Errorf(`key "seats[%d].certificate": it names this machine's chip, which holds one seat only`, i)
		}
		seen[s.Certificate.Seat] = true
	}
	return c.Config.Validate()
}
