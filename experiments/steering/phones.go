package main

import (
	"bytes"
	cryptorand "crypto/rand"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/phone/draw"
)

// firstBackoff is the product's.
const firstBackoff = 200 * time.Millisecond

// A lot is a fleet in which every seat is live.
type lot int

func (l lot) Live() int                          { return int(l) }
func (l lot) Roster() int                        { return int(l) }
func (lot) Pool() draw.PoolID                    { return 0 }
func (lot) Scarce(draw.Pick) bool                { return false }
func (l lot) Pick() draw.Pick                    { return draw.Pick{Seat: rand.Uint32N(uint32(l)), Live: uint32(l)} }
func (lot) Follow(p draw.Pick) (draw.Pick, bool) { return p, true }

type phones struct {
	policy
	*fleet
	client *http.Client
	start  time.Time

	mu      sync.Mutex
	devices map[uint64]*draw.State
}

// ask plays the plan's ordinary and targeted questions, and records them.
func ask(plan *workload.Plan, p policy, f *fleet, out *record.Writer) {
	ps := &phones{policy: p, fleet: f, client: newClient(), start: time.Now().Add(plan.WarmupS.Duration()), devices: map[uint64]*draw.State{}}
	run := &record.Run{Start: ps.start, Share: record.Share{Count: 1}, Nodes: plan.Scale.Nodes}
	for _, seat := range plan.Compromised() {
		run.Compromised = append(run.Compromised, uint32(seat))
	}
	out.Add(run)
	whole := workload.Share{Count: 1}
	var all sync.WaitGroup
	for _, questions := range []iter.Seq[workload.Question]{plan.Questions(whole), plan.TargetedQuestions(whole)} {
		all.Go(func() {
			for q := range questions {
				time.Sleep(time.Until(ps.start.Add(q.At)))
				all.Go(func() { out.Add(ps.question(q)) })
			}
		})
	}
	all.Wait()
	out.Add(&record.Event{Done: time.Since(ps.start)})
}

// change calls do with a device's draws. Nothing here raises the steering alarm, which would only slow the attacker.
func (ps *phones) change(device uint64, do func(*draw.State)) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.devices[device] == nil {
		ps.devices[device] = &draw.State{Budget: draw.MaxBudget}
	}
	do(ps.devices[device])
}

func (ps *phones) question(q workload.Question) *record.Question {
	var (
		r      = &record.Question{Device: q.Device, Targeted: q.Targeted, At: q.At, Late: time.Since(ps.start) - q.At, Result: record.Failed, Error: "busy"}
		seats  = lot(len(ps.keys))
		secret [16]byte // serves as the question too
		pick   draw.Seating
		insist bool
	)
	cryptorand.Read(secret[:])
	drew := func(paid bool) {
		r.Draws = append(r.Draws, record.Draw{Seat: pick.Seat, LiveSeats: seats.Live(), Paid: paid})
	}
	ps.change(q.Device, func(s *draw.State) { pick, _ = s.Begin(draw.Single("", secret[:]), seats, time.Now(), time.Now()) })
	defer ps.change(q.Device, func(s *draw.State) { s.End(pick, draw.Answered, time.Now()) })
	drew(false)
	var others []uint32
	for _, seat := range rand.Perm(seats.Live()) {
		if len(others) < ps.recipients-1 && uint32(seat) != pick.Seat {
			others = append(others, uint32(seat))
			r.Draws = append(r.Draws, record.Draw{Seat: uint32(seat), LiveSeats: seats.Live()})
		}
	}

	for try, backoff := 1, firstBackoff; ; try++ {
		req := request{Service: q.FirstOutput + q.Generation, Victim: q.Targeted, Insist: insist}
		// The drill counts a sending once for each seat that can open it.
		for _, seat := range append(others, pick.Seat) {
			req.Wraps = append(req.Wraps, wrap{seat, wrapper(ps.keys[seat]).Seal(nil, nil, secret[:], nil)})
			r.Attempts = append(r.Attempts, record.Attempt{At: time.Since(ps.start), Seat: seat, Outcomes: 1})
		}
		if answer := ps.send(req); len(answer) > 0 {
			if r.Result, r.Error = record.Answered, ""; !bytes.Equal(answer, secret[:]) {
				r.Result = record.Wrong
			}
			break
		}
		if req.Insist || ps.queue == 0 {
			break
		}
		if ps.freeRedraws > 0 {
			pick.Seat, insist = seats.Pick().Seat, try == ps.freeRedraws
			drew(false)
			continue
		}
		var paid bool
		ps.change(q.Device, func(s *draw.State) { pick, paid = s.Move(pick, seats, 1, time.Now()) })
		if paid {
			drew(true)
		} else if q.Targeted {
			break // more tries at this seat would expose nothing new
		} else if insist = ps.insists; !insist {
			time.Sleep(backoff)
			backoff *= 2
		}
	}
	r.End = time.Since(ps.start)
	r.AddedFirst = r.End - r.At
	return r
}

// send returns the answer, or nothing for "busy".
func (ps *phones) send(req request) []byte {
	resp := must(post(ps.client, ps.gateway, req)) //nolint:bodyclose // it is, though must hides that
	defer resp.Body.Close()
	return must(io.ReadAll(resp.Body))
}
