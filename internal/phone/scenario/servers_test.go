package scenario

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// A relay in its default settings may hold a reply back until it is whole.
func TestABufferingRelayStillGetsTheQuestionAnsweredOnce(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Stock = true
		want := count(f)
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			resp, err := f.Serve(req)
			if err != nil {
				return nil, err
			}
			body, err := io.ReadAll(resp.Body)
			if err != nil {
				return fabrictest.Reply(http.StatusBadGateway, "text/html", nil), nil //nolint:nilerr // the relay's own reply
			}
			replaceBody(resp, iotest.HalfReader(bytes.NewReader(body)))
			return resp, nil
		}
		if a, err := p.ask("q"); err != nil || string(a.Body) != want || f.Started() != 1 || f.Spent() != 1 {
			t.Errorf("got %v, from %d inferences", err, f.Started())
		}
	})
}

func TestRelaysWithWholeURLsAndViewsFromElsewhere(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Stock = true
		f.Root.Relays = []string{"https://bought.invalid/ohttp/larchmere", "https://rented.invalid/r?to=larchmere"}
		f.Root.Extensions = map[string]json.RawMessage{"views": json.RawMessage(`["https://cdn.invalid/larchmere/view"]`)}
		p.restart()
		var (
			mu   sync.Mutex
			seen = map[string]bool{}
		)
		overLink(f, func(req *http.Request) (*http.Response, error) {
			mu.Lock()
			defer mu.Unlock()
			url := req.URL.String()
			if req.Method == http.MethodGet {
				url, _, _ = strings.Cut(url, "?")
			}
			seen[req.Method+" "+url] = true
			return nil, nil
		})
		for i := range 30 {
			p.fillWallet()
			c := p.chat()
			time.Sleep(time.Minute)
			within(t, time.Duration(3-min(i, 1))*linkTrip, func() { c.mustSay(fmt.Sprint("chat ", i)) })
			within(t, linkTrip, func() { c.mustSay("at once") })
			time.Sleep(time.Minute)
			within(t, 2*linkTrip, func() { c.mustSay("later") })
		}
		if len(seen) != 3 || !seen["GET https://cdn.invalid/larchmere/view"] || !seen["POST "+f.Root.Relays[0]] || !seen["POST "+f.Root.Relays[1]] {
			t.Errorf("it asked for %v", seen)
		}
	})
}

// An app that must change how the client dials starts from the Config's transport, which trusts the fleet's TLS roots.
func TestAnAppsOwnDialerCarriesItsQuestions(t *testing.T) {
	f := fabrictest.New(t, 4)
	t.Cleanup(f.Listen().Close)
	cfg, err := blindlot.ParseConfig(f.Config())
	if err != nil {
		t.Fatal(err)
	}
	var dials atomic.Int32
	own := cfg.NewTransport()
	defer own.CloseIdleConnections()
	own.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	p := newPhone(t, f, blindlot.MemoryStorage())
	p.opts.Transport = own
	p.restart()
	p.answer("q")
	if dials.Load() == 0 {
		t.Error("the app's dialer was not used")
	}
}

func TestAnAppsOwnTransportFollowsTheTrustRootsAuthorities(t *testing.T) {
	type wrapper struct{ http.RoundTripper }
	for name, give := range map[string]func(*http.Transport) http.RoundTripper{
		"as it is": func(own *http.Transport) http.RoundTripper { return own },
		"cloned":   func(own *http.Transport) http.RoundTripper { return own.Clone() },
		"wrapped":  func(own *http.Transport) http.RoundTripper { return wrapper{own} },
	} {
		t.Run(name, func(t *testing.T) {
			if !followsAuthorities(t, give) {
				t.Error("it still trusts the authorities that it shipped with")
			}
		})
	}
}

// It is expected to fail: see journal/bugs/own-transport-misses-new-authority.md.
func TestKnownIssueAWrappedCloneOfTheTransportMissesANewAuthority(t *testing.T) {
	follows := followsAuthorities(t, func(own *http.Transport) http.RoundTripper { return struct{ http.RoundTripper }{own.Clone()} })
	known.Issue(t, !follows, "it follows the successor's authorities: %v", follows)
}

func followsAuthorities(t *testing.T, give func(*http.Transport) http.RoundTripper) bool {
	f := fabrictest.New(t, 4)
	t.Cleanup(f.Listen().Close)
	cfg, err := blindlot.ParseConfig(f.Config())
	if err != nil {
		t.Fatal(err)
	}
	// The successor names only another authority, so a phone that follows it no longer trusts the relay.
	_, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), IsCA: true, BasicConstraintsValid: true}
	other, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	f.Succeed(f.Root, func(next *trustroot.Root) {
		next.TLSRoots = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: other}))
	})
	own := cfg.NewTransport()
	defer own.CloseIdleConnections()
	c, err := blindlot.New(cfg, blindlot.Options{Storage: blindlot.MemoryStorage(), Transport: give(own)})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := c.Refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	_, distrusts := errors.AsType[x509.UnknownAuthorityError](c.Refresh(t.Context()))
	return distrusts
}
