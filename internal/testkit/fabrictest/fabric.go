// Package fabrictest gives tests of the client a world.World with hooks, by which any hop can fail or misbehave.
//
// The relays, the gateway and the nodes are the real ones, and each hook is a wrapper or a tap in front of one.
// A Fabric opens no socket, so it runs on a simulated clock under testing/synctest. Its network takes no time,
// its nodes start on demand, and its servers are idle between requests.
package fabrictest

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
)

// Account is the account token that the issuers accept.
const Account = world.Account

// TokenKey is the issuers' key.
var TokenKey = world.TokenKey

// A Fabric is three relays, two issuers and all that is behind them. It is an http.RoundTripper.
// Set its hooks only while no request is running.
type Fabric struct {
	*world.World

	// Intercept sees each request first. If it returns nil twice, the request goes on.
	Intercept func(*http.Request) (*http.Response, error)
	// Views, if set, makes each view that a relay sends, alone or beside a reply, for a phone that has a checkpoint
	// of the given size. It gives the view's age in seconds too. If it returns nil, the relay is honest.
	Views func(relay string, size uint64) (data []byte, age int)
	// Gateway sees each request for a seat. An error is sent as a refusal, with the token unspent.
	Gateway func(Request) error
	// Forge, if set, makes the bundles that the gateway serves.
	Forge func(honest attest.Quote) []byte
	// Engine answers a question by calling write. The default is Echo.
	// A problem.Code that it returns is sealed. After any other error the node crashes and starts again.
	Engine Engine
	// NoLedger lets a token be spent again and again.
	NoLedger bool
	// AfterSpend, if set, runs between a token's spend and the node. If it returns false, the gateway has died.
	AfterSpend func() bool
	// Allowed are the regions that Config lets an app use, or nil for any.
	Allowed []string
	// Linger is how long Config says that the app may sleep.
	Linger time.Duration
	// Stock makes the relays ones that only forward: they send no heartbeat, and no view beside a reply.
	Stock bool

	transport *http.Transport

	mu sync.Mutex
	// paying holds the messages that are at the gateway, by their tokens' digests.
	paying map[[32]byte][]*world.Exchange
}

// New returns a fleet of live seats, which ends with the test. Any regions take the place of seats.
func New(t testing.TB, seats int, regions ...world.Region) *Fabric {
	t.Helper()
	f := &Fabric{Engine: Echo, paying: map[[32]byte][]*world.Exchange{}}
	f.World = world.New(t, world.Config{Relays: 3, Seats: seats, Regions: regions, OnDemand: true, GatewayTap: f.beforeGateway, NodeTap: f.beforeNode})
	f.AnswerWith(f.answer)
	f.transport = &http.Transport{
		DialContext: f.Net.Start("phone").DialContext, MaxIdleConnsPerHost: 100, DisableCompression: true,
		// A connection is not closed at the instant of a request, by either end, since tests sleep for round times.
		IdleConnTimeout: 100*time.Second + 7,
		TLSClientConfig: &tls.Config{
			MinVersion: tls.VersionTLS13, RootCAs: f.Roots(), CurvePreferences: []tls.CurveID{tls.CurveP256},
			ClientSessionCache: tls.NewLRUClientSessionCache(0),
		},
	}
	return f
}

// Config returns a device.json.
func (f *Fabric) Config() []byte {
	device := world.Allow(f.DeviceConfig(), f.Allowed...)
	if f.Linger == 0 {
		return device
	}
	return fmt.Appendf(nil, `%s,"linger":%q}`, device[:len(device)-1], f.Linger)
}

// Rekey gives every seat a new key.
func (f *Fabric) Rekey() {
	for _, n := range f.Nodes() {
		n.Rekey()
	}
}

// Restart has every node forget its key and its answers.
func (f *Fabric) Restart() {
	for _, n := range f.Nodes() {
		n.Restart()
	}
}

// Spent returns how many tokens have been accepted.
func (f *Fabric) Spent() int { return f.Ledger.Spent() }

// Reply returns a whole response.
func Reply(status int, contentType string, body []byte) *http.Response {
	return &http.Response{StatusCode: status, Header: http.Header{"Content-Type": {contentType}}, ContentLength: -1, Body: io.NopCloser(bytes.NewReader(body))}
}

// Problem returns err as a relay or an issuer sends it.
func Problem(err error) *http.Response {
	w := httptest.NewRecorder()
	respond.Problem(w, err)
	return w.Result()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
