package api

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

func TestACallFindsALeaderThatTheConfigLacks(t *testing.T) {
	party := mtlstest.New(t)
	replica := func(name string, h http.HandlerFunc) serve.Endpoint {
		s := httptest.NewUnstartedServer(h)
		s.TLS, s.EnableHTTP2 = party.Identity(mtls.Log, name).ServerConfig(), true
		s.StartTLS()
		t.Cleanup(s.Close)
		return serve.Endpoint{Name: name, Addr: s.Listener.Addr().String()}
	}
	dead := serve.Endpoint{Name: "log-2", Addr: mtlstest.FreeAddr(t)}
	replacement := replica("log-2", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "{}") })
	restarted := replica("log-1", func(w http.ResponseWriter, _ *http.Request) { Refer(w, []serve.Endpoint{replacement}) })
	notYet := replica("log-3", func(w http.ResponseWriter, _ *http.Request) { Refer(w, []serve.Endpoint{dead}) })

	c := NewClient([]serve.Endpoint{restarted, dead, notYet}, party.Identity(mtls.Platform, "platform-1"))
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := c.Status(ctx); err != nil {
		t.Fatal(err)
	}
}
