package hop_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/gateway"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/relay"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/ledgertest"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/v1phone"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream"
	"larchmere.example/blindlot/internal/wire/token"
)

var issuerKey = sync.OnceValue(func() *signer.Key { return must(signer.Derive([32]byte{1}, 1)) })

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A fabric is a relay, two gateways, a ledger shard and one node, in this
// process and on real sockets. The relay reaches each gateway through a valve,
// and shares a zone with the first.
type fabric struct {
	t        testing.TB
	party    *mtlstest.Party
	fleet    *viewtest.Fleet
	seed     [32]byte
	key      *ohttp.KeyConfig
	ledger   *ledgertest.Cluster
	gateways [2]serve.Endpoint
	envs     [2]serve.Env // the gateways'
	valves   [2]*valve
	nodeAddr atomic.Pointer[string]
	relayURL string
	roots    *x509.CertPool

	engine      atomic.Pointer[engineFunc]
	calls       atomic.Int64
	node        *node.Node
	stopNode    func()
	stopGateway [2]func()
	stopRelay   func()
	// nameRelay changes the "url" in the running relay's config.
	nameRelay func(url string)
}

type engineFunc func(context.Context, *node.Question, node.Answer) error

func (f *fabric) answerWith(e engineFunc) { f.engine.Store(&e) }

func (f *fabric) Answer(ctx context.Context, q *node.Question, a node.Answer) error {
	f.calls.Add(1)
	if e := f.engine.Load(); e != nil {
		return (*e)(ctx, q, a)
	}
	return a.Finish(q.Body)
}

func (f *fabric) Quote(_ context.Context, key []byte) ([]byte, error) {
	return f.fleet.Bundle(0, key, time.Now()), nil
}

func (f *fabric) Requote() <-chan struct{} { return nil }

// run starts a server, and returns a function that stops it and waits for it.
func (f *fabric) run(server func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- server(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			f.t.Error(err)
		}
	})
	f.t.Cleanup(stop)
	return stop
}

func (f *fabric) file(data []byte) config.Path {
	path := filepath.Join(f.t.TempDir(), "file")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		f.t.Fatal(err)
	}
	return config.Path(path)
}

func (f *fabric) common(role mtls.Role, e serve.Endpoint) (serve.Config, serve.Env) {
	env := serve.NewEnv(e.Name)
	env.Log = slog.New(slog.DiscardHandler)
	return serve.Config{Name: e.Name, Zone: e.Zone, Listen: e.Addr, DataDir: config.Path(f.t.TempDir()), TLS: f.party.Files(role, e.Name)}, env
}

func eventually(t testing.TB, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never saw that " + what)
		}
	}
}

