package controller

import (
	"errors"
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
)

// Config configures a log replica and the controller inside it.
type Config struct {
	log.Config
	Controller Policy `json:"controller"`
	Naming
}

// A Policy says how to run the fleet. Give every replica the same one.
type Policy struct {
	// TrustRoot is the first version of the trust root. Later ones are in the log.
	TrustRoot config.Path `json:"trust_root"`
	// Seats is the size of the fleet when the log is created.
	Seats int `json:"seats"`
	// Gateways and Issuers are asked for the public keys of coming epochs.
	Gateways []serve.Endpoint `json:"gateways"`
	Issuers  []serve.Endpoint `json:"issuers"`
	// Shards and DigestKey go into each ledger epoch that is opened from now on. DigestCheck is that key's check value.
	Shards      []uint16             `json:"shards"`
	DigestKey   uint16               `json:"digest_key"`
	DigestCheck ledgerterms.KeyCheck `json:"digest_check,omitempty"`
	// Members has the replicas of those shards. It may be left out if each has three.
	Members ledgerterms.ShardMembers `json:"members,omitempty"`

	// Regions is left out in a fleet that has none. The first pool's comes first.
	Regions []Region `json:"regions,omitempty"`
	// GatewayKeyLife and TokenKeyLife are how often each key rotates, though
	// never within the trust root's least lifetime. The default is a day.
	GatewayKeyLife config.Duration `json:"gateway_key_life,omitempty"`
	TokenKeyLife   config.Duration `json:"token_key_life,omitempty"`
	// FirstKeysAge dates the keys of a new log this far back.
	FirstKeysAge config.Duration `json:"first_keys_age,omitempty"`
	// Drain is how long a seat is marked draining before it is taken out. The
	// default of 28 s outlasts any draw: 2 s for a relay's copy of the manifest,
	// 5 s for the phone's, and 20 s from Prepare to the question.
	Drain config.Duration `json:"drain,omitempty"`
	// Restart is how long a node may take to finish its answers and come up on
	// a new release. The default is 2 minutes.
	Restart config.Duration `json:"restart,omitempty"`
	// Prove is how long a seat must serve a new release before more seats may try it.
	// The default is a third of Drain.
	Prove config.Duration `json:"prove,omitempty"`
}

const (
	defaultKeyLife = 24 * time.Hour
)

// LogServers implements serve.LogUser.
func (c Config) LogServers() serve.LogServers { return serve.LogServers{Replicas: c.Peers} }

// Validate reports the first key that is missing or makes no sense.
func (c Config) Validate() error {
	switch p := c.Controller; {
	case p.TrustRoot == "":
		return errors.New(`key "controller.trust_root" is missing`)
	case p.Seats < 1 || p.Seats > manifest.MaxSeats:
		return fmt.Errorf(`key "controller.seats" must be from 1 to %d`, manifest.MaxSeats)
	case len(p.Gateways) == 0:
		return errors.New(`key "controller.gateways" is missing`)
	case len(p.Issuers) == 0:
		return errors.New(`key "controller.issuers" is missing`)
	case len(p.Shards) == 0:
		return errors.New(`key "controller.shards" is missing`)
	}
	return errors.Join(validateMembers(c.Controller.Members), c.Controller.validateRegions(), c.Config.Validate())
}
