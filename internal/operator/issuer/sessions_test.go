package issuer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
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
	for name, c := range map[string]struct {
		listen func(context.Context, string, *mtls.Identity, http.Handler) error
		call   func(*mtls.Identity) (*http.Client, func())
		want   string
	}{
		"both new":   {listenToServers, callIssuers, "caller true"},
		"old server": {listenAsBefore, callIssuers, "caller false"},
		"old caller": {listenToServers, callAsBefore, "caller false"},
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
