package witness

import (
	"errors"
	"fmt"
	"net/url"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// Config configures a witness. It is a party of its own, so it has no place in
// the operator's mutual TLS, and leaves "listen" and "tls" out.
type Config struct {
	serve.Config

	// Public is where the log and the other witnesses reach this one.
	Public serve.PublicTLS `json:"public"`
	// Key holds the secret seed of the cosigning key, in hex. Name is that key's name.
	Key config.Path `json:"key"`

	// Origin names the log. A signature by any one of LogKeys suffices, so a
	// rotation lists the old and the new.
	Origin  string              `json:"origin"`
	LogKeys []checkpoint.LogKey `json:"log_keys"`

	// Peers are the log's other witnesses. This one may be listed too.
	Peers []Peer `json:"peers"`
	// PeerRoots is a PEM file of the authorities for the peers' TLS. Without it
	// the system's are used.
	PeerRoots config.Path `json:"peer_roots,omitempty"`

	Quorum
}

// A Peer is another witness.
type Peer struct {
	URL string                `json:"url"` // the prefix before /add-checkpoint
	Key checkpoint.WitnessKey `json:"key"`
}

// LogServers implements serve.LogUser. A witness is a party of its own, and calls none.
func (Config) LogServers() serve.LogServers { return serve.LogServers{} }

// Validate reports the first key that is missing or makes no sense.
func (c Config) Validate() error {
	switch err := c.Config.Validate(); {
	case err != nil:
		return err
	case !checkpoint.ValidName(c.Name):
		return errors.New(`key "name": want a name with no space or plus sign`)
	case c.Public.Listen == "":
		return errors.New(`key "public.listen" is missing`)
	case c.Key == "":
		return errors.New(`key "key" is missing`)
	case c.Origin == "":
		return errors.New(`key "origin" is missing`)
	case len(c.LogKeys) == 0:
		return errors.New(`key "log_keys" is missing`)
	}
	if err := c.checkSize(); err != nil {
		return err
	}
	seen := map[[32]byte]bool{{}: true}
	for i, p := range c.Peers {
		if u, err := url.Parse(p.URL); err != nil || u.Scheme != "https" || u.Host == "" {
			return fmt.Errorf(`key "peers[%d].url": want an https URL`, i)
		}
		if seen[p.Key.Public()] {
			return fmt.Errorf(`key "peers[%d].key" is missing or repeated`, i)
		}
		seen[p.Key.Public()] = true
	}
	return nil
}
