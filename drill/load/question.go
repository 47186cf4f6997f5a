package load

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/base/sleep/alarm"
	"larchmere.example/blindlot/internal/phone/probe"
	"larchmere.example/blindlot/internal/server/stack"
)

// An asking is one question, ordinary or bad, from its Prepare to its record.
type asking struct {
	session
	g    *Generator
	plan workload.Question
	rand *rand.Rand // for use before the question is asked, and after it has ended
	spec engine.Spec

	abuse  abuse
	replay replay // what will be made of it, if it is accepted
	// noTokens says that the phone has none that are still good. It is lent none until it has bought a batch.
	noTokens atomic.Bool

	deadline time.Duration
	cancel   context.CancelFunc
	err      error

	state    sync.Mutex // guards what follows, which hooks and timers also reach
	record   record.Question
	sealed   bool // the next request to a relay is an attempt
	vanished bool
	finished bool
}

// tokenKeyLife is the default life of an issuer's key. A token lasts for the rest of its own key's
// life and all of the next one's.
const tokenKeyLife = 24 * time.Hour

func (g *Generator) newAsking(q workload.Question, purpose record.Purpose) *asking {
	a := &asking{g: g, plan: q, rand: rand.New(rand.NewPCG(q.Seed, 0))}
	a.pool, a.fresh, a.asking = g.pools[q.Link], q.NewConnection, a
	a.record = record.Question{
		ID: record.NewID(g.Share.Index, g.lastID.Add(1)), Purpose: purpose,
		State: q.State, Habit: q.Habit, Kind: q.Kind, Link: q.Link,
		Targeted: q.Targeted, Prepared: q.Prepared, NewConnection: q.NewConnection,
	}
	a.spec = engine.Spec{
		ID: a.record.ID, FirstOutput: q.FirstOutput, Generation: q.Generation, AnswerBytes: uint32(q.AnswerBytes),
		Streamed: g.Plan.Kinds[q.Kind].FlushEveryMs > 0,
	}
	for _, e := range g.Plan.Events {
		a.spec.Lure = a.spec.Lure || e.Mode == workload.AttractiveNodes && e.During().Contains(q.At)
	}
	a.noTokens.Store(q.State == workload.FirstContact ||
		q.State == workload.Stale && (q.Targeted || q.StaleAge > tokenKeyLife+time.Duration(a.rand.Int64N(int64(tokenKeyLife)))))
	if purpose == record.Ordinary && !q.Targeted && a.rand.Float64() < g.Plan.Tokens.Replayed {
		a.replay = replay{planned: true, sameBytes: a.rand.IntN(2) == 0, after: workload.Seconds(g.Plan.Tokens.ReplayDelayS.Draw(a.rand)).Duration()}
	}
	return a
}

// run plays the question from its Prepare on.
func (a *asking) run() {
	g, q := a.g, &a.plan
	end := g.Plan.DurationS.Duration()
	if a.record.Purpose == record.Ordinary {
		g.tokens.earn()
	}
	if a.phone == nil {
		a.phone = g.pickUp(*q)
		defer a.phone.putDown()
	}
	defer a.end()
	ctx := a.context()
	if q.Prepared {
		a.phone.client.PrepareContext(ctx)
		if time.Sleep(onGrid(min(q.At, end)-setUp, setUpEvery) - g.now()); q.At >= end && a.record.Purpose == record.Ordinary {
			return
		}
		if !g.admit(q.At - setUp) {
			a.shed()
			return
		}
	}

	stack.Grow()
	body := a.spec.Body(q.RequestBytes, q.Seed)
	digest := sha256.Sum256(body)
	_, service := a.spec.Times(g.Plan.Nodes.Slowest(), g.Plan.Scale.InferenceCPUMs.Duration())
	a.deadline = q.At + service + g.Plan.Clients.Links[q.Link].Time(len(body), q.AnswerBytes) + g.Plan.Clients.DeadlineSlackS.Duration()
	if q.Habit == workload.Stalls {
		a.deadline += q.Lapse
	}
	ctx, a.cancel = context.WithDeadline(ctx, g.at(a.deadline))
	defer a.cancel()
	if q.Habit == workload.VanishesReading {
		_, usual := a.spec.Times(1, 0)
		defer time.AfterFunc(q.At+time.Duration(q.Point*float64(usual))-g.now(), func() { a.vanish(q.Silent) }).Stop()
	}

	if every := g.Plan.Kinds[q.Kind].FlushEveryMs.Duration(); every > 0 {
		a.record.Chunks = make([]time.Duration, 0, 2+service/every)
	}

	_ = alarm.Until(context.Background(), g.at(q.At)) // a failure shows as lateness
	a.begin()
	a.finish(a.ask(ctx, body, digest))
}

func (a *asking) begin() {
	g := a.g
	a.mu.Lock()
	a.asked = true
	a.mu.Unlock()
	a.state.Lock()
	a.record.Device, a.record.At, a.record.Late = a.phone.id, a.plan.At, g.now()-a.plan.At
	a.state.Unlock()
	g.mu.Lock()
	g.open[a] = 0
	g.mu.Unlock()
}

