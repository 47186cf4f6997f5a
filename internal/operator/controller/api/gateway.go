package api

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// reportPatience is how long a replica may leave a gateway's session without a word.
const reportPatience = 3 * time.Second

// NewGatewayClient is NewClient for a gateway or a ledger replica, each of which calls every replica of the log several times a second.
func NewGatewayClient(logs []serve.Endpoint, id *mtls.Identity, env serve.Env) *Client {
	return newServerClient(logs, id, env, session.NewTransport(func() *http.Transport { return id.Transport(mtls.Peer{Role: mtls.Log}) }))
}

// Report tells every replica which seats a gateway reaches, and returns the leader's reply. Asking
// them in turn would make a new leader wait for the time-out of a silent one. It needs a gateway's client.
func (c *Client) Report(ctx context.Context, r Report) (Doubts, error) {
	r.Zone = c.Zone
	encoded, _ := json.Marshal(r) // numbers and strings always encode
	doubts, err := tellAll(c, servertiming.GatewayReport, func(at serve.Endpoint) (Doubts, error) { return c.reportTo(ctx, at, encoded) })
	if err == nil {
		c.toldDirectory.Store(&toldVersion{doubts.Directory, time.Now()})
	}
	return doubts, err
}

func (c *Client) reportTo(ctx context.Context, at serve.Endpoint, report json.RawMessage) (Doubts, error) {
	// One that is still waiting for a connection when the next is due would arrive after that.
	connecting, cancel := context.WithTimeout(ctx, servertiming.GatewayReport)
	defer cancel()
	conn, err := c.sessions.Connect(connecting, at.Address())
	if err != nil {
		return Doubts{}, err
	}
	s, is := conn.(*session.Client)
	if !is {
		return callAt[Doubts](ctx, c, at, "report", report, readPatience)
	}
	reply, err := s.Ask(ctx, report, reportPatience)
	if err != nil {
		return Doubts{}, err
	}
	var notice Notice
	if err := json.Unmarshal(reply, &notice); err != nil || notice.Doubts == nil {
		c.AddLogs(notice.Replicas)
		return Doubts{}, problem.NotLeader
	}
	return *notice.Doubts, nil
}
