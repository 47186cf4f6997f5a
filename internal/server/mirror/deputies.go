package mirror

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/wire/problem"
)

// While the log is down, deputies have the witnesses cosign its last checkpoint again. Mirrors
// fetch the result from a deputy as they would from a replica, and verify it in the same way.

const (
	staleHeader = "Blindlot-Stale"
	// unconfirmedHeader comes with it from a replica that has a leader, and lacks only the witnesses' word.
	unconfirmedHeader = "Blindlot-Unconfirmed"
	// leadsHeader marks the reply of the log's leader.
	leadsHeader = "Blindlot-Leads"
	// vouchedHeader marks a current deputy's reply. It gives the age of Mirror.vouched in milliseconds.
	vouchedHeader = "Blindlot-Vouched-Ms"
	// HeardHeader gives the witnesses' time, in Unix seconds, when a deputy last heard the log. A peer that has lost its disk goes by it.
	HeardHeader = "Blindlot-Log-Heard"
	// LogDownHeader tells monitors, with "1" or "0", whether the log itself has been unheard for downAfter.
	// A server that has only just started, and has yet to hear the log, leaves it out.
	LogDownHeader = "Blindlot-Log-Down"
	// AnsweredHeader tells them, with "1", that a replica or a current deputy has confirmed the view within QuorumLife.
	// If the log counts as down and the checkpoint is old too, no deputy is current, so the log runs and lacks its witnesses.
	AnsweredHeader = "Blindlot-Log-Answered"

	// downAfter outlasts an election on slow disks.
	downAfter = 45 * time.Second
	// A log that no replica has spoken for in silentAfter counts as silent. Most elections take less.
	silentAfter = 4 * time.Second
	// QuorumLife is how long a deputy is current after it has asked a quorum of witnesses.
	QuorumLife = 15 * time.Second
	longPoll   = time.Second
)

// LogSilent reports whether the log itself has lately failed to confirm the view.
func (m *Mirror) LogSilent() bool { return m.SinceLog() >= silentAfter }

// LogHeard reports whether it has lately done so. Just after a start, neither holds.
func (m *Mirror) LogHeard() bool {
	age, ok := m.heard.age()
	return ok && age < silentAfter
}

// SinceLog returns the time since the log itself confirmed the view, or else since the start.
func (m *Mirror) SinceLog() time.Duration {
	if age, ok := m.heard.age(); ok {
		return age
	}
	return time.Since(m.started)
}

// VouchedWithin reports whether the log or a quorum of witnesses has shown in the last d that Latest is the newest. No wall clock has a say.
func (m *Mirror) VouchedWithin(d time.Duration) bool {
	age, ok := m.vouched.age()
	return ok && age < d
}

func (m *Mirror) tellIfLogIsDown(h http.Header) {
	if age, heard := m.heard.age(); heard && age < downAfter {
		h.Set(LogDownHeader, "0")
	} else if m.LogSilent() {
		h.Set(LogDownHeader, "1")
	}
	if age, ok := m.confirmed.age(); ok && age < QuorumLife {
		h.Set(AnsweredHeader, "1")
	}
}

// confirm notes the reply of a current replica or deputy to a request that was sent then.
// Its checkpoint was cosigned at least stood earlier, which a mirror that has just started has not watched.
func (m *Mirror) confirm(sent time.Time, reply http.Header, stood time.Duration) {
	m.confirmed.advance(sent)
	ms, notDeputy := strconv.ParseUint(reply.Get(vouchedHeader), 10, 32)
	m.vouched.advance(sent.Add(-time.Duration(ms) * time.Millisecond))
	if notDeputy == nil {
		if seconds, err := strconv.ParseInt(reply.Get(HeardHeader), 10, 64); err == nil {
			m.heardByDeputy.advance(time.Unix(seconds, 0))
		}
		return
	}
	tag := reply.Get("ETag")
	if last := m.logTag.Swap(&tag); last == nil || *last != tag {
		m.logMoved.advance(sent.Add(-stood))
	}
	if !m.logStands() {
		m.heard.advance(sent)
	}
}

// leadOver returns how much later the view was cosigned than any witness cosigned c.
func (m *Mirror) leadOver(c checkpoint.Cosigned) time.Duration {
	held := m.state.Load().snapshot
	if held == nil {
		return 0
	}
	var last int64
	for _, s := range c.Cosignatures {
		last = max(last, s.Time)
	}
	return max(held.Time().Sub(time.Unix(last, 0)), 0)
}

// logStands reports whether the log gets nothing cosigned. It is then as good as down, and deputies may still reach the witnesses.
func (m *Mirror) logStands() bool {
	stood, _ := m.logMoved.age()
	return stood >= downAfter
}

// HeardByDeputy returns the witnesses' time when some other deputy last heard the log, or the zero time.
func (m *Mirror) HeardByDeputy() time.Time { return *cmp.Or(m.heardByDeputy.at.Load(), new(time.Time)) }

// followDeputies listens to every deputy whenever the log is silent, until ctx ends.
func (m *Mirror) followDeputies(ctx context.Context) {
	for sleep.For(ctx, silentAfter-m.SinceLog()) == nil {
		if !m.LogSilent() {
			continue
		}
		logs := m.logs.Load()
		stop := m.followEach(ctx, logs.deputies)
		for m.LogSilent() && m.logs.Load() == logs && ctx.Err() == nil {
			_ = sleep.For(ctx, time.Second)
		}
		stop()
	}
}

// DeputyHandler serves other mirrors what they would ask of a replica, under /log/.
func (m *Mirror) DeputyHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /log/checkpoint", m.serveAsDeputy)
	mux.HandleFunc("GET /log/tile/{rest...}", m.serveTile)
	mux.HandleFunc("GET /log/entry/{index}", m.serveEntry)
	return mux
}

func (s *state) etag() string {
	return fmt.Sprintf(`"%d-%d-%d"`, s.edge.Size, s.snapshot.Time().Unix(), len(s.snapshot.Checkpoint().Cosignatures))
}

func (m *Mirror) serveAsDeputy(w http.ResponseWriter, r *http.Request) {
	s := m.state.Load()
	if s.snapshot == nil {
		respond.Problem(w, errNoView)
		return
	}
	if r.URL.Query().Get("wait") == s.etag() {
		select {
		case <-s.changed:
		case <-sleep.After(r.Context(), longPoll):
		case <-r.Context().Done():
		}
	}
	// The age is read before the view, so that it is never younger than the truth.
	if age, ok := m.vouched.age(); ok && age < QuorumLife {
		w.Header().Set(vouchedHeader, fmt.Sprint(age.Milliseconds()+1))
	} else {
		w.Header().Set(staleHeader, "1")
	}
	s = m.state.Load()
	w.Header().Set("ETag", s.etag())
	write(w, "text/plain; charset=utf-8", "no-store", s.snapshot.Root().Note(s.snapshot.Checkpoint()))
}

func (m *Mirror) serveEntry(w http.ResponseWriter, r *http.Request) {
	index, err := strconv.ParseUint(r.PathValue("index"), 10, 64)
	entry := m.state.Load().entries()[index]
	if err != nil || entry == nil {
		respond.Problem(w, problem.New(problem.NotFound, "a deputy holds only the newest manifest and the trust roots"))
		return
	}
	write(w, "application/octet-stream", "no-store", entry)
}
