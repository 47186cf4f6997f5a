package controller

import (
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A roll holds the last heartbeat of each platform that has a session with this replica, whether or not the replica leads.
// A new leader starts from it. Each came straight from its platform, so no replica takes another's word for one.
type roll struct {
	mu   sync.Mutex // taken before a watch's
	last map[string]heard
}

// A heard is a heartbeat as it came. Only a leader decodes it.
type heard struct {
	from line
	beat []byte
	at   time.Time
}

// A line is a platform's session.
type line interface {
	Notify(notice []byte)
	platform() health.Platform
}

// A platformSession is a line, and a session.Listener.
type platformSession struct {
	*session.Caller
	controller *controller
	who        health.Platform
}

func (s *platformSession) platform() health.Platform { return s.who }
func (s *platformSession) Hear(beat []byte) error    { return s.controller.hear(s.who.Name, s, beat) }
func (s *platformSession) Leave()                    { s.controller.forget(s.who.Name, s) }

func platformOf(r *http.Request) health.Platform {
	return health.Platform{Name: mtls.Caller(r).Name, Serves: mtls.Seats(r)}
}

// referral returns the notice with which a replica that does not lead answers each heartbeat and each report.
func referral(peers []serve.Endpoint) []byte {
	var notice api.Notice
	for _, p := range peers {
		notice.Replicas = append(notice.Replicas, serve.Endpoint{Name: p.Name, Addr: p.Address()})
	}
	encoded, _ := json.Marshal(notice) // strings always encode
	return encoded
}

func (c *controller) hear(name string, from line, encoded []byte) error {
	if len(encoded) > maxRequest {
		return problem.TooLarge
	}
	c.roll.mu.Lock()
	if c.roll.last == nil {
		c.roll.last = map[string]heard{}
	}
	c.roll.last[name] = heard{from, encoded, time.Now()}
	l := c.leader.Load()
	c.roll.mu.Unlock()
	if l == nil {
		from.Notify(c.referral)
		return nil
	}
	var beat api.Heartbeat
	if err := beat.UnmarshalJSON(encoded); err != nil {
		return err
	}
	w := l.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	w.table.Heartbeat(time.Now(), from.platform(), beat)
	l.instruct(w.enlist(name, from, beat), l.state.Load())
	return nil
}

func (c *controller) forget(name string, from line) {
	c.roll.mu.Lock()
	defer c.roll.mu.Unlock()
	if c.roll.last[name].from != from {
		return // the platform has a newer session
	}
	delete(c.roll.last, name)
	if l := c.leader.Load(); l != nil {
		l.watch.mu.Lock()
		defer l.watch.mu.Unlock()
		delete(l.watch.listeners, name)
	}
}

// takeOver fills a new leader's table from the roll, and lets calls reach it. Platforms whose orders are not those of s get them.
func (l *leader) takeOver(s *state) {
	defer l.announce(s)
	l.roll.mu.Lock()
	defer l.roll.mu.Unlock()
	l.watch = newWatch() // nobody could call until now, so the fleet has not been silent
	l.judge(s)           // which gives the table its seats
	for name, h := range l.roll.last {
		var beat api.Heartbeat
		if beat.UnmarshalJSON(h.beat) == nil {
			l.watch.table.Recall(time.Now(), h.at, h.from.platform(), beat)
			l.watch.enlist(name, h.from, beat)
		}
	}
	l.judge(s)
	l.leader.Store(l)
	known := 0
	for _, seat := range l.watch.picture.Load().Seats {
		if seat.Heard {
			known++
		}
	}
	l.env.Log.Info("this replica has taken over the fleet", "seats", len(s.fleet.Seats), "known", known)
}
