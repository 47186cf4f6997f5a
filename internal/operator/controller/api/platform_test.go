package api

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

// A mockReplica counts heartbeats, and answers each with its notice.
type mockReplica struct {
	serve.Endpoint
	stop func()

	mu              sync.Mutex
	notice          Notice
	beats, sessions int
}

// A mockLog is a platform and some replicas.
type mockLog struct {
	t     *testing.T
	party *mtlstest.Party
	news  chan struct{}

	mu     sync.Mutex
	obeyed []uint64 // each tag that differed from the last
}

func newMockLog(t *testing.T) *mockLog {
	return &mockLog{t: t, party: mtlstest.New(t), news: make(chan struct{}, 1)}
}

// replica starts one. Without sessions it is as those of release 3c689641.
func (l *mockLog) replica(n int, withSessions bool) *mockReplica {
	ctx, stop := context.WithCancel(simhost.Context(l.t))
	r := &mockReplica{Endpoint: serve.Endpoint{Name: fmt.Sprint("log-", n), Addr: fmt.Sprint("127.0.0.1:700", n)}, stop: stop}
	hear := func() Notice {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.beats++
		return r.notice
	}
	server := l.party.Identity(mtls.Log, r.Name).ServerConfig()
	if !withSessions {
		go serve.HTTP(ctx, r.Addr, server, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			var beat Heartbeat
			json.NewDecoder(req.Body).Decode(&beat)
			orders := hear().Orders
			if orders == nil {
				Refer(w, nil)
				return
			}
			if orders.Tag == beat.Known {
				time.Sleep(time.Duration(beat.Wait))
			}
			json.NewEncoder(w).Encode(orders)
		}))
		return r
	}
	server.NextProtos = []string{session.Protocol}
	sessions := &session.Server{Admit: server.VerifyConnection, Attend: func(caller *session.Caller) session.Listener {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.sessions++
		return mockSession{caller, hear}
	}}
	go serve.Links(ctx, r.Addr, server, nil, func(conn *tls.Conn) { sessions.Accept(ctx, conn) })
	return r
}

type mockSession struct {
	*session.Caller
	hear func() Notice
}

func (mockSession) Leave() {}

func (s mockSession) Hear([]byte) error {
	notice, err := json.Marshal(s.hear())
	time.Sleep(time.Millisecond) // New orders in no time at all could overtake the same heartbeat to another replica.
	s.Notify(notice)
	return err
}

func (r *mockReplica) say(n Notice) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.notice = n
}

func (r *mockReplica) lead(term, tag uint64) {
	r.say(Notice{Orders: &Orders{Term: term, Tag: tag, Interval: config.Duration(LongestInterval)}})
}

// heard returns the heartbeats and the sessions since its last call.
func (r *mockReplica) heard() (beats, sessions int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	beats, sessions, r.beats, r.sessions = r.beats, r.sessions, 0, 0
	return beats, sessions
}

func (l *mockLog) startPlatform(replicas ...*mockReplica) {
	var logs []serve.Endpoint
	for _, r := range replicas {
		logs = append(logs, r.Endpoint)
	}
	c := NewPlatformClient(logs, l.party.Identity(mtls.Platform, "platform"), serve.NewEnv("platform"))
	l.t.Cleanup(c.Close)
	go c.Beat(simhost.Context(l.t), func() Heartbeat { return Heartbeat{} }, l.news, func(o Orders) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.obeyed = slices.Compact(append(l.obeyed, o.Tag))
	})
}

func (l *mockLog) expect(after time.Duration, tags ...uint64) {
	l.t.Helper()
	time.Sleep(after)
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Equal(l.obeyed, tags) {
		l.t.Fatalf("the platform has obeyed %v, want %v", l.obeyed, tags)
	}
}

