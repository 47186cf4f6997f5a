package hostile

import (
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller"
	"larchmere.example/blindlot/internal/operator/gateway"
	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/ohttp"
)

// loot is all that the adversary holds.
type loot struct {
	log        log.Config
	logKey     notesign.LogSigner
	witnessKey notesign.WitnessSigner
	// gateway is one gateway's identity, with which it gets keys from the others.
	gateway  *mtls.Identity
	gateways []serve.Endpoint
	// gatewayAdmins are where the gateways show their metrics, and admin reads those.
	gatewayAdmins []string
	admin         *http.Client
	seats         map[attest.Seat]attest.RootSigner
	// rootKeyFiles are every seat's. Only a stage reads them, to quote as the seat's hardware would.
	rootKeyFiles map[attest.Seat]config.Path

	gatewayKeys [256]*ohttp.PrivateKey // by key ID, under fetchingKey
	fetchingKey sync.Mutex
	// forged says, by ID, what is wrong with each node key that the adversary made.
	// marked holds the IDs of the token keys that it made.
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
	l := &loot{gateways: t.Endpoints(mtls.Gateway), seats: map[attest.Seat]attest.RootSigner{}, rootKeyFiles: map[attest.Seat]config.Path{}}
	l.admin = &http.Client{Transport: &http.Transport{}}
	for _, m := range t.With(mtls.Gateway) {
		l.gatewayAdmins = append(l.gatewayAdmins, m.AdminAddr())
	}
	l.witnessKey = notesign.NewWitnessSigner(root.Witnesses[0].Name(), secret(folder.Secret(provision.Party(root.Witnesses[0].Name()), provision.WitnessKeyFile)))
	for _, m := range t.With(mtls.Platform) {
		for _, seat := range m.Seats {
			l.rootKeyFiles[attest.Seat(seat)] = folder.SealedKey(m.Name, seat)
			if slices.Contains(compromised, int(seat)) {
				l.seats[attest.Seat(seat)] = attest.NewRootSigner(secret(folder.SealedKey(m.Name, seat)))
			}
		}
	}
	var gatewayConfig gateway.Config
	if err = errors.Join(err, config.Load(folder.Config(l.gateways[0].Name), &gatewayConfig)); err != nil {
		return nil, err
	}
	if l.gateway, err = mtls.Load(gatewayConfig.TLS); err != nil {
		return nil, err
	}
	var cfg controller.Config
	if err = config.Load(folder.Config(t.With(mtls.Log)[0].Name), &cfg); err != nil {
		return nil, err
	}
	l.log = cfg.Config
	text, err := os.ReadFile(string(cfg.SigningKeys[0]))
	if err != nil {
		return nil, err
	}
	l.logKey, err = notesign.ParseLogSigner(string(text))
	return l, err
}

func (l *loot) holds(seat attest.Seat) bool {
	_, ok := l.seats[seat]
	return ok
}

// gatewayKey returns the real gateways' key, or nil if the log lists none with that ID. No drill lasts 256 epochs.
func (a *Adversary) gatewayKey(id uint8) *ohttp.PrivateKey {
	a.fetchingKey.Lock()
	defer a.fetchingKey.Unlock()
	if a.gatewayKeys[id] == nil {
		a.fetchGatewayKeys()
	}
	return a.gatewayKeys[id]
}

// fetchGatewayKeys gets every key that the log now lists, as a gateway would.
func (a *Adversary) fetchGatewayKeys() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	seen, err := a.look(ctx)
	if err != nil {
		return
	}
	for _, name := range keys.Gateway.Listed(seen.log.Manifest()) {
		if key, err := keys.Fetch(ctx, keys.Gateway, a.gateway, a.gateways, name); err == nil {
			a.gatewayKeys[key.Config().ID()] = key
		}
	}
}