func newFabric(t testing.TB, nodeConfig string) *fabric {
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	f := &fabric{t: t, party: mtlstest.New(t), fleet: viewtest.NewFleet(1, time.Now()), seed: viewtest.Seed()}
	f.nodeAddr.Store(new(mtlstest.FreeAddr(t)))
	f.key = must(ohttp.DeriveKey(f.seed, 1)).Config()
	f.fleet.Log.Update(func(m *manifest.Manifest) {
		m.Gateway.Epoch, m.Gateway.Config = 1, f.key.Bytes()
		m.Token.Epoch, m.Token.Key = 1, issuerKey().Public().Bytes()
		m.Ledger = []manifest.LedgerEpoch{{Kind: manifest.Tokens, Number: 1, Shards: []uint16{0}}}
	})
	// A ledger that is made after the first release takes its epochs for lost, so it is shown none.
	f.ledger = ledgertest.Start(t, f.party, 1, ledgertest.NewLog(&manifest.Manifest{Ledger: f.fleet.Log.Manifest().Ledger}))

	log := serve.Endpoint{Name: "log", Addr: mtlstest.FreeAddr(t)}
	mux := http.NewServeMux()
	mux.Handle("/log/", f.fleet.Log.Handler(time.Now))
	mux.HandleFunc(api.Prefix+"directory", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode([]api.Place{{Addr: *f.nodeAddr.Load()}})
	})
	logTLS := f.party.Identity(mtls.Log, log.Name).ServerConfig()
	f.run(func(ctx context.Context) error { return serve.HTTP(ctx, log.Addr, logTLS, mux) })
	follow := mirror.Config{TrustRoot: f.file(must(json.Marshal(f.fleet.Root))), Logs: []serve.Endpoint{log}}
	f.startNode(nodeConfig)

	var throughValves []serve.Endpoint
	for i := range f.gateways {
		e := serve.Endpoint{Name: fmt.Sprint("gateway-", i), Zone: fmt.Sprint("zone-", i), Addr: mtlstest.FreeAddr(t)}
		common, env := f.common(mtls.Gateway, e)
		cfg := gateway.Config{Config: common, KeySeed: f.file(hex.AppendEncode(nil, f.seed[:])), Mirror: follow, Ledger: f.ledger.Client}
		f.stopGateway[i] = f.run(func(ctx context.Context) error { return gateway.Run(ctx, cfg, env) })
		eventually(t, "a gateway was ready", func() bool { return env.Readiness() == nil })
		f.gateways[i], f.envs[i], f.valves[i] = e, env, newValve(t, e.Addr)
		e.Addr = f.valves[i].addr
		throughValves = append(throughValves, e)
	}

	cert, key, err := f.party.IssuePublic([]string{"127.0.0.1"}, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	common, env := f.common(mtls.Relay, serve.Endpoint{Name: "relay", Zone: "zone-0"})
	public := serve.PublicTLS{Listen: mtlstest.FreeAddr(t), Cert: f.file(cert), Key: f.file(key)}
	cfg := relay.Config{Config: common, Public: public, Gateways: throughValves, Mirror: follow}
	f.stopRelay = f.run(func(ctx context.Context) error { return relay.Run(ctx, cfg, env) })
	f.nameRelay = func(url string) {
		next := cfg
		next.URL = url
		env.Reconfigure(next)
	}
	f.relayURL, f.roots = "https://"+public.Listen, x509.NewCertPool()
	f.roots.AppendCertsFromPEM(f.party.CertPEM)
	eventually(t, "the relay was ready", func() bool { return env.Readiness() == nil })
	return f
}

func (f *fabric) startNode(nodeConfig string) {
	n, id := node.New(must(node.ParseConfig([]byte(nodeConfig))), 0, f), f.party.Identity(mtls.Node, mtls.NodeName(0))
	f.node = n
	f.stopNode = f.run(func(ctx context.Context) error { return n.Serve(ctx, *f.nodeAddr.Load(), id, f) })
	eventually(f.t, "the node was ready", func() bool { return n.Health().Ready })
}

// A phone speaks the protocol with none of the real client's retries.
type phone struct {
	*fabric
	url       string
	transport *http.Transport
	mode      ohttp.Mode
}

// entries lists the ways in: the relay by each HTTP version, and a gateway as a
// stock relay calls it.
var entries = []string{"http1", "http2", "stock"}

func (f *fabric) phone(entry string) *phone {
	p := &phone{fabric: f, url: f.relayURL, mode: ohttp.Chunked}
	p.transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: f.roots}, ForceAttemptHTTP2: entry == "http2"}
	if entry == "stock" {
		p.url = f.gateways[0].URL("")
		p.transport.TLSClientConfig = f.party.Identity(mtls.Relay, "stock").ClientConfig(mtls.Peer{Role: mtls.Gateway})
	}
	f.t.Cleanup(p.transport.CloseIdleConnections)
	return p
}

// A refusal is an error that the relay or the gateway sent.
type refusal struct {
	cause   error
	unspent bool
	sealed  int // the size of the encapsulated reply, or 0 if it came in the clear
}

func (r *refusal) Error() string { return fmt.Sprintf("%v (unspent: %v)", r.cause, r.unspent) }
func (r *refusal) Unwrap() error { return r.cause }

type counter struct {
	io.Reader
	n int
}

func (c *counter) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.n += n
	return n, err
}

