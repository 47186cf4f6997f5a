package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// servingRoles are those that every question needs, beside the ledger and a node.
var servingRoles = []mtls.Role{mtls.Relay, mtls.Gateway, mtls.Issuer}

// A readiness is what the command has found of one server.
type readiness string

const (
	isReady  readiness = "ready"
	notReady readiness = "not ready"
	// noAnswer is a server that is down, or out of this machine's reach.
	noAnswer readiness = "no answer"
	// cannotTell is a server that answers, and does not say whether it is ready.
	cannotTell readiness = "cannot tell"
)

type serverReadiness struct {
	api.Server
	State readiness `json:"state"`
	Why   string    `json:"why,omitempty"`
}

// askServers asks every relay, gateway and issuer whether it is ready. The result is whole once asking is done.
func askServers(ctx context.Context, asking *sync.WaitGroup, op *api.Operator) ([]serverReadiness, error) {
	servers, err := op.Servers()
	if err != nil {
		return nil, err
	}
	relays, err := relayClient(servers)
	if err != nil {
		return nil, err
	}
	all := make([]serverReadiness, len(servers.List))
	for i, server := range servers.List {
		client := relays
		if server.Role != mtls.Relay {
			client = op.ClientFor(server)
		}
		asking.Go(func() { all[i] = askServer(ctx, client, server) })
	}
	return all, nil
}

// relayClient reaches relays as a phone does, with no certificate of its own.
func relayClient(servers api.Servers) (*http.Client, error) {
	own, err := os.ReadFile(string(servers.RelayRoots))
	if err != nil {
		return nil, err
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	roots.AppendCertsFromPEM(own)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, ForceAttemptHTTP2: true}}, nil
}

func askServer(ctx context.Context, client *http.Client, server api.Server) serverReadiness {
	var said serve.Readiness
	err := callServer(ctx, client, http.MethodGet, server.URL+serve.ReadyPath, nil, &said)
	switch {
	case err == nil && said.Ready:
		return serverReadiness{server, isReady, ""}
	case err == nil:
		return serverReadiness{server, notReady, strings.ReplaceAll(said.Why, "\n", "; ")}
	case errors.Is(err, errEarlierRelease):
		return serverReadiness{server, cannotTell, "it answers, but its software does not say whether it is ready"}
	case errors.Is(err, problem.Overloaded):
		return serverReadiness{server, cannotTell, "it answers, but is overloaded"}
	default:
		return serverReadiness{server, noAnswer, err.Error()}
	}
}

var errEarlierRelease = errors.New("it runs an earlier release")

// callServer makes one request, at a path that release 3c689641 lacks, and decodes the reply.
func callServer(ctx context.Context, client *http.Client, method, url string, body io.Reader, reply any) error {
	req, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return err
	}
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusOK:
		return json.NewDecoder(io.LimitReader(resp.Body, 1<<16)).Decode(reply)
	case http.StatusNotFound:
		return errEarlierRelease
	default:
		return problem.Read(resp)
	}
}

// judge lists what keeps questions from being answered, and what it has no proof of either way.
func (s *clusterStatus) judge(now time.Time) {
	s.Problems = []string{}
	s.judgeRoles()
	shards := map[uint16][]*ledger.Status{}
	for _, replica := range s.Ledger {
		if r := replica.Status; r != nil && r.Voting && r.Problem == "" {
			shards[r.Shard] = append(shards[r.Shard], r)
		}
	}
	accepts := len(s.Ledger) == 0
	for _, voters := range shards {
		accepts = accepts || ledger.CanAccept(voters)
	}
	s.note(!accepts, "no ledger shard shows a quorum that accepts tokens")
	if s.Fleet == nil {
		s.note(true, "%v, so cannot tell whether seats are live", errNoController)
		return
	}
	if l := s.Fleet.Ledger; l != nil {
		s.note(l.RotationHeld != "", "the token key cannot rotate: %s", l.RotationHeld)
	}
	s.note(s.Fleet.FleetUnheard, "most seats cannot be heard")
	s.note(s.Fleet.Pools == nil && s.Fleet.Live < max(s.Fleet.Floor, 1), "too few seats are live for phones to ask")
	// Dead seats stay listed as far as the floor needs them, so the count of live ones never shows a dead pool.
	s.note(s.Fleet.Pools == nil && 2*len(s.Fleet.Failing) > s.Fleet.Live, "most live seats are unwell")
	for _, p := range s.Fleet.Pools {
		s.note(!p.Closed && 2*p.Failing > p.Live, "most live seats of pool %s are unwell", p.Name)
		s.note(p.Closed, "pool %s is closed", p.Name)
		s.note(!p.Closed && p.Live < p.Floor, "too few seats of pool %s are live for phones to ask", p.Name)
		s.note(!p.Closed && p.Unheard, "most seats of pool %s cannot be heard", p.Name)
	}
	s.note(s.Approval != nil && !now.Before(s.Approval.Expiry), "by this machine's clock, the approval has run out")
}

// judgeRoles takes each region by itself, since an app may allow only one.
func (s *clusterStatus) judgeRoles() {
	var regions []string
	for _, server := range s.Servers {
		regions = append(regions, server.Region)
	}
	slices.Sort(regions)
	for _, region := range slices.Compact(regions) {
		for _, role := range servingRoles {
			found := map[readiness]bool{}
			for _, server := range s.Servers {
				if server.Role == role && server.Region == region {
					found[server.State] = true
				}
			}
			which := string(role)
			if region != "" {
				which += " of region " + region
			}
			switch {
			case found[isReady]:
			case found[cannotTell]:
				s.Doubts = append(s.Doubts, fmt.Sprintf("cannot tell whether any %s is ready", which))
			case found[notReady]:
				s.note(true, "no %s is ready", which)
			default:
				s.note(true, "no %s answers this machine", which)
			}
		}
	}
}

func (s *clusterStatus) note(holds bool, format string, args ...any) {
	if holds {
		s.Problems = append(s.Problems, fmt.Sprintf(format, args...))
	}
}

func printRoles(w io.Writer, s clusterStatus) {
	for _, role := range servingRoles {
		title := "\n" + strings.ToUpper(string(role[:1])) + string(role[1:]) + "s\n"
		for _, server := range s.Servers {
			if server.Role == role {
				fmt.Fprintf(w, "%s  %s\t%s\t%s\t%s\n", title, server.Name, server.Region, server.State, server.Why)
				title = ""
			}
		}
	}
	for _, doubt := range s.Doubts {
		fmt.Fprintf(w, "\nNote: %s\n", doubt)
	}
}
