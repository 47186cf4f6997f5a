package issuer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestIssuersCallOverSessionsUnlessOneIsOfTheLastRelease(t *testing.T) {
	listenAsBefore := func(ctx context.Context, addr string, id *mtls.Identity, h http.Handler) error {
		return serve.HTTP(ctx, addr, id.ServerConfig(), h)
	}
	callAsBefore := func(id *mtls.Identity) (*http.Client, func()) {
		client := id.HTTPClient(mtls.Issuer)
		return client, client.CloseIdleConnections
	}
	callNow := func(id *mtls.Identity) (*http.Client, func()) {
		p := callIssuers(id, nil)
		return p.client, p.sessions.Close
	}
	listenNow := new(server).listenToServers
	for name, c := range map[string]struct {
		listen func(context.Context, string, *mtls.Identity, http.Handler) error
		call   func(*mtls.Identity) (*http.Client, func())
		want   string
	}{
		"both new":   {listenNow, callNow, "caller true"},
		"old server": {listenAsBefore, callNow, "caller false"},
		"old caller": {listenNow, callAsBefore, "caller false"},
	} {
		t.Run(name, func(t *testing.T) {
			simhost.Run(t, func(t *testing.T) {
				party, addr := mtlstest.New(t), mtlstest.FreeAddr(t)
				server := party.Identity(mtls.Issuer, "server")
				h := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					fmt.Fprint(w, mtls.Caller(r).Name, " ", session.Carries(r))
				})
				ctx, stop := context.WithCancel(simhost.Context(t))
				var serving sync.WaitGroup
				defer serving.Wait()
				defer stop()
				serving.Go(func() { c.listen(ctx, addr, server, mtls.Allow(h, mtls.Issuer)) })
				time.Sleep(time.Second)

				client, hangUp := c.call(party.Identity(mtls.Issuer, "caller"))
				defer hangUp()
				if got, err := serve.Get(ctx, client, "https://"+addr); string(got) != c.want || err != nil {
					t.Errorf("got %q, %v", got, err)
				}
				stranger, leave := c.call(party.Identity(mtls.Gateway, "stranger"))
				defer leave()
				if _, err := serve.Get(ctx, stranger, "https://"+addr); !errors.Is(err, problem.Forbidden) {
					t.Errorf("a gateway got %v", err)
				}
			})
		})
	}
}

func TestAnIssuerAsksByQueryUnlessItsPeerMustWaitOrRefuse(t *testing.T) {
	peer := newFixture(t, 40).server
	simhost.Run(t, func(t *testing.T) {
		party, addr := mtlstest.New(t), mtlstest.FreeAddr(t)
		var requests atomic.Int32
		h := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			peer.serveTally(w, r)
		})
		ctx, stop := context.WithCancel(simhost.Context(t))
		var serving sync.WaitGroup
		defer serving.Wait()
		defer stop()
		id := party.Identity(mtls.Issuer, "peer")
		serving.Go(func() { peer.listenToServers(ctx, addr, id, mtls.Allow(h, mtls.Issuer)) })
		time.Sleep(time.Second)

		query := tallyQuery{Number: 7, Daily: 40, Counts: counts{"third": 8}}
		expect := func(p peers, query tallyQuery, heard bool, inRequests int32) {
			t.Helper()
			reply := <-p.ask(ctx, []serve.Endpoint{{Name: "peer", Addr: addr}}, query, func(serve.Endpoint, tallyReply) {})
			if n := requests.Swap(0); reply.heard != heard || heard && reply.Counts["third"] != 8 || n != inRequests {
				t.Errorf("after %d requests: %+v", n, reply)
			}
		}
		caller := callIssuers(party.Identity(mtls.Issuer, "caller"), nil)
		defer caller.sessions.Close()
		expect(caller, query, true, 1) // This opens the session.
		expect(caller, query, true, 0)
		expect(caller, tallyQuery{}, false, 1)

		stranger := callIssuers(party.Identity(mtls.Gateway, "stranger"), nil)
		defer stranger.sessions.Close()
		expect(stranger, query, false, 0)
		expect(stranger, query, false, 0)

		peer.quota.mu.Lock()
		peer.quota.inherited = &bequest{Day: math.MaxUint32}
		peer.quota.mu.Unlock()
		expect(caller, query, true, 1)
	})
}