// post returns the content of the gateway's reply.
func (p *phone) post(ctx context.Context, outer *ohttp.RequestSealer, body io.Reader) (io.Reader, error) {
	req := must(http.NewRequestWithContext(ctx, http.MethodPost, p.url+exchange.OHTTPPath, body))
	req.Header.Set("Content-Type", p.mode.RequestType())
	resp, err := p.transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	p.t.Cleanup(func() { resp.Body.Close() })
	if resp.StatusCode != http.StatusOK {
		return nil, &refusal{problem.Read(resp), resp.Header.Get(exchange.TokenField) == exchange.Unspent, 0}
	}
	decoder, sealed := bhttp.NewResponseDecoder(), &counter{Reader: resp.Body}
	content := stream.NewReader(sealed, stream.Chain{outer.Response(), decoder})
	if err := content.Until(decoder.HasHead); err != nil || decoder.Response.Status == http.StatusOK {
		return content, err
	}
	data, err := io.ReadAll(content)
	if err != nil {
		return nil, err
	}
	r := &refusal{problem.Parse(decoder.Response.Status, data), exchange.IsUnspent(&decoder.Response), sealed.n}
	if exchange.IsBundle(&decoder.Response) {
		r.cause = problem.StaleKey
	}
	return nil, r
}

func (p *phone) send(message []byte) ([]byte, error) {
	outer := must(ohttp.NewRequestSealer(p.key, p.mode))
	return readAll(p.post(p.t.Context(), outer, bytes.NewReader(must(outer.Append(nil, message, true)))))
}

func readAll(r io.Reader, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

func (p *phone) recipient() (to *view.Recipient) {
	p.t.Helper()
	var bundle []byte
	eventually(p.t, "the seat's bundle was served", func() bool {
		var err error
		bundle, err = p.send(exchange.BundleRequest(attest.Seat(0)))
		return err == nil
	})
	return must(p.fleet.Verified(time.Now()).Admit(0, bundle, time.Now()))
}

func mint() token.Token { return must(issuerKey().Mint(1))[0] }

// A question is sealed and ready to send.
type question struct {
	outer  *ohttp.RequestSealer
	inner  *v1phone.RequestSealer
	sealed []byte
}

func (p *phone) seal(to *view.Recipient, tok token.Token, text []byte) *question {
	q := &question{outer: must(ohttp.NewRequestSealer(p.key, p.mode)), inner: must(v1phone.Seal(to, tok.Digest(), time.Now()))}
	head := bhttp.Request{Method: http.MethodPost, Scheme: "https", Authority: "node.invalid", Path: "/v1/ask"}
	sealed := must(q.inner.Append(nil, head.Append(nil, text), true))
	q.sealed = must(q.outer.Append(nil, exchange.AskRequest(tok).Append(nil, sealed), true))
	return q
}

// start returns the answer once it has begun. A nil body sends the whole question.
func (p *phone) start(ctx context.Context, q *question, body io.Reader) (io.Reader, error) {
	if body == nil {
		body = bytes.NewReader(q.sealed)
	}
	sealed, err := p.post(ctx, q.outer, body)
	if err != nil {
		return nil, err
	}
	decoder := bhttp.NewResponseDecoder()
	answer := stream.NewReader(sealed, stream.Chain{q.inner.Response(), decoder})
	if err := answer.Until(decoder.HasHead); err != nil || decoder.Response.Status == http.StatusOK {
		return answer, err
	}
	document, _ := io.ReadAll(answer)
	return nil, problem.Parse(decoder.Response.Status, document)
}

func (p *phone) ask(to *view.Recipient, tok token.Token, text []byte) ([]byte, error) {
	return readAll(p.start(p.t.Context(), p.seal(to, tok, text), nil))
}

// echoes checks that a question with this token is answered.
func (p *phone) echoes(to *view.Recipient, tok token.Token) {
	p.t.Helper()
	if got, err := p.ask(to, tok, []byte("hello")); err != nil || string(got) != "hello" {
		p.t.Fatalf("got %q, %v", got, err)
	}
}
