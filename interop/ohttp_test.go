package interop

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/v1phone"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

func (c *cluster) httpClient(t *testing.T) *http.Client {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: must(rootfile.Load(c.Device)).CertPool()}, ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: time.Minute}
}

// An outsider is a phone whose outer layer is ohttp-ts and whose tokens come from
// privacypass-ts. Only verification and the envelope, which no standard covers, are ours.
type outsider struct {
	*cluster
	t       *testing.T
	relay   string
	chunked bool
	view    *view.Verified
}

func newOutsider(t *testing.T, relay string, chunked bool) *outsider {
	c := runningCluster(t)
	root := must(rootfile.Load(c.Device))
	resp := must(c.httpClient(t).Get(relay + view.Memory{}.Path(root)))
	defer resp.Body.Close()
	return &outsider{c, t, relay, chunked, must(view.Verify(root, view.Memory{}, must(io.ReadAll(resp.Body)), time.Now()))}
}

func (o *outsider) tokens() (authorizations []string) {
	o.script(o.t, "privacypass.js", map[string]any{"issuer": o.Issuers[0], "accountToken": o.AccountToken}, &authorizations)
	if len(authorizations) != 3 {
		o.t.Fatalf("got %d tokens", len(authorizations))
	}
	return authorizations
}

func (o *outsider) post(path string, headers map[string]string, body []byte) ([]byte, error) {
	var reply struct {
		Status int
		Body   []byte
	}
	o.script(o.t, "ohttp.js", map[string]any{
		"relay": o.relay + exchange.OHTTPPath, "chunked": o.chunked, "keyConfig": o.view.Manifest().Gateway.Config,
		"target": "https://" + exchange.Authority + path, "headers": headers, "body": body,
	}, &reply)
	if reply.Status != http.StatusOK {
		return nil, problem.Parse(reply.Status, reply.Body)
	}
	return reply.Body, nil
}

// ask checks the answer to a random question of the given size.
func (o *outsider) ask(authorization string, size int) error {
	seat := o.view.LiveSeat(size % o.view.LiveSeats())
	bundle := must(o.post(exchange.BundlePath, nil, []byte{0, 0, 0, byte(seat)}))
	recipient := must(o.view.Admit(seat, bundle, time.Now()))
	sealer := must(v1phone.Seal(recipient, must(redeem.ParseAuthorization(authorization)).Digest(), time.Now()))

	question := make([]byte, size)
	rand.Read(question)
	inner := (&bhttp.Request{Method: http.MethodPost, Scheme: "https", Path: "/v1/ask"}).Append(nil, question)
	sealed, err := o.post(exchange.AskPath, map[string]string{"Authorization": authorization}, must(sealer.Append(nil, inner, true)))
	if err != nil {
		return err
	}
	_, answer, err := bhttp.ParseResponse(must(sealer.Response().Append(nil, sealed, true)))
	if err == nil && string(answer) != builtinAnswer(question) {
		o.t.Errorf("a question of %d bytes was answered with %q", size, answer)
	}
	return err
}

func testOutsider(t *testing.T, relay string) {
	for name, chunked := range map[string]bool{"plain": false, "chunked": true} {
		t.Run(name, func(t *testing.T) {
			o := newOutsider(t, relay, chunked)
			tokens := o.tokens()
			for i, size := range []int{0, 1001, 300_002} {
				if err := o.ask(tokens[i], size); err != nil {
					t.Errorf("token %d, %d bytes: %v", i, size, err)
				}
			}
			if err := o.ask(tokens[0], 3); !errors.Is(err, problem.TokenSpent) {
				t.Errorf("a token's second use: %v", err)
			}
		})
	}
}

func TestOHTTPTSAndPrivacyPassTS(t *testing.T) {
	testOutsider(t, runningCluster(t).Relays[0])
}
