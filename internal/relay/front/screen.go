package front

import (
	"net/http"
	"net/netip"
	"strconv"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/cors"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
)

const viewPath = "/v1/view"

// Views is the relay's copy of the log.
type Views interface {
	// View returns the encoded view for a phone with that tree size and root version. It may wait briefly for the log.
	View(size uint64, rootVersion uint32) ([]byte, error)
	// HeldView is View from memory alone. It never waits, so the reader of a gateway's link may call it.
	HeldView(size uint64, rootVersion uint32) ([]byte, error)
	// ServeHeldView answers a request for a view if HeldView can, and reports whether it did.
	ServeHeldView(http.ResponseWriter, *http.Request) bool
	// Age is how long ago a live log confirmed that view.
	Age() time.Duration
	// Stands reports whether the relay knows that no release has been revoked, and no seat retired, since that tree size.
	Stands(size uint64) bool
}

var errUnguarded = problem.New(problem.Malformed, "a request to %s needs a %s field that ends in \"guard\"", joint.GuardedPath, joint.Field)

// A phone is what the requests of one connection share.
type phone struct {
	// paid says that the connection was admitted in place of its first piece of new work.
	paid atomic.Bool
	// prepared says that a spare call was admitted on it, which stands for the question that it prepares.
	prepared atomic.Bool
	// viewed says that it has just had a view. A request for the proof and the bundle is then part of the same work.
	viewed atomic.Bool
	// priority is that of its QUIC hello.
	priority refusal.Priority
	// source is the quic.Source of its first address. Only the Gate is told.
	source netip.Addr
}

// priorityOf returns the priority that a request states. A pushed view has its hello's.
func (p *phone) priorityOf(req *http.Request) refusal.Priority {
	if req == pushed {
		return p.priority
	}
	value := req.Header.Get(refusal.PriorityField)
	for priority := range refusal.Early + 1 {
		if priority.String() == value {
			return priority
		}
	}
	return refusal.Unstated
}

// pass has a Gate judge the first contact of a call, unless the connection has paid for it.
func (p *phone) pass(judge func(netip.Addr, refusal.Priority, bool) (int, bool), priority refusal.Priority) (wait int, ok bool) {
	spare := priority == refusal.Spare
	if wait, ok = judge(p.source, priority, p.paid.Swap(false) || !spare && p.prepared.Swap(false)); ok && spare {
		p.prepared.Store(true)
	}
	return wait, ok
}

// A verdict says what to do with a request.
type verdict struct {
	// answer, if set, answers it here. Otherwise it is forwarded.
	answer http.Handler
	// other says that answer is Server.Other, which may wait.
	other bool
	// last says that the request is faulty, so that its connection takes no other.
	last bool
	mode outer.Mode
	// ask, if set, asks for a view ahead of the response.
	ask *joint.Ask
}

func refuse(cause *problem.Error) verdict {
	return verdict{answer: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { hop.Refuse(w, cause) }), last: true}
}

func turnAway(wait int) verdict {
	return verdict{answer: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { respond.Overloaded(w, wait) })}
}

// screen judges a request by its head. It may wait briefly for the log.
func (s *Server) screen(req *http.Request, from *phone) verdict {
	v := s.admit(req, from)
	s.fetchView(v)
	return s.guard(v, from)
}

// admit is the first step of screen. A question starts by asking for a view, so that is where new work is admitted.
func (s *Server) admit(req *http.Request, from *phone) verdict {
	switch path := req.URL.Path; {
	case req.Method == http.MethodPost && (path == outer.Path || path == joint.GuardedPath):
		return s.admitEncapsulated(req, from)
	case s.Origins.Preflight(req):
		return verdict{answer: http.HandlerFunc(cors.Grant)}
	case path == viewPath:
		admit, priority := s.Gate.Admit, from.priorityOf(req)
		if priority == refusal.Unstated && req != pushed {
			admit = s.Gate.Read // Monitors and tools state none, and need the view most when the nodes are down.
		}
		if wait, ok := from.pass(admit, priority); !ok {
			return turnAway(wait)
		}
		from.viewed.Store(true)
		return verdict{answer: http.HandlerFunc(s.serveView), other: true}
	}
	return s.step(from, verdict{answer: s.Other, other: true})
}

func (s *Server) serveView(w http.ResponseWriter, req *http.Request) {
	s.tellShortage(w.Header())
	s.Other.ServeHTTP(w, req)
}

func (s *Server) isShort() bool { return s.Short != nil && s.Short() }

func (s *Server) tellShortage(h http.Header) {
	if s.isShort() {
		h.Set(refusal.ShortageField, "1")
	}
}

// step returns v for a request that begins no question, unless its source is over its share.
func (s *Server) step(from *phone, v verdict) verdict {
	if wait, ok := s.Gate.Step(from.source); !ok {
		return turnAway(wait)
	}
	return v
}

func (s *Server) admitEncapsulated(req *http.Request, from *phone) verdict {
	mode, cause := hop.RequestMode(req)
	if cause != nil {
		return refuse(cause)
	}
	field, guarded := req.Header.Get(joint.Field), req.URL.Path == joint.GuardedPath
	viewed := from.viewed.Swap(false)
	if field == "" && !guarded {
		if from.priorityOf(req) == refusal.Early {
			if wait, ok := from.pass(s.Gate.Read, refusal.Early); !ok {
				return turnAway(wait)
			}
		}
		return s.step(from, verdict{mode: mode})
	}
	ask, err := joint.ParseAsk(field)
	switch {
	case err != nil:
		return refuse(problem.New(problem.Malformed, "%v", err))
	case guarded && !ask.Guard:
		return refuse(errUnguarded)
	}
	if !viewed {
		if wait, ok := from.pass(s.Gate.Admit, from.priorityOf(req)); !ok {
			return turnAway(wait)
		}
	}
	return verdict{mode: mode, ask: &ask}
}

// fetchView waits for whatever a request's proof needs of the log. If that does not come, its response has no view.
func (s *Server) fetchView(v verdict) {
	if v.ask != nil {
		_, _ = s.Views.View(v.ask.Size, v.ask.Root)
	}
}

// guard is the last step of screen.
func (s *Server) guard(v verdict, from *phone) verdict {
	ask := v.ask
	if ask == nil || !ask.Guard || s.Views.Stands(ask.Size) {
		return v
	}
	from.viewed.Store(true)
	return verdict{answer: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { s.withhold(w, *ask) })}
}

// withhold answers a guarded request that may have been sealed to something that has since been withdrawn.
func (s *Server) withhold(w http.ResponseWriter, ask joint.Ask) {
	view, age, ok := s.viewFor(&ask)
	if !ok {
		hop.Refuse(w, problem.New(problem.Unavailable, "the relay has no view to check the request against"))
		return
	}
	w.Header().Set("Content-Type", joint.ContentType)
	w.Header().Set(joint.AgeField, age)
	w.WriteHeader(http.StatusPreconditionFailed)
	_, _ = w.Write(joint.AppendView(nil, view)) // a phone that has gone needs no error
}

// viewFor returns the view that was asked for, if any was and the relay has one, and its age in seconds.
func (s *Server) viewFor(ask *joint.Ask) (view []byte, age string, ok bool) {
	if ask == nil {
		return nil, "", false
	}
	age = strconv.Itoa(int(s.Views.Age() / time.Second)) // before the view, so that it is never younger than the truth
	view, err := s.Views.HeldView(ask.Size, ask.Root)
	return view, age, err == nil
}
