package quic

import (
	"cmp"
	"time"
)

// admit acts on an Initial packet that belongs to no connection.
func (s *server) admit(from Path, h *header, datagram []byte) {
	id, now := newConnID(h.to), s.e.now
	originalID, validated := s.stateless.checkToken(from, h)
	attempt, recent := Attempt{Path: from, Validated: validated, Size: len(datagram)}, s.verdicts.slot(id)
	if recent.id != id || now >= recent.until {
		verdict := s.judge(attempt)
		switch verdict.Action {
		case Accept:
			s.accept(attempt, h, datagram, originalID)
			return
		case Ignore:
			s.e.stats.Ignored++
		case Retry:
			s.e.stats.Retried++
		case Refuse:
			s.e.stats.Refused++
		}
		*recent = recentVerdict{Verdict: verdict, id: id, until: now.Add(verdictLife)}
	}
	switch recent.uses++; {
	case recent.uses > maxVerdictReplies:
	case recent.Action == Retry:
		s.stateless.retry(from, h, s.newID())
	case recent.Action == Refuse && (recent.uses == 1 || !recent.Cheap):
		s.stateless.refuse(from, h, recent.Verdict)
	}
}

// full returns the holders of the kind of place that has run out, or nil if there is room.
func (s *server) full() *sources {
	switch {
	case s.handshakes >= 4*s.config.MaxUnvalidated:
		return &s.handshakeSources
	case s.open >= s.config.MaxConns:
		return &s.connSources
	}
	return nil
}

// judge applies the endpoint's own bounds, and then its owner's.
func (s *server) judge(a Attempt) (v Verdict) {
	full := s.full()
	a.held = cmp.Or(full, &s.connSources).heldBy(a.Path)
	switch {
	case s.draining:
		return Verdict{Action: Refuse, Reason: "the server is stopping"}
	case full != nil && !a.Outranks(full.most()), len(s.byID) >= 2*s.config.MaxConns:
		return Verdict{Action: Refuse, Reason: "the server has too many connections"}
	case (full != nil || s.handshakes >= s.config.MaxUnvalidated) && !a.Validated:
		return Verdict{Action: Retry}
	case s.config.Admit != nil:
		v = s.config.Admit(a)
	}
	if v.Action == Retry && a.Validated {
		v.Action = Accept
	}
	return v
}

const (
	// verdictLife covers the copies of a first datagram, and ends before a client would send its hello again.
	verdictLife = 100 * time.Millisecond
	// maxVerdictReplies is how many of those copies are answered. The second makes up for a loss.
	maxVerdictReplies = 2
)

// recentVerdicts remembers attempts that were not accepted, so that each copy of a datagram is not a new chance.
type recentVerdicts [256]recentVerdict

type recentVerdict struct {
	Verdict
	id    connID
	until Time
	uses  int
}

func (r *recentVerdicts) slot(id connID) *recentVerdict { return &r[id.number()%uint64(len(r))] }

// orphans holds the latest datagrams of early data that came ahead of their hellos.
type orphans struct {
	ids       [128]connID
	datagrams [128]keptDatagram
	next      int
}

type keptDatagram struct {
	from Path
	data []byte
}

func (o *orphans) keep(id connID, from Path, datagram []byte) {
	o.ids[o.next] = id
	o.datagrams[o.next] = keptDatagram{from, append(o.datagrams[o.next].data[:0], datagram...)}
	o.next = (o.next + 1) % len(o.ids)
}

// giveTo hands a new connection its own, oldest first.
func (o *orphans) giveTo(c *Conn) {
	for age := range len(o.ids) {
		if i := (o.next + age) % len(o.ids); o.ids[i] == c.firstID {
			o.ids[i] = connID{}
			c.receive(o.datagrams[i].from, o.datagrams[i].data)
		}
	}
}
