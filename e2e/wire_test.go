package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/relay"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/v1phone"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

func (f *fleet) root() *trustroot.Root { return must(rootfile.Load(f.Device())) }

// public returns a client for relays and issuers.
func (f *fleet) public() *http.Client {
	return &http.Client{Timeout: patience, Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: f.root().CertPool()}, DisableKeepAlives: true,
	}}
}

// viewAt returns what a relay sends to a new phone.
func (f *fleet) viewAt(relay string) ([]byte, error) {
	return serve.Get(context.Background(), f.public(), relay+"/v1/view?size=0&root=1")
}

func (f *fleet) relaysHave(size uint64) error {
	for _, relay := range f.root().Relays {
		data, err := f.viewAt(relay)
		if err != nil {
			return err
		}
		if got := must(view.Parse(data)).Checkpoint.Size; got < size {
			return fmt.Errorf("%s has %d of %d entries", relay, got, size)
		}
	}
	return nil
}

// A route is a relay or a gateway that takes encapsulated requests.
type route struct {
	client *http.Client
	url    string
}

// A wire speaks the phone's protocol step by step, so that a test can send what
// the client never would.
type wire struct {
	view     *view.Verified
	issuer   *signer.Key
	relay    route
	gateways []route // reached as a relay reaches them
	now      func() time.Time
}

func (f *fleet) wire() *wire {
	root := f.root()
	w := &wire{relay: route{f.public(), root.Relays[0]}, now: time.Now}
	w.view = must(view.Verify(root, view.Memory{}, must(f.viewAt(root.Relays[0])), time.Now()))
	w.issuer = keyInUse(f, keys.Token)
	var cfg relay.Config
	ok(f.t, config.Load(f.Config("relay-1"), &cfg))
	asRelay := must(mtls.Load(cfg.TLS)).HTTPClient(mtls.Gateway)
	f.t.Cleanup(asRelay.CloseIdleConnections)
	for _, g := range f.processes(mtls.Gateway) {
		w.gateways = append(w.gateways, route{asRelay, "https://" + g.Addr})
	}
	return w
}

func (w *wire) token() token.Token { return must(w.issuer.Mint(1))[0] }

// post returns the body of a 200 reply, or the problem in any other.
func (r route) post(path string, header http.Header, body []byte) ([]byte, error) {
	req := must(http.NewRequest(http.MethodPost, r.url+path, bytes.NewReader(body)))
	req.Header = header
	resp, err := r.client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 != 2 {
		return nil, problem.Read(resp)
	}
	return io.ReadAll(resp.Body)
}

// A parcel is an encapsulated request, which can be sent any number of times.
type parcel struct {
	bytes  []byte
	sealer *ohttp.RequestSealer
}

func (w *wire) wrap(request []byte) parcel {
	sealer := must(ohttp.NewRequestSealer(must(ohttp.ParseKeyConfig(w.view.Manifest().Gateway.Config)), ohttp.Chunked))
	return parcel{must(sealer.Append(nil, request, true)), sealer}
}

// send returns the content of the gateway's 200 reply, or the cause of any other.
func (p parcel) send(via route) ([]byte, error) {
	reply, err := via.post(exchange.OHTTPPath, http.Header{"Content-Type": {ohttp.Chunked.RequestType()}}, p.bytes)
	if err == nil {
		reply, err = p.sealer.Response().Append(nil, reply, true)
	}
	if err != nil {
		return nil, err
	}
	head, content, err := bhttp.ParseResponse(reply)
	switch {
	case err != nil || head.Status == http.StatusOK:
		return content, err
	case exchange.IsBundle(&head):
		return nil, problem.StaleKey
	}
	return nil, problem.Parse(head.Status, content)
}

func (w *wire) bundle(seat attest.Seat) ([]byte, error) { return w.bundleVia(w.relay, seat) }

func (w *wire) bundleVia(via route, seat attest.Seat) ([]byte, error) {
	return w.wrap(exchange.BundleRequest(seat)).send(via)
}

// A sealed is a question in its envelope.
type sealed struct {
	question []byte
	token    token.Token
	envelope []byte
	sealer   *v1phone.RequestSealer
}

func (w *wire) seal(seat attest.Seat, tok token.Token) sealed {
	return w.sealTo(must(w.view.Admit(seat, must(w.bundle(seat)), w.now())), tok)
}

// askWith asks seat 0 a question with tok. A gateway that has no ledger to spend at gives no bundle either.
func (w *wire) askWith(via route, tok token.Token) error {
	bundle, err := w.bundle(0)
	if err != nil {
		return err
	}
	return w.ask(via, w.sealTo(must(w.view.Admit(0, bundle, w.now())), tok))
}

func (w *wire) sealTo(to *view.Recipient, tok token.Token) sealed {
	s := sealed{question: randomBytes(100), token: tok, sealer: must(v1phone.Seal(to, tok.Digest(), w.now()))}
	head := bhttp.Request{Method: http.MethodPost, Scheme: "https", Authority: "node.invalid", Path: exchange.AskPath}
	s.envelope = must(s.sealer.Append(nil, head.Append(nil, s.question), true))
	return s
}

func (w *wire) parcel(s sealed) parcel {
	return w.wrap(exchange.AskRequest(s.token).Append(nil, s.envelope))
}

// ask returns nil only if the node gave the right answer.
func (w *wire) ask(via route, s sealed) error { return s.check(w.parcel(s).send(via)) }

func (s sealed) check(reply []byte, err error) error {
	if err == nil {
		reply, err = s.sealer.Response().Append(nil, reply, true)
	}
	if err != nil {
		return err
	}
	head, answer, err := bhttp.ParseResponse(reply)
	switch {
	case err != nil:
		return err
	case head.Status != http.StatusOK:
		return problem.Parse(head.Status, answer)
	case string(answer) != digest(s.question):
		panic(fmt.Sprintf("a wrong answer: %q", answer))
	}
	return nil
}
