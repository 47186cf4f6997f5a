// Package pace puts the middle chunks of all answers on one grid of instants, which the
// wall clock sets.
//
// Each reader of an answer gets its own phase of the pace, drawn from that grid, so the
// phase says nothing of the seat. Answers that draw the same instant share a wake-up and a
// write on every hop. Nodes make chunks once a stride, and gateways hold them until the
// next stride by their own clocks, a little later. A relay therefore sees only its
// gateway's clock, however wrong a node's is and however far away the node stands.
// What cannot wait for that grid takes a finer one.
package pace

import (
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/server/link"
)

const (
	// Step is the distance between the grid's instants, and so what a chunk loses by missing its own.
	Step = 10 * time.Millisecond
	// Stride is the distance between the instants that an answer can draw. A longer one saves nodes
	// wake-ups and packets, and makes larger bursts. journal/strides.md weighs the two.
	Stride = 3 * Step
	// FineStep is the distance between the instants of the fine grid, which include the grid's.
	// It adds to the user's wait, and journal/gateway-writes.md says what it hides.
	FineStep = time.Millisecond
	// GatewayLag is how far the gateways' grid lies behind the nodes'. It covers a node's
	// tick and the way from the farthest seat whose distance a gateway hides.
	GatewayLag = 5 * time.Millisecond
)

// A Grid is the instants that lie Shift after each multiple of Every, by the wall clock.
type Grid struct{ Every, Shift time.Duration }

func (g Grid) next(due time.Time) time.Time {
	return due.Add((g.Every - (time.Duration(due.UnixNano())-g.Shift)%g.Every) % g.Every)
}

// A Ticker is something that a Wheel calls.
type Ticker interface {
	// Tick runs on the wheel's goroutine, at the instant that Add returned. now is when the tick really began. It must not block.
	Tick(b *link.Batch, at, now time.Time)
}

// A Flusher sends what the Tickers of one tick have given it.
type Flusher interface{ Flush() }

// A Timer wakes one goroutine.
type Timer interface {
	// Set replaces the time at which Wait returns, even during the wait.
	Set(time.Time)
	Wait()
}

type runtimeTimer struct{ *time.Timer }

func (t runtimeTimer) Set(at time.Time) { t.Reset(time.Until(at)) }
func (t runtimeTimer) Wait()            { <-t.C }

// SimulatedTimer returns a Timer that does not fire while a simulated machine is paused, as the runtime's would.
func SimulatedTimer(m machine.Machine) Timer {
	return simulatedTimer{runtimeTimer{time.NewTimer(time.Hour)}, m}
}

type simulatedTimer struct {
	runtimeTimer
	machine machine.Machine
}

func (t simulatedTimer) Wait() {
	t.runtimeTimer.Wait()
	running := make(chan struct{})
	t.machine.AfterFunc(0, func() { close(running) })
	<-running
}

// A Wheel is a node's loop. It calls Tickers on the grid, and flushes what those of one instant sent together.
// It sleeps through instants that have none. The zero Wheel is ready for use.
type Wheel struct {
	// Timer, if set, takes the place of one of the runtime's.
	Timer Timer
	// CPU, if set, returns the process's CPU time, for Late.
	CPU func() time.Duration

	mu      sync.Mutex
	slots   []slot // earliest first
	spare   [][]Ticker
	running bool
	ticking bool // the goroutine will set the timer once this tick is done

	flushers []Flusher // only the wheel's goroutine uses them
	late     meter
}

type slot struct {
	at      time.Time
	tickers []Ticker
}

// Add has t called once, at the grid's first instant that is not before due, and returns
// that instant, which must be a multiple of Step. Waits are on the monotonic clock, so a step of the wall clock stalls nothing.
func (w *Wheel) Add(t Ticker, g Grid, due time.Time) time.Time {
	at := g.next(due)
	w.mu.Lock()
	defer w.mu.Unlock()
	i, found := w.find(at)
	if !found {
		w.slots = slices.Insert(w.slots, i, slot{at: at, tickers: w.takeSpare()})
		w.wakeFor(i)
	}
	s := &w.slots[i]
	s.tickers = append(s.tickers, t)
	return s.at
}

// Remove takes back a call that Add promised for that instant, unless it is under way.
func (w *Wheel) Remove(t Ticker, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	i, found := w.find(at)
	if !found {
		return
	}
	s := &w.slots[i]
	s.tickers = slices.DeleteFunc(s.tickers, func(other Ticker) bool { return other == t })
	if len(s.tickers) == 0 {
		w.spare = append(w.spare, s.tickers)
		w.slots = slices.Delete(w.slots, i, i+1)
		w.wakeFor(i)
	}
}

// FlushAfterTick has f called once, after the last Ticker of this tick. Only a Ticker may call it.
func (w *Wheel) FlushAfterTick(f Flusher) { w.flushers = append(w.flushers, f) }

// find allows for the wall clock and the monotonic one being read a moment apart.
func (w *Wheel) find(at time.Time) (int, bool) {
	return slices.BinarySearchFunc(w.slots, at, func(s slot, at time.Time) int { return int(s.at.Sub(at) / (Step / 2)) })
}

func (w *Wheel) takeSpare() []Ticker {
	last := len(w.spare) - 1
	if last < 0 {
		return nil
	}
	tickers := w.spare[last]
	w.spare = w.spare[:last]
	return tickers
}

// wakeFor sets the timer again if the slot that changed is the first. With no slot left,
// the timer stays as it was, and ends the goroutine.
func (w *Wheel) wakeFor(changed int) {
	if changed > 0 || w.ticking || len(w.slots) == 0 {
		return
	}
	if w.Timer == nil {
		w.Timer = runtimeTimer{time.NewTimer(time.Hour)}
	}
	w.Timer.Set(w.slots[0].at)
	if !w.running {
		w.running = true
		go w.run()
	}
}

func (w *Wheel) run() {
	economy.GrowStack()
	b := link.Batch{Paced: true}
	for more := true; more; more = w.rest() {
		w.Timer.Wait()
		// A process that is behind makes one tick of all the instants that have come.
		now := time.Now()
		s := w.takeDue(nil, now)
		if s.tickers != nil {
			w.late.note(s.at, now, w.CPU)
		}
		for ; s.tickers != nil; s = w.takeDue(s.tickers, now) {
			for _, t := range s.tickers {
				t.Tick(&b, s.at, now)
			}
		}
		for _, f := range w.flushers {
			f.Flush()
		}
		clear(w.flushers)
		w.flushers = w.flushers[:0]
		b.Flush()
	}
}

// takeDue removes and returns the first slot, if its instant has come. It keeps the last one's list for another use.
func (w *Wheel) takeDue(used []Ticker, now time.Time) (due slot) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if used != nil {
		clear(used)
		w.spare = append(w.spare, used[:0])
	}
	if len(w.slots) > 0 && !w.slots[0].at.After(now) {
		due = w.slots[0]
		w.slots = slices.Delete(w.slots, 0, 1)
	}
	w.ticking = true
	return due
}

// rest sets the timer for the next slot, and reports whether there is one.
func (w *Wheel) rest() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ticking = false
	w.probeIfLate()
	if len(w.slots) == 0 {
		w.running = false
		return false
	}
	w.wakeFor(0)
	return true
}
