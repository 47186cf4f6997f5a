package admit

import (
	"context"
	"math"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/base/periodic"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/server/link/sock"
)

// Tick is how often a load is measured, and how often a Pool must be stepped.
const Tick = 50 * time.Millisecond

const (
	// A server with a load of halfLoad or less has time to spare.
	halfLoad = 0.5
	// longestTurn is the wait for a turn of the process, or in a queue further on, that counts as a load of 1.
	longestTurn = 100 * time.Millisecond
	// The share of busy processors is averaged over busyTicks. The load grows with a power of it, as steeply as waits do.
	busyTicks, steepness = 6, 6
	// fullBusy is the share at which a server has a load of 1. The rest is room for bursts and collections.
	// A relay keeps that room by its wait, and so may use relayBusy.
	fullBusy, relayBusy = 0.9, 0.97
)

// A Reading is what a process has measured of itself in one tick.
type Reading struct {
	// Turn is how long a socket that was ready waited to be read.
	Turn time.Duration
	// Busy is the share of the process's processors that it has lately used.
	Busy float64
}

// Load returns the reading as a load, which is 1 for a server that has all the work that it can do promptly.
func (r Reading) Load() float64 { return r.load(fullBusy) }

func (r Reading) load(full float64) float64 {
	return max(math.Pow(r.Busy/full, steepness), ratio(r.Turn, longestTurn))
}

func ratio(wait, full time.Duration) float64 { return float64(wait) / float64(full) }

// Watch calls step in each tick, until ctx ends.
//
// A timer's lateness would miss the queue, which is of sockets that the runtime has not yet polled.
// A byte sent through a pipe waits its turn among them.
func Watch(ctx context.Context, step func(Reading)) error {
	in, out, err := sock.OpenPipe(ctx)
	if err != nil {
		return err
	}
	defer out.Close()
	arrived := make(chan time.Time, 1)
	go func() {
		defer in.Close()
		for b := []byte{0}; ; arrived <- time.Now() {
			if _, err := in.Read(b); err != nil {
				return
			}
		}
	}()
	ticker := periodic.NewTicker(ctx, Tick)
	defer ticker.Stop()
	var (
		r    Reading
		sent time.Time // zero unless a byte is on its way
		use  economy.Usage
	)
	for {
		var due time.Time
		select {
		case due = <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		select {
		case at := <-arrived:
			r.Turn, sent = at.Sub(sent), time.Time{}
		default:
		}
		if !sent.IsZero() {
			r.Turn = max(r.Turn, time.Since(sent))
		} else if _, err := out.Write([]byte{0}); err != nil {
			return err
		} else {
			sent = due
		}
		if machine.Of(ctx) == nil { // A simulated machine has no processors of its own.
			r.Busy += (use.Share() - r.Busy) / busyTicks
		}
		step(r)
	}
}
