package gateway

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/server/hop/outcome"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/pace"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/token"
)

// A router is what a gateway's requests share. It opens no socket of its own.
type router struct {
	keys    keySource
	seats   seatSource
	ledger  spender
	wheel   pace.Wheel
	repeats repeats

	underWay atomic.Int64
	room     room

	outcomes                            outcome.Counts
	answered, bundles, parts, abandoned prometheus.Counter
}

// A keySource has the keys that the newest manifest lists.
type keySource interface {
	gatewayKey(id uint8) *ohttp.PrivateKey
	tokenKey(id token.KeyID) (key tokenKey, known bool)
	catchUp() bool
	// manifest returns that manifest and the size of its log, or nil.
	manifest() (*manifest.Manifest, uint64)
}

// A seatSource has the connections to nodes.
type seatSource interface {
	get(attest.Seat) *seat
}

// A spender is the ledger's client.
type spender interface {
	Start(b *link.Batch, epoch manifest.LedgerEpoch, signed [32]byte, done func(*link.Batch, error))
}

func newRouter(keys keySource, seats seatSource, ledger spender, metrics *prometheus.Registry) *router {
	outcomes := outcome.Register(metrics, "gateway")
	return &router{
		keys: keys, seats: seats, ledger: ledger, wheel: pace.Wheel{Lag: pace.GatewayLag}, outcomes: outcomes,
		answered: outcomes.Of("answered"), bundles: outcomes.Of("bundle"), parts: outcomes.Of("part"), abandoned: outcomes.Of("abandoned"),
	}
}
