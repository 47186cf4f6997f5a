package path

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/v1phone"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream"
	"larchmere.example/blindlot/internal/wire/stream/pull"
	"larchmere.example/blindlot/internal/wire/token"
)

// A phone speaks the protocol with none of the real client's retries.
type phone struct {
	*fabric
	t         testing.TB
	url       string
	transport *http.Transport
	mode      ohttp.Mode
}

// entries lists the ways in: the relay by each HTTP version, and a gateway as a
// stock relay calls it.
var entries = []string{"http1", "http2", "stock"}

func (f *fabric) phone(t testing.TB, entry string) *phone {
	p := &phone{fabric: f, t: t, url: f.Root.Relays[0], mode: ohttp.Chunked}
	p.transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: f.Roots()}, DialContext: f.phones.DialContext, ForceAttemptHTTP2: entry == "http2"}
	if entry == "stock" {
		p.url = "https://" + f.Gateways[0].Addr()
		p.transport.TLSClientConfig = f.Identity(mtls.Relay, "stock").ClientConfig(mtls.Peer{Role: mtls.Gateway})
	}
	t.Cleanup(p.transport.CloseIdleConnections)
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
	content := pull.NewReader(sealed, stream.Chain{outer.Response(), decoder})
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
	p.Eventually("the seat's bundle was served", func() bool {
		var err error
		bundle, err = p.send(exchange.BundleRequest(attest.Seat(0)))
		return err == nil
	})
	return must(p.Verified(time.Now()).Admit(0, bundle, time.Now()))
}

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
	answer := pull.NewReader(sealed, stream.Chain{q.inner.Response(), decoder})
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
