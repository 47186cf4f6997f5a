package api

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// replicasOf returns a way to start a mock log replica.
func replicasOf(t *testing.T, party *mtlstest.Party) func(string, http.HandlerFunc) serve.Endpoint {
	return func(name string, h http.HandlerFunc) serve.Endpoint {
		s := httptest.NewUnstartedServer(h)
		s.TLS, s.EnableHTTP2 = party.Identity(mtls.Log, name).ServerConfig(), true
		s.StartTLS()
		t.Cleanup(s.Close)
		return serve.Endpoint{Name: name, Addr: s.Listener.Addr().String()}
	}
}

func TestACallFindsALeaderThatTheConfigLacks(t *testing.T) {
	party := mtlstest.New(t)
	replica := replicasOf(t, party)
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

// The first replica has lost the lead without knowing it, and holds each order for as long as the caller waits.
func TestAnOrderDoesNotWaitBehindASilentReplica(t *testing.T) {
	party := mtlstest.New(t)
	replica := replicasOf(t, party)
	silent := replica("log-1", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	leader := replica("log-2", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "{}") })
	c := NewClient([]serve.Endpoint{silent, leader}, party.Identity(mtls.Operator, "operator"))
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := call[struct{}](ctx, c, "restate", 1, time.Hour); err != nil || c.leader.Load() != 1 {
		t.Errorf("it takes replica %d for the leader: %v", c.leader.Load(), err)
	}
}

func TestAnOrderThatRunsOutOfTimeSaysWhatTheLeaderWaitsFor(t *testing.T) {
	party := mtlstest.New(t)
	replica := replicasOf(t, party)
	ctx, cancel := context.WithCancel(t.Context())
	var asked atomic.Int64
	leader := replica("log-1", func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) == 3 { // the follower has had the last word
			cancel()
			return
		}
		respond.Problem(w, problem.New(problem.Unavailable, "too few gateways"))
	})
	follower := replica("log-2", func(w http.ResponseWriter, _ *http.Request) { Refer(w, nil) })
	c := NewClient([]serve.Endpoint{leader, follower}, party.Identity(mtls.Operator, "operator"))
	defer c.Close()
	if _, err := call[struct{}](ctx, c, "rotate", 1, time.Hour); err == nil || !strings.Contains(err.Error(), "too few gateways") {
		t.Errorf("got %v", err)
	}
}
