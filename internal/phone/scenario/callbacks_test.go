package scenario

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/token"
)

// What the app supplies may hang or fail. Every call still ends by its deadline, and names the true cause.

func TestAnAccountTokenThatNeverReturnsStopsNoLaterQuestion(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		var called atomic.Bool
		p.opts.AccountToken = func(context.Context) (string, error) {
			if !called.Swap(true) {
				<-t.Context().Done()
			}
			return fabrictest.Account, nil
		}
		p.restart()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		within(t, 2*time.Second, func() {
			if _, err := p.Ask(ctx, []byte("first")); blindlot.CodeOf(err) != blindlot.Unavailable {
				t.Errorf("got %v", err)
			}
		})
		within(t, 0, func() { p.answer("second") })
		within(t, time.Second, func() { p.Close() })
	})
}

// A stuckStorage never gives its lock once it is stuck.
type stuckStorage struct {
	blindlot.Storage
	stuck atomic.Bool
	over  <-chan struct{}
}

func (s *stuckStorage) Lock() error {
	if s.stuck.Load() {
		<-s.over
		return errors.New("the test is over")
	}
	return s.Storage.Lock()
}

func TestAStorageThatHangsStopsNoCallPastItsDeadline(t *testing.T) {
	for name, call := range map[string]func(context.Context, *blindlot.Client) error{
		"Ask":     func(ctx context.Context, c *blindlot.Client) error { return second(c.Ask(ctx, []byte("q"))) },
		"Stream":  func(ctx context.Context, c *blindlot.Client) error { return second(c.Stream(ctx, []byte("q"))) },
		"Refresh": func(ctx context.Context, c *blindlot.Client) error { return c.Refresh(ctx) },
		"Refill":  func(ctx context.Context, c *blindlot.Client) error { return c.Refill(ctx) },
	} {
		for _, from := range []time.Duration{0, linkTrip / 2} {
			t.Run(fmt.Sprint(name, " ", from), func(t *testing.T) {
				simulate(t, func(t *testing.T, _ *phone, f *fabrictest.Fabric) {
					overLink(f, nil)
					storage := &stuckStorage{Storage: blindlot.MemoryStorage(), over: t.Context().Done()}
					storage.stuck.Store(from == 0)
					time.AfterFunc(from, func() { storage.stuck.Store(true) })
					p := newPhone(t, f, storage)
					ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
					defer cancel()
					within(t, 2100*time.Millisecond, func() {
						if err := call(ctx, p.Client); blindlot.CodeOf(err) != blindlot.StorageFailed {
							t.Errorf("got %v", err)
						}
					})
					p.Prepare()
					within(t, 5*time.Second, func() { p.Close() })
				})
			})
		}
	}
}

func second[T any](_ T, err error) error { return err }

func TestNoOutageIsReportedAsABadAccount(t *testing.T) {
	issuer := func(status int) func(*phone, *fabrictest.Fabric) {
		return func(_ *phone, f *fabrictest.Fabric) {
			f.Intercept = func(req *http.Request) (*http.Response, error) {
				switch {
				case req.URL.Path != token.RequestPath:
					return nil, nil
				case status == 0:
					return nil, errors.New("no route")
				default:
					return fabrictest.Reply(status, "text/html", []byte("<h1>No")), nil
				}
			}
		}
	}
	account := func(err error) func(*phone, *fabrictest.Fabric) {
		return func(p *phone, _ *fabrictest.Fabric) {
			p.opts.AccountToken = func(context.Context) (string, error) { return "", err }
		}
	}
	for name, tc := range map[string]struct {
		spoil func(*phone, *fabrictest.Fabric)
		want  blindlot.Code
	}{
		"the app's sign-in service is down":  {account(errors.New("no route")), blindlot.Unavailable},
		"the app says that it is signed out": {account(fmt.Errorf("signed out: %w", blindlot.Unauthorized)), blindlot.Unauthorized},
		"the app has no token":               {account(nil), blindlot.Unauthorized},
		"the issuers are out of reach":       {issuer(0), blindlot.Unavailable},
		"a firewall says 403":                {issuer(http.StatusForbidden), blindlot.Unavailable},
		"a proxy says 401":                   {issuer(http.StatusUnauthorized), blindlot.Unavailable},
		"a proxy says 429":                   {issuer(http.StatusTooManyRequests), blindlot.Busy},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(_ *testing.T, p *phone, f *fabrictest.Fabric) {
				tc.spoil(p, f)
				p.restart()
				p.fail("q", tc.want)
			})
		})
	}
}

func TestADateBeforeTheRelaysCertificateIsAWrongClock(t *testing.T) {
	f := fabrictest.New(t, 4)
	server := f.Listen()
	defer server.Close()
	past := func() time.Time { return server.Certificate().NotBefore.AddDate(0, 0, -3) }
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	for name, transport := range map[string]http.RoundTripper{
		"the default transport": nil,
		"the app's":             &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, Time: past}},
	} {
		c := newClient(t, f, blindlot.Options{Storage: blindlot.MemoryStorage(), Now: past, Transport: transport})
		if err := c.Refresh(t.Context()); blindlot.CodeOf(err) != blindlot.WrongClock {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
