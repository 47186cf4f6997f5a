package scenario

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// door has a relay refuse a request in one of the ways of an overload, lose its connection, or pass it on. Each may come late enough
// for the phone to have sent a copy.
func (s *saboteur) door(req *http.Request) (*http.Response, error) {
	if err := receive(req); err != nil {
		return nil, err
	}
	how := s.pick(10)
	if err := sleep.For(req.Context(), []time.Duration{0, 0, 100, 200, 400, 1500}[s.pick(6)]*time.Millisecond); err != nil {
		return nil, err
	}
	switch how {
	case 0, 1, 2:
		return overloaded([]int{0, 1, 5, refusal.MaxWait}[s.pick(4)]), nil
	case 3:
		return nil, &net.OpError{Op: "read", Err: syscall.ECONNRESET}
	case 4:
		if resp, err := s.fabric.Serve(req); err == nil {
			resp.Body.Close()
		}
		fallthrough
	case 5:
		return nil, transport.Replaced{ByTCP: s.pick(2) == 0}
	}
	return nil, nil
}

// FuzzHostileDoors has servers choose among refusals, delays and lost connections, and call seats dead. The user asks each question
// until it is answered, and it keeps its one free draw throughout.
func FuzzHostileDoors(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
			s := &saboteur{fabric: f, random: rand.New(rand.NewPCG(seed, 0))}
			f.Intercept, f.Engine = s.door, sayFiveTimes
			f.Gateway = func(fabrictest.Request) error {
				if s.pick(4) == 0 {
					return problem.SeatUnavailable
				}
				return nil
			}
			const questions = 12
			owners, calls := map[[32]byte]int{}, 0
			for n := range questions {
				time.Sleep([]time.Duration{0, 10 * time.Second, 2 * time.Minute}[s.pick(3)])
				if s.pick(3) == 0 {
					p.Prepare()
					time.Sleep(time.Duration(s.pick(300)) * time.Millisecond)
				}
				for range 4 {
					before := len(p.seals)
					text, err := streamAll(p, fmt.Sprint("question ", n))
					checkOutcome(t, text, err)
					calls++
					for _, sealed := range p.seals[before:] {
						if owner, used := owners[sealed.TokenDigest]; used && owner != calls {
							t.Errorf("calls %d and %d share a token", owner, calls)
						}
						owners[sealed.TokenDigest] = calls
					}
					if err == nil {
						break
					}
				}
			}
			if free, paid := p.freeDraws(), p.count(client.Paid); free > questions || paid > 4 {
				t.Errorf("%d questions made %d free draws and %d paid ones", questions, free, paid)
			}
		})
	})
}

// Once the fleet has refused a question, it may go on in any way that an overload has, and the question ends in "busy".
func FuzzAnOverloadEndsInBusy(f *testing.F) {
	for seed := range uint64(32) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
			s := &saboteur{fabric: f, random: rand.New(rand.NewPCG(seed, 0))}
			if s.pick(2) == 0 {
				p.answer("before")
				time.Sleep([]time.Duration{0, 10 * time.Second, 2 * time.Minute}[s.pick(3)])
			}
			if s.pick(2) == 0 {
				p.prepare()
			}
			var refused atomic.Bool
			p.intercept(func(req *http.Request) (*http.Response, error) {
				if !refused.Swap(true) {
					return overloaded([]int{0, 1, 5, refusal.MaxWait}[s.pick(4)]), nil
				}
				if resp, err := s.door(req); resp != nil || err != nil {
					return resp, err
				}
				return hang(req)
			})
			if p.fail("question", blindlot.Busy); p.state().Draws.Funds() != draw.MaxBudget {
				t.Errorf("it paid for %d moves", p.count(client.Paid))
			}
		})
	})
}

func TestAProbeIsRepeatedIfItsKeptConnectionHasDied(t *testing.T) {
	for _, method := range []string{http.MethodGet, http.MethodPost} { // for the view, and to the gateway
		t.Run(method, func(t *testing.T) {
			simulateRegions(t, euAndUS, []string{"us", "eu"}, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.answerIn("us", "before")
				p.failRegion(1, refuseConnection)
				p.answerIn("eu", "meanwhile")
				time.Sleep(time.Minute)
				var died atomic.Bool
				p.failRegion(1, func(req *http.Request) (*http.Response, error) {
					if req.Method == method && !died.Swap(true) {
						return nil, transport.Replaced{}
					}
					return nil, nil
				})
				p.answer("this one probes")
				p.answerIn("us", "after")
			})
		})
	}
}
