// Package fabrictest plays every server in memory, with real keys and wire formats, for tests of the client.
//
// It opens no socket, so it runs on a simulated clock under testing/synctest. Its hooks let a test
// fail or misbehave at any hop.
package fabrictest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"strconv"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// Account is the account token that the issuers accept.
const Account = "account-token"

// cosignEvery is long, since signing would be most of a simulation's work.
const cosignEvery = 2 * time.Minute

// TokenKey is the issuers' key. Every Fabric shares it, since making one is slow.
var TokenKey = sync.OnceValue(func() *signer.Key { return must(signer.Derive([32]byte{}, 1)) })

// A Fabric is three relays, two issuers and all that is behind them. It is an http.RoundTripper.
// Set its hooks only while no request is running.
type Fabric struct {
	*viewtest.Fleet

	// Intercept sees each request first. If it returns nil twice, the request goes on.
	Intercept func(*http.Request) (*http.Response, error)
	// Gateway sees each request for a seat. An error is sent as a refusal, with the token unspent.
	Gateway func(Request) error
	// Forge, if set, makes the bundles.
	Forge func(honest attest.Quote) []byte
	// Engine answers a question by calling write. An error cuts the answer short. The default is Echo.
	Engine func(ctx context.Context, q *Question, write Writer) error
	// NoLedger lets a token be spent again and again.
	NoLedger bool
	// NoPulse makes the relays stock ones, which say nothing between a receipt and the reply.
	NoPulse bool

	gatewayKey *ohttp.PrivateKey

	mu       sync.Mutex
	keys     map[attest.Seat]*envelope.PrivateKey
	spent    map[[32]byte]bool
	views    map[[3]uint64]*view.View
	cosigned time.Time
}

// New returns a fleet of live seats.
func New(seats int) *Fabric {
	f := &Fabric{
		Fleet: viewtest.NewFleet(seats, time.Now()), Engine: Echo, gatewayKey: must(ohttp.DeriveKey(viewtest.Seed(), 1)),
		keys: map[attest.Seat]*envelope.PrivateKey{}, spent: map[[32]byte]bool{},
	}
	f.Root.Relays = []string{"https://relay0.invalid", "https://relay1.invalid", "https://relay2.invalid"}
	f.Root.Issuers = []string{"https://issuer0.invalid", "https://issuer1.invalid"}
	f.Log.Update(func(m *manifest.Manifest) {
		m.Gateway.Config, m.Token.Key = f.gatewayKey.Config().Bytes(), TokenKey().Public().Bytes()
	})
	return f
}

// Config returns a device.json.
func (f *Fabric) Config() []byte {
	root := must(json.Marshal(f.Root))
	return fmt.Appendf(root[:len(root)-1], `,"account_token":%q}`, Account)
}

// SetSeats logs a manifest in which the seats have a state.
func (f *Fabric) SetSeats(state manifest.State, seats ...uint32) {
	f.Log.Update(func(m *manifest.Manifest) {
		for _, seat := range seats {
			m.Seats[seat].State = state
			if state == manifest.Out {
				m.Seats[seat].Release = 0
			}
		}
	})
}

// Rekey gives every seat a new key.
func (f *Fabric) Rekey() {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.keys)
}

// Spent returns how many tokens have been accepted.
func (f *Fabric) Spent() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.spent)
}

// RoundTrip implements http.RoundTripper.
func (f *Fabric) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Body != nil {
		defer req.Body.Close()
	}
	if trace := httptrace.ContextClientTrace(req.Context()); trace != nil && trace.WroteHeaders != nil {
		trace.WroteHeaders()
	}
	if f.Intercept != nil {
		if resp, err := f.Intercept(req); resp != nil || err != nil {
			return resp, err
		}
	}
	if req.Context().Err() == nil {
		Receipt(req)
	}
	return f.Serve(req)
}

// Receipt tells the sender of a request that it has arrived, as a reply's first byte does.
func Receipt(req *http.Request) {
	if trace := httptrace.ContextClientTrace(req.Context()); trace != nil && trace.GotFirstResponseByte != nil {
		trace.GotFirstResponseByte()
	}
}

// Pulse gives the sender of a question a relay's sign of life.
func Pulse(req *http.Request, uploading bool) {
	if trace := httptrace.ContextClientTrace(req.Context()); trace != nil && trace.Got1xxResponse != nil && req.Header.Get(outer.PulseField) == outer.Pulse {
		header := textproto.MIMEHeader{}
		if uploading {
			header.Set(outer.UploadField, outer.UploadOpen)
		}
		_ = trace.Got1xxResponse(http.StatusProcessing, header) // the client takes any number
	}
}

// Serve answers a request without Intercept.
func (f *Fabric) Serve(req *http.Request) (*http.Response, error) {
	if err := req.Context().Err(); err != nil {
		return nil, err
	}
	switch req.URL.Path {
	case exchange.OHTTPPath:
		return f.gateway(req)
	case token.RequestPath:
		return issue(req), nil
	default:
		size, _ := strconv.ParseUint(req.FormValue("size"), 10, 64)
		root, _ := strconv.ParseUint(req.FormValue("root"), 10, 32)
		return ViewReply(f.view(size, uint32(root)), 0), nil
	}
}

func (f *Fabric) view(size uint64, root uint32) *view.View {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now := time.Now(); now.Sub(f.cosigned) > cosignEvery {
		f.cosigned, f.views = now, map[[3]uint64]*view.View{}
	}
	key := [3]uint64{f.Log.Size(), size, uint64(root)}
	if f.views[key] == nil {
		f.views[key] = f.Log.View(size, root, time.Now())
	}
	return f.views[key]
}

func issue(req *http.Request) *http.Response {
	if req.Header.Get("Authorization") != "Bearer "+Account {
		return Problem(problem.Unauthorized)
	}
	body, _ := io.ReadAll(req.Body)
	_, blinded, err := token.ParseRequest(body, true)
	if err != nil {
		return Problem(err)
	}
	return Reply(http.StatusOK, token.BatchResponseType, token.MarshalBatchResponse(must(TokenKey().Sign(blinded)), len(blinded)))
}

// Reply returns a whole response.
func Reply(status int, contentType string, body []byte) *http.Response {
	return &http.Response{StatusCode: status, Header: http.Header{"Content-Type": {contentType}}, ContentLength: -1, Body: io.NopCloser(bytes.NewReader(body))}
}

// ViewReply returns a view from a relay that last heard from the log age seconds ago.
func ViewReply(v *view.View, age int) *http.Response {
	resp := Reply(http.StatusOK, view.ContentType, v.Marshal())
	resp.Header.Set("Age", strconv.Itoa(age))
	resp.Header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	return resp
}

// Problem returns err as a relay or an issuer sends it.
func Problem(err error) *http.Response {
	w := httptest.NewRecorder()
	problem.Write(w, err)
	return w.Result()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
