package hostile

import (
	"errors"
	"os"
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/ohttp"
)

// loot is all that the adversary holds.
type loot struct {
	log         log.Config
	logKey      checkpoint.LogSigner
	witnessKey  checkpoint.WitnessSigner
	gatewaySeed [32]byte
	seats       map[attest.Seat]attest.RootSigner

	gatewayKeys sync.Map // by key ID
	// forged holds the IDs of the node keys that the adversary made, and marked
	// those of the token keys.
	forged, marked sync.Map
}

func steal(folder provision.Folder, root *trustroot.Root, compromised []int) (*loot, error) {
	t, err := topology.Load(folder.Topology())
	if err != nil {
		return nil, err
	}
	secret := func(path config.Path) [32]byte {
		seed, readErr := config.Secret(path)
		err = errors.Join(err, readErr)
		return seed
	}
	l := &loot{gatewaySeed: secret(folder.Secret(provision.Operator, provision.GatewaySeedFile)), seats: map[attest.Seat]attest.RootSigner{}}
	l.witnessKey = checkpoint.NewWitnessSigner(root.Witnesses[0].Name(), secret(folder.Secret(provision.Party(root.Witnesses[0].Name()), provision.WitnessKeyFile)))
	for _, m := range t.With(mtls.Platform) {
		for _, seat := range m.Seats {
			if slices.Contains(compromised, int(seat)) {
				l.seats[attest.Seat(seat)] = attest.NewRootSigner(secret(folder.SealedKey(m.Name, seat)))
			}
		}
	}
	var cfg controller.Config
	if err = errors.Join(err, config.Load(folder.Config(t.With(mtls.Log)[0].Name), &cfg)); err != nil {
		return nil, err
	}
	l.log = cfg.Config
	text, err := os.ReadFile(string(cfg.SigningKeys[0]))
	if err != nil {
		return nil, err
	}
	l.logKey, err = checkpoint.ParseLogSigner(string(text))
	return l, err
}

func (l *loot) holds(seat attest.Seat) bool {
	_, ok := l.seats[seat]
	return ok
}

// gatewayKey returns the real gateways' key. No drill lasts 256 epochs.
func (l *loot) gatewayKey(id uint8) *ohttp.PrivateKey {
	key, ok := l.gatewayKeys.Load(id)
	if !ok {
		key, _ = ohttp.DeriveKey(l.gatewaySeed, uint32(id)) // without one, the request does not open
		l.gatewayKeys.Store(id, key)
	}
	return key.(*ohttp.PrivateKey)
}
