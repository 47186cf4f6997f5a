package controller

import (
	"encoding/json"
	"net/http"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/problem"
)

const maxRequest = 4 << 20

func (c *controller) routes() http.Handler {
	mux := http.NewServeMux()
	route := func(method, name string, h http.HandlerFunc, roles ...mtls.Role) {
		mux.Handle(method+" "+api.Prefix+name, mtls.Allow(h, roles...))
	}
	route("POST", "heartbeat", lead(c, (*leader).heartbeat), mtls.Platform)
	route("POST", "source", lead(c, (*leader).source), mtls.Platform)
	route("POST", "report", lead(c, (*leader).report), mtls.Gateway)
	route("POST", "replica", lead(c, (*leader).replica), mtls.Ledger)
	route("POST", "directory", lead(c, (*leader).directory), mtls.Gateway, mtls.Operator)
	route("POST", "release", lead(c, (*leader).release), mtls.Platform, mtls.Operator)
	route("POST", "enrolment", lead(c, (*leader).enrolment), mtls.Platform)
	route("POST", "status", lead(c, (*leader).status), mtls.Operator)
	route("POST", "publish", lead(c, (*leader).publish), mtls.Operator)
	route("POST", "name", lead(c, (*leader).name), mtls.Operator)
	route("POST", "rollout", lead(c, (*leader).rollout), mtls.Operator)
	route("POST", "revoke", lead(c, (*leader).revoke), mtls.Operator)
	route("POST", "seats", lead(c, (*leader).setSeats), mtls.Operator)
	route("POST", "enrol", lead(c, (*leader).enrol), mtls.Operator)
	route("POST", "rotate", lead(c, (*leader).rotateKey), mtls.Operator)
	route("POST", "found-lives", lead(c, (*leader).foundLives), mtls.Operator)
	route("POST", "approval", lead(c, (*leader).approval), mtls.Operator)
	route("POST", "approve", lead(c, (*leader).approve), mtls.Operator)
	route("POST", "root", lead(c, (*leader).publishRoot), mtls.Operator)
	route("POST", "restate", lead(c, (*leader).restate), mtls.Operator)
	route("GET", "knows-pools", func(http.ResponseWriter, *http.Request) {}, mtls.Operator) // the operator's program of 3c689641 asks
	route("GET", "clock", c.serveClock, mtls.Log)
	route("PUT", "binaries/{digest}", c.binaries.put, mtls.Operator)
	route("GET", "binaries/{digest}", c.serveBinary, mtls.Platform, mtls.Log, mtls.Operator)
	route("GET", "binaries", c.binaries.list, mtls.Log, mtls.Operator)
	return mux
}

// Attend implements log.App.
func (c *controller) Attend(caller *session.Caller) session.Listener {
	switch mtls.PeerOf(*caller.TLS()).Role {
	case mtls.Platform:
		who := platformOf(&http.Request{TLS: caller.TLS()})
		who.Session = caller
		return &platformSession{caller, c, who}
	case mtls.Gateway:
		return &gatewaySession{Caller: caller, controller: c}
	default:
		return otherSession{}
	}
}

// An otherSession is that of a role which has no notices to send.
type otherSession struct{}

func (otherSession) Hear([]byte) error { return problem.Forbidden }
func (otherSession) Leave()            {}

func (c *controller) serveBinary(w http.ResponseWriter, r *http.Request) {
	switch {
	case mtls.Caller(r).Role != mtls.Platform:
		c.binaries.get(w, r, nil) // a peer's copy, or the archive's, never waits for platforms
	case c.leader.Load() != nil:
		c.binaries.get(w, r, c.binaries.sendingAsLeader)
	default:
		c.binaries.get(w, r, c.binaries.sending)
	}
}

// lead makes a handler of a call that only the leader can answer.
func lead[Request, Reply any](c *controller, call func(*leader, *http.Request, Request) (Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		l := c.leader.Load()
		if l == nil {
			api.Refer(w, c.cfg.Peers)
			return
		}
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest)).Decode(&request); err != nil {
			respond.Problem(w, problem.New(problem.Malformed, "%v", err))
			return
		}
		reply, err := call(l, r, request)
		if err != nil {
			respond.Problem(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		if encoded, is := any(reply).(json.RawMessage); is {
			_, _ = w.Write(encoded) // a caller that has gone asks again
			return
		}
		_ = json.NewEncoder(w).Encode(reply) // as above
	}
}

func (l *leader) release(_ *http.Request, m attest.Measurement) ([]byte, error) {
	fleet := l.state.Load().fleet
	id := fleet.Find(m)
	if id == 0 {
		return nil, problem.New(problem.NotFound, "release %s is not in the log", m)
	}
	entry, err := l.term.Entry(fleet.Releases[id-1].Index)
	if err != nil {
		return nil, problem.Unavailable
	}
	return entry, nil
}