// ask does what an app does: if a stream breaks, it discards it and asks again.
func (a *asking) ask(ctx context.Context, body []byte, digest [sha256.Size]byte) (record.Result, error) {
	limit := a.g.Plan.Clients.MaxAttempts
	if a.record.Purpose != record.Ordinary {
		limit = 1
	}
	for used := 0; ; {
		result := record.Failed
		stream, err := a.phone.client.Stream(probe.LimitAttempts(ctx, limit-used), body)
		broke := err == nil || errors.Is(err, blindlot.Interrupted)
		if err == nil {
			result, err = a.read(ctx, stream, engine.NewVerifier(a.spec, digest), len(body))
			_ = stream.Close()
		}
		a.state.Lock()
		used = max(len(a.record.Attempts), used+1)
		again := result == record.Failed && broke && used < limit && ctx.Err() == nil && !a.vanished
		if again {
			a.record.Restarts++
		}
		a.state.Unlock()
		if !again {
			return result, err
		}
	}
}

var readBuffers = sync.Pool{New: func() any { return new([2 << 10]byte) }}

// read checks one stream to its end.
func (a *asking) read(ctx context.Context, stream io.Reader, v *engine.Verifier, requestBytes int) (record.Result, error) {
	buf := readBuffers.Get().(*[2 << 10]byte)
	defer readBuffers.Put(buf)
	var now time.Time
	flushed := func(f engine.Flush) { a.noteFlush(f, now, requestBytes) }
	stall, got := a.plan.Habit == workload.Stalls, 0
	for {
		n, err := stream.Read(buf[:])
		now, got = time.Now(), got+n
		if wrong := v.Check(buf[:n], flushed); wrong != nil {
			return record.Wrong, wrong
		}
		switch {
		case err == io.EOF: // only a bare io.EOF says that the answer is whole
			if !v.Complete() {
				return record.Truncated, nil
			}
			return record.Answered, nil
		case err != nil:
			return record.Failed, err
		case stall && float64(got) >= a.plan.Point*float64(a.plan.AnswerBytes):
			stall = false
			_ = timing.Sleep(ctx, now.Add(a.plan.Lapse))
		}
	}
}

// sealedChunk is the most that must arrive before the first byte of a flush can be verified.
const sealedChunk = 16 << 10

func (a *asking) noteFlush(f engine.Flush, now time.Time, requestBytes int) {
	g, r := a.g, &a.record
	link, bytes := &g.Plan.Clients.Links[r.Link], min(f.Bytes, sealedChunk)
	delay := now.Sub(f.At) - link.RTTMs.Duration()/2 - link.Down(bytes)
	if g.Ahead != nil {
		delay += g.Ahead(f.Seat)
	}
	a.state.Lock()
	defer a.state.Unlock()
	if len(r.Chunks) == 0 {
		first, _ := a.spec.Times(g.Plan.Nodes.TimeFactor(int(f.Seat), g.Plan.Scale.Nodes), g.Plan.Scale.InferenceCPUMs.Duration())
		r.AddedFirst = now.Sub(g.at(r.At)) - first - link.Time(requestBytes, bytes)
	}
	r.Seat, r.Chunks = f.Seat, append(r.Chunks, delay)
}

// vanish makes the phone go away in the middle of the question.
func (a *asking) vanish(silent bool) {
	a.state.Lock()
	first := !a.finished && !a.vanished
	if first {
		a.vanished, a.record.End = true, a.g.now()
		if a.record.Habit != workload.VanishesUploading {
			a.record.Habit = workload.VanishesReading
		}
	}
	a.state.Unlock()
	if first {
		a.cut(silent)
		a.cancel()
	}
}

// finish writes the question's record, unless that has been done.
func (a *asking) finish(result record.Result, err error) {
	g, r := a.g, &a.record
	a.state.Lock()
	defer a.state.Unlock()
	if a.finished {
		return
	}
	now := g.now()
	switch {
	case result >= record.Wrong:
	case a.vanished:
		result = record.Vanished
	case result == record.Answered && now > a.deadline:
		result, err = record.Failed, context.DeadlineExceeded
	}
	if a.finished, a.err, r.Result = true, err, result; result != record.Vanished {
		r.End, r.Error = now, cause(err)
	}
	g.History.Add(r)

	g.mu.Lock()
	delete(g.open, a)
	if result != record.Hung && now > a.deadline+time.Second {
		g.lastLate = now
	}
	if r.Purpose == record.Ordinary && r.Habit == workload.Patient {
		if result == record.Answered {
			g.progress.Waits = append(g.progress.Waits, r.AddedFirst)
		} else {
			g.progress.Failed++
		}
	}
	g.mu.Unlock()

	if c := g.Plan.Clients; result == record.Failed && r.Purpose == record.Ordinary && !r.Targeted && a.rand.Float64() < c.AskAgainShare {
		next := g.Plan.Draw(a.rand, now+workload.Seconds(c.AskAgainAfterS.Draw(a.rand)).Duration(), a.plan.Device)
		next.State, next.Link, next.PrepareLead = workload.Warm, r.Link, min(next.PrepareLead, next.At-now)
		g.schedule(g.newAsking(next, record.Ordinary))
	}
}
