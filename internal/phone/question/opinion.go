package question

import (
	"slices"
	"time"
)

// This file decides when a doubtful view is used. Its server may be hiding a revocation, so others are asked,
// and only a view that another server gives is a second opinion. Silence and failure are none.

const (
	// enoughOpinions is how many servers settle a doubtful view at once, by having no better one.
	enoughOpinions = 3
	// leastOpinions do so once the others have all failed, or have had opinionTime to answer.
	leastOpinions = 2
	opinionTime   = 2 * time.Second
)

// A poll is what servers have said since the question first had a doubtful view. Each list names a server once.
type poll struct {
	began  time.Time // or zero
	agreed []string  // gave a view, and no better one
	failed []string  // ended a request without a view
	asked  []string  // agreed, failed or went silent
}

func including(servers []string, server string) []string {
	if server == "" || slices.Contains(servers, server) {
		return servers
	}
	return append(servers, server)
}

func (p *poll) isOpen() bool { return len(p.agreed) > 0 }

func (p *poll) agree(server string) {
	p.agreed = including(p.agreed, server)
	p.asked = including(p.asked, server)
	p.failed = slices.DeleteFunc(p.failed, func(other string) bool { return other == server })
}

// miss notes that a request for a second opinion has gone silent, or has ended without one.
func (p *poll) miss(r *request, ended bool) {
	if r.need != ViewOnly || !p.isOpen() || slices.Contains(p.agreed, r.relay) {
		return
	}
	p.asked = including(p.asked, r.relay)
	if ended {
		p.failed = including(p.failed, r.relay)
	}
}

// follow ends the poll if another call has brought a sound view, and otherwise starts its clock.
func (p *poll) follow(now time.Time, v View) {
	switch {
	case !v.Doubtful:
		*p = poll{}
	case p.isOpen() && p.began.IsZero():
		p.began = now
	}
}

// settle returns the action that accepts the doubtful view, or nil if more must be heard.
func (p *poll) settle(now time.Time, f Facts) Action {
	agreed, enough := len(p.agreed), min(enoughOpinions, f.Sources)
	othersHadTheirTurn := agreed+len(p.failed) >= f.Sources || now.Sub(p.began) >= opinionTime
	switch {
	case !f.View.Fresh || !f.View.Doubtful:
		return nil
	case agreed >= enough, agreed >= leastOpinions && othersHadTheirTurn:
		return Settle{}
	case !f.View.Lags && len(p.asked) >= enough:
		// Any one relay could have shown so young a view as sound, so waiting for the others would protect nobody.
		return Settle{Unconfirmed: true}
	default:
		return nil
	}
}

// due returns when the opinions that it has will be enough, or zero if they will not.
func (p *poll) due() time.Time {
	if len(p.agreed) < leastOpinions {
		return time.Time{}
	}
	return p.began.Add(opinionTime)
}

// closePoll goes on through the first server that agreed. Those that did were shunned only so that others would be asked.
func (m *Machine) closePoll() {
	m.drop(func(r *request) bool { return r.need == ViewOnly })
	for _, server := range slices.Backward(m.poll.agreed) {
		m.requests.prefer(server)
	}
	m.requests.silences = 0
	m.poll = poll{}
}
