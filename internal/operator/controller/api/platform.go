package api

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
)

// A platform keeps a session with every replica of the log, and sends each heartbeat to all of them. So a new leader
// knows the fleet already, and a platform does nothing at all about an election. journal/sessions.md has the measurements.

const (
	// heartbeatPatience is how long a replica may take to answer a heartbeat, beyond the time between two.
	heartbeatPatience = 1500 * time.Millisecond
	// newsGap is the least time between two heartbeats that bring news.
	newsGap = 50 * time.Millisecond
	// Before it dials a replica again, a platform waits for a random part of a time that grows
	// from firstRetry while it fails. That time stops at slowRetry or at its interval.
	firstRetry, slowRetry = 50 * time.Millisecond, 2 * time.Second
	// SlowestRetry is the longest that a platform of any release waits between two tries to reach the leader.
	SlowestRetry = 20 * time.Second
)

// NewPlatformClient is NewClient for one of thousands of platforms.
func NewPlatformClient(logs []serve.Endpoint, id *mtls.Identity, env serve.Env) *Client {
	patient := func() *http.Transport { return id.PatientTransport(mtls.Peer{Role: mtls.Log}) }
	c := newServerClient(logs, id, env, session.NewTransport(patient))
	c.platforms, c.binaries = id.HTTPClient(mtls.Platform), &http.Client{Transport: patient(), CheckRedirect: c.http.CheckRedirect}
	return c
}

// HTTP returns the client that c calls the log's replicas with.
func (c *Client) HTTP() *http.Client { return c.http }

// A pulse is one heartbeat, as the goroutines of the replicas send it. It never changes.
type pulse struct {
	Heartbeat
	encoded  []byte
	interval time.Duration
	// outdated is closed at the next heartbeat, and overtaken at the next that brings news.
	outdated, overtaken chan struct{}
}

// A beater is one call of Beat.
type beater struct {
	*Client
	pulse  atomic.Pointer[pulse]
	orders chan given
	// led says which replica last gave orders that were obeyed. It is nil once that one is known not to lead.
	led atomic.Pointer[given]
}

// A given is orders as one replica gave them.
type given struct {
	Orders
	by int // index in known
	at time.Time
}

// Beat sends a platform's heartbeats until ctx ends, and passes the leader's orders to obey: at once when they change, and
// again after each heartbeat. A value on news sends the next heartbeat early. health and obey run on the caller's goroutine.
func (c *Client) Beat(ctx context.Context, health func() Heartbeat, news <-chan struct{}, obey func(Orders)) {
	var attending sync.WaitGroup
	defer attending.Wait()
	b, interval, attended := &beater{Client: c, orders: make(chan given)}, LeastInterval, 0
	var last given
	for isNews := true; ctx.Err() == nil; {
		b.publish(health(), last.Tag, interval, isNews)
		for ; attended < len(c.known.all()); attended++ {
			replica := attended
			attending.Go(func() { b.attend(ctx, replica) })
		}
		sent, routine := time.Now(), sleep.After(ctx, interval)
		for due := false; !due; {
			select {
			case <-ctx.Done():
				return
			case <-routine:
				if due, isNews = true, false; last.Interval == 0 {
					interval = min(interval+interval/2, LongestInterval) // the fleet may be of any size
				}
			case <-news:
				due, isNews = true, true
				_ = sleep.For(ctx, newsGap-time.Since(sent))
			case next := <-b.orders:
				if b.isStale(next, last) {
					continue
				}
				due, isNews = next.Tag != last.Tag || next.Interval != last.Interval, true
				last, interval = next, max(time.Duration(next.Interval), LeastInterval)
				c.leader.Store(int64(next.by))
				b.led.Store(&next)
				obey(next.Orders)
			}
		}
	}
}

// isStale reports whether next is from a leader that has been replaced and does not know it yet. A term
// stands only while its leader is heard, so that no one replica's claim can shut out all later leaders.
// A leader of release 3c689641 gives no term, and is obeyed as soon as the last one is known not to lead.
func (b *beater) isStale(next, last given) bool {
	return next.Term < last.Term && next.at.Sub(last.at) < 2*(time.Duration(last.Interval)+heartbeatPatience) && (next.Term != 0 || b.led.Load() != nil)
}

func (b *beater) publish(beat Heartbeat, known uint64, interval time.Duration, isNews bool) {
	beat.Known = known
	next, last := &pulse{Heartbeat: beat, interval: interval, outdated: make(chan struct{}), overtaken: make(chan struct{})}, b.pulse.Load()
	next.encoded, _ = json.Marshal(beat) // a replica refuses the empty message of a load that is not a number
	if !isNews {
		next.overtaken = last.overtaken
	}
	b.pulse.Store(next)
	if last != nil {
		if close(last.outdated); isNews {
			close(last.overtaken)
		}
	}
}

// attend keeps one replica told until ctx ends.
func (b *beater) attend(ctx context.Context, replica int) {
	for spread := firstRetry; ; {
		conn, err := b.sessions.Connect(ctx, b.known.all()[replica].Address())
		answered := false
		if s, is := conn.(*session.Client); is {
			answered = b.tell(ctx, replica, s)
		} else if err == nil {
			answered = b.poll(ctx, replica, conn)
		}
		b.noteNotLeading(replica)
		// A whole fleet loses a replica at once, and must not all call it again together.
		interval := b.pulse.Load().interval
		if spread = min(spread+spread/2, max(slowRetry, interval)); answered {
			spread = max(interval-LeastInterval, firstRetry)
		}
		if sleep.For(ctx, rand.N(spread)) != nil {
			return
		}
	}
}

// tell sends heartbeats on a session for as long as that lasts, and reports whether the replica answered any.
func (b *beater) tell(ctx context.Context, replica int, s *session.Client) (answered bool) {
	for {
		p := b.pulse.Load()
		_ = s.Notify(p.encoded, p.interval+heartbeatPatience) // a failure ends the session
		for current := true; current; {
			select {
			case <-ctx.Done():
				return answered
			case <-s.Done():
				return answered
			case <-p.outdated:
				current = false
			case data := <-s.Notices():
				var notice Notice
				if answered = json.Unmarshal(data, &notice) == nil; answered && notice.Orders != nil {
					b.pass(ctx, replica, *notice.Orders)
				} else {
					b.noteNotLeading(replica)
					b.AddLogs(notice.Replicas)
				}
			}
		}
	}
}

func (b *beater) pass(ctx context.Context, replica int, orders Orders) {
	select {
	case b.orders <- given{orders, replica, time.Now()}:
	case <-ctx.Done():
	}
}

func (b *beater) noteNotLeading(replica int) {
	if led := b.led.Load(); led != nil && led.by == replica {
		b.led.CompareAndSwap(led, nil)
	}
}