func TestEveryReplicaHearsEachHeartbeatAndAnElectionChangesNothing(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		l := newMockLog(t)
		all := []*mockReplica{l.replica(1, true), l.replica(2, true), l.replica(3, true)}
		all[0].lead(1, 1)
		l.startPlatform(all...)
		l.expect(5*time.Second, 1)
		for _, r := range all {
			r.heard()
		}
		all[0].say(Notice{})
		time.Sleep(30 * time.Second)
		all[1].lead(2, 2)
		l.expect(30*time.Second, 1, 2)
		l.news <- struct{}{}
		time.Sleep(time.Second)
		for _, r := range all { // one each 10 s, one for the new orders and one for the news
			if beats, sessions := r.heard(); beats != 8 || sessions != 0 {
				t.Errorf("%s has had %d heartbeats and %d new sessions", r.Name, beats, sessions)
			}
		}
	})
}

func TestAReplacedLeaderIsNotObeyedWhileItsSuccessorIsHeard(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		l := newMockLog(t)
		earlier, later := l.replica(1, true), l.replica(2, true)
		earlier.lead(5, 1)
		l.startPlatform(earlier, later)
		l.expect(time.Minute, 1)
		later.lead(6, 2)
		l.expect(time.Minute, 1, 2)
		later.stop() // or its term was false
		l.expect(10*time.Second, 1, 2)
		l.expect(30*time.Second, 1, 2, 1)
	})
}

func TestAPlatformFindsALeaderThatItsConfigLacks(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		l := newMockLog(t)
		follower, replacement := l.replica(1, true), l.replica(2, true)
		follower.say(Notice{Replicas: []serve.Endpoint{replacement.Endpoint}})
		replacement.lead(1, 1)
		l.startPlatform(follower)
		l.expect(2*time.Second, 1)
	})
}

func TestAPlatformWithNoOrdersSlowsItsHeartbeats(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		l := newMockLog(t)
		follower := l.replica(1, true)
		l.startPlatform(follower)
		time.Sleep(time.Minute)
		if beats, _ := follower.heard(); beats < 6 || beats > 13 {
			t.Errorf("%d heartbeats in a minute", beats)
		}
	})
}

func TestAPlatformFollowsTheLeadAmongReplicasOfTwoReleases(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		l := newMockLog(t)
		first, second, upgraded := l.replica(1, false), l.replica(2, false), l.replica(3, true)
		first.lead(0, 1)
		l.startPlatform(first, second, upgraded)
		l.expect(5*time.Second, 1)
		first.heard()
		second.heard()
		time.Sleep(time.Minute)
		toLeader, _ := first.heard()
		if toFollower, _ := second.heard(); toLeader != 6 || toFollower != 0 {
			t.Errorf("in a minute the leader had %d heartbeats, and the earlier release's follower %d", toLeader, toFollower)
		}
		first.say(Notice{})
		upgraded.lead(9, 2)
		l.expect(20*time.Second, 1, 2)
		upgraded.stop()
		second.lead(0, 3)
		l.expect(11*time.Second, 1, 2, 3)
	})
}

func TestAGatewayReportsToEveryReplicaAndFindsALeaderThatItsConfigLacks(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		l := newMockLog(t)
		earlier, follower, leader := l.replica(1, false), l.replica(2, true), l.replica(3, true)
		follower.say(Notice{Replicas: []serve.Endpoint{leader.Endpoint}})
		leader.say(Notice{Doubts: &Doubts{Directory: 7}})
		time.Sleep(time.Second)
		c := NewGatewayClient([]serve.Endpoint{earlier.Endpoint, follower.Endpoint}, l.party.Identity(mtls.Gateway, "gateway"), serve.NewEnv("gateway"))
		defer c.Close()
		for _, want := range []uint64{0, 7} {
			if doubts, err := c.Report(simhost.Context(t), Report{}); doubts.Directory != want || (err == nil) != (want == 7) {
				t.Errorf("%+v, %v", doubts, err)
			}
			time.Sleep(time.Second)
		}
		for _, r := range []*mockReplica{earlier, follower} {
			if reports, _ := r.heard(); reports != 2 {
				t.Errorf("%s has had %d reports", r.Name, reports)
			}
		}
	})
}
