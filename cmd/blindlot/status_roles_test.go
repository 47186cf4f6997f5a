package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

func TestOnlyAServersOwnWordMakesItReady(t *testing.T) {
	for _, c := range []struct {
		status int
		body   string
		want   readiness
	}{
		{200, `{"ready": true}`, isReady},
		{200, `{"ready": false}`, notReady},
		{200, "<html>a portal", noAnswer},
		{404, "404 page not found", cannotTell},
		{502, "a balancer with nothing behind it", noAnswer},
		{503, "a balancer with nothing behind it", noAnswer},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.status)
			io.WriteString(w, c.body)
		}))
		if got := askServer(t.Context(), server.Client(), api.Server{URL: server.URL}); got.State != c.want {
			t.Errorf("%d %s: got %+v, want %s", c.status, c.body, got, c.want)
		}
		server.Close()
	}
}

func TestStatusNamesWhatStopsQuestions(t *testing.T) {
	now := time.Now()
	relays := func(first, second readiness) func(*clusterStatus) {
		return func(s *clusterStatus) { s.Servers[0].State, s.Servers[1].State = first, second }
	}
	for name, c := range map[string]struct {
		change           func(*clusterStatus)
		problems, doubts []string
	}{
		"one relay is left":          {change: relays(noAnswer, isReady)},
		"a region's relays are down": {relays(noAnswer, noAnswer), []string{"no relay of region eu answers this machine"}, nil},
		"or unready":                 {relays(notReady, noAnswer), []string{"no relay of region eu is ready"}, nil},
		"or of an earlier release":   {relays(cannotTell, notReady), nil, []string{"cannot tell whether any relay of region eu is ready"}},
		"under the floor":            {func(s *clusterStatus) { s.Fleet.Live = 1 }, []string{"too few seats are live for phones to ask"}, nil},
		"a pool under its floor": {func(s *clusterStatus) {
			s.Fleet.Pools = []api.PoolStatus{{Pool: pool.Pool{Name: "a"}, Live: 2, Floor: 2}, {Pool: pool.Pool{Name: "b"}, Floor: 1}}
		}, []string{"too few seats of pool b are live for phones to ask"}, nil},
		"one seat to draw around":   {change: func(s *clusterStatus) { s.Fleet.Failing = []attest.Seat{0} }},
		"dead seats fill the floor": {func(s *clusterStatus) { s.Fleet.Failing = []attest.Seat{0, 1} }, []string{"most live seats are unwell"}, nil},
		"or a pool's": {func(s *clusterStatus) {
			s.Fleet.Pools = []api.PoolStatus{{Pool: pool.Pool{Name: "a"}, Live: 4, Floor: 4, Failing: 1}, {Pool: pool.Pool{Name: "b"}, Live: 2, Floor: 2, Failing: 2}}
		}, []string{"most live seats of pool b are unwell"}, nil},
		"no approval left": {func(s *clusterStatus) { s.Approval.Expiry = now }, []string{"by this machine's clock, the approval has run out"}, nil},
		"no ledger":        {func(s *clusterStatus) { s.Ledger = make([]ledgerReplica, 3) }, []string{"no ledger shard shows a quorum that accepts tokens"}, nil},
		"no controller":    {func(s *clusterStatus) { s.Fleet = nil }, []string{"no controller answered, so cannot tell whether seats are live"}, nil},
	} {
		s := clusterStatus{Fleet: &api.Status{Live: 2, Floor: 2}, Approval: &manifest.Approval{Expiry: now.Add(time.Hour)}}
		for _, region := range []string{"eu", "us"} {
			for _, role := range []mtls.Role{mtls.Relay, mtls.Relay, mtls.Gateway, mtls.Issuer} {
				s.Servers = append(s.Servers, serverReadiness{Server: api.Server{Role: role, Region: region}, State: isReady})
			}
		}
		c.change(&s)
		if s.judge(now); !slices.Equal(s.Problems, c.problems) || !slices.Equal(s.Doubts, c.doubts) {
			t.Errorf("%s: problems %q, doubts %q", name, s.Problems, s.Doubts)
		}
	}
}
