package load

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/testkit/alarm"
)

// An asking is one question, from its Prepare to its record.
type asking struct {
	session
	plan workload.Question
	rand *rand.Rand // for use before the question is asked, and after it has ended
	spec engine.Spec
	// chat is the conversation up to this turn, if the workload has chats.
	chat engine.Chat
	// chatName is empty if the app does not name that conversation.
	chatName string
	// keepsTokens says that the phone's wallet is left alone.
	keepsTokens bool

	deadline time.Duration
	cancel   context.CancelFunc
	err      error

	mu     sync.Mutex // guards what follows, which the watcher and timers also reach
	record record.Question
	replay replay // what will be made of it, if it is accepted
	// tokensLeft is how many more the phone may be lent.
	tokensLeft int
	// unsent is how much of the body the latest message left to the node's copy.
	unsent   int
	vanished bool
	finished bool
}

func (g *Generator) newAsking(q workload.Question) *asking {
	a := &asking{plan: q, rand: rand.New(rand.NewPCG(q.Seed, 0))}
	a.g, a.asking = g, a
	a.record, a.spec = g.describe(q, record.Ordinary)
	a.record.Light = g.Share.Light()
	if !q.Targeted && a.rand.Float64() < g.Plan.Tokens.Replayed {
		a.replay = replay{planned: true, sameBytes: a.rand.IntN(2) == 0, after: workload.Seconds(g.Plan.Tokens.ReplayDelayS.Draw(a.rand)).Duration()}
	}
	return a
}

// describe starts a question's record, and says what its node is to do.
func (g *Generator) describe(q workload.Question, purpose record.Purpose) (record.Question, engine.Spec) {
	r := record.Question{
		ID: g.newQuestionID(), Purpose: purpose, At: q.At, Turn: q.Turn, State: q.State, Habit: q.Habit, Kind: q.Kind, Link: q.Link,
		Pool: g.Plan.PoolOf(q.Kind), Targeted: q.Targeted, Prepared: q.Prepared, NewConnection: q.NewConnection,
	}
	spec := engine.Spec{
		ID: r.ID, FirstOutput: q.FirstOutput, Generation: q.Generation, AnswerBytes: uint32(q.AnswerBytes),
		Streamed: g.Plan.Kinds[q.Kind].FlushEveryMs > 0, PrefillPerKiB: g.Plan.Kinds[q.Kind].PrefillMsPerKiB.Duration(),
	}
	for _, e := range g.Plan.Events {
		spec.Lure = spec.Lure || e.Mode == workload.AttractiveNodes && e.During().Contains(q.At)
	}
	return r, spec
}

func (g *Generator) newQuestionID() record.ID { return record.NewID(g.Share.Index, g.lastID.Add(1)) }

// run plays the question from its Prepare on, and puts its phone down.
func (a *asking) run() {
	g, q := a.g, &a.plan
	if a.phone == nil {
		a.phone = g.pickUp(*q)
	}
	defer a.phone.putDown()
	if !a.keepsTokens {
		a.borrowTokens()
		defer a.returnTokens()
	}
	a.open(*q)
	answered := false
	defer func() { a.end(answered) }()

	if q.Prepared {
		a.phone.app.Prepare(a.context())
		end, prepared := g.Plan.DurationS.Duration(), g.now()
		time.Sleep(onGrid(min(q.At, end)-setUp, setUpEvery) - g.now())
		if q.At >= end {
			return
		}
		if !a.admitPrepared(prepared) {
			a.shed()
			return
		}
	}
	answered = a.play() == record.Answered
}

// borrowTokens gives the phone the first of the tokens that it would have had.
func (a *asking) borrowTokens() {
	switch q, empty := a.plan, a.g.Plan.Tokens.EmptyShare; {
	case q.State == workload.Warm && empty > 0 && a.rand.Float64() < empty:
	case q.State == workload.Warm:
		a.tokensLeft = math.MaxInt
	case q.State == workload.Stale && !q.Targeted:
		a.tokensLeft = a.g.tokensLeft(a.rand, q.StaleAge)
	}
	a.g.tokens.earn()
	if a.phone.light {
		return
	}
	a.phone.asking.Add(1)
	if n := min(a.tokensLeft, tokensAtHand); n > 0 {
		a.tokensLeft -= n
		a.g.tokens.lend(a.phone, n)
	}
}

func (a *asking) returnTokens() {
	if !a.phone.light {
		a.phone.asking.Add(-1)
		a.g.tokens.takeBack(a.phone)
	}
}

// A verifier checks an answer as it arrives.
type verifier interface {
	Check(p []byte, flushed func(engine.Flush)) error
	Complete() bool
}

// compose returns the question as the app passes it on, and a way to check each answer to it.
func (a *asking) compose() (client.Question, func() verifier) {
	q, model := &a.plan, a.g.Plan.Model(a.record.Pool)
	if a.g.Plan.Clients.NextTurnShare > 0 && !q.Targeted {
		a.chat = a.chat.Ask(a.spec, q.RequestBytes, q.Seed)
		if share := a.g.Plan.Clients.UnnamedChatShare; q.Turn == 0 && (share == 0 || a.rand.Float64() >= share) {
			a.chatName = fmt.Sprint(a.record.ID)
		}
		a.record.Unnamed = a.chatName == ""
		turn := client.Question{Body: a.chat.Request(), Chat: true, ChatName: a.chatName, Model: model}
		if a.g.Plan.Nodes.FrontsModel() {
			return turn, func() verifier { return engine.NewEventVerifier(a.spec, a.chat) }
		}
		return turn, func() verifier { return engine.NewChatVerifier(a.spec, a.chat) }
	}
	body := a.spec.Body(q.RequestBytes, q.Seed)
	digest := sha256.Sum256(body)
	return client.Question{Body: body, Raw: true, Model: model}, func() verifier { return engine.NewVerifier(a.spec, digest) }
}

// play asks the question at its time, and records it.
func (a *asking) play() record.Result {
	g, q := a.g, &a.plan
	question, newVerifier := a.compose()
	a.record.RequestBytes = len(question.Body)
	a.record.NewBytes = a.news().Bytes
	_, service := a.spec.After(a.reading(0)).Times(g.Plan.Nodes.Slowest(), g.Plan.Scale.InferenceCPUMs.Duration())
	a.deadline = q.At + service + g.Plan.Clients.Links[q.Link].Time(len(question.Body), q.AnswerBytes) + g.Plan.Clients.DeadlineSlackS.Duration()
	if q.Habit == workload.Stalls {
		a.deadline += q.Lapse
	}
	if every := g.Plan.Kinds[q.Kind].FlushEveryMs.Duration(); every > 0 && !a.phone.light {
		a.record.Chunks = make([]time.Duration, 0, 2+service/every)
	}
	v := newVerifier()

	if a.phone.light {
		time.Sleep(q.At - g.now())
	} else {
		_ = alarm.Until(context.Background(), g.at(q.At)) // a failure shows as lateness
	}
	ctx, cancel := context.WithDeadline(a.context(), g.at(a.deadline))
	defer cancel()
	a.begin(cancel)
	a.trapUpload(false)
	if q.Habit == workload.VanishesReading {
		_, usual := a.spec.After(a.news()).Times(1, 0)
		defer time.AfterFunc(time.Duration(q.Point*float64(usual)), func() { a.vanish(q.Silent) }).Stop()
	}
	// Like an app, the phone discards a stream that breaks, and asks again.
	for used := 0; ; v = newVerifier() {
		question.MaxAttempts = g.Plan.Clients.MaxAttempts - used
		result, broke, err := a.ask(ctx, question, v)
		a.mu.Lock()
		used = max(len(a.record.Attempts), used+1)
		again := broke && used < g.Plan.Clients.MaxAttempts && ctx.Err() == nil && !a.vanished
		if again {
			a.record.Restarts++
		}
		a.mu.Unlock()
		if !again {
			result = a.finish(result, err)
			a.followUp(result, v)
			return result
		}
	}
}

func (a *asking) begin(cancel context.CancelFunc) {
	g := a.g
	a.mu.Lock()
	a.cancel = cancel
	a.record.Device, a.record.Late = a.phone.id, g.now()-a.plan.At
	a.mu.Unlock()
	g.mu.Lock()
	g.open[a] = 0
	g.mu.Unlock()
}

// ask makes one call of the app, checks its answer to the end, and reports whether its stream broke.
func (a *asking) ask(ctx context.Context, question client.Question, v verifier) (_ record.Result, broke bool, _ error) {
	var mishap *time.Timer
	begun := false
	flushed := func(f engine.Flush) {
		if a.phone.light && begun {
			return // its delays are not measured, and the first flush has named the seat
		}
		begun = true
		if a.noteFlush(f, time.Now()) {
			mishap = a.planMishap()
		}
	}
	// The client reads far ahead of an app that stalls, so no server sees a stall, and a light phone plays none.
	stall, got := a.plan.Habit == workload.Stalls && !a.phone.light, 0
	err := a.phone.app.Ask(ctx, question, func(p []byte) error {
		got += len(p)
		wrong := v.Check(p, flushed)
		if stall && float64(got) >= a.plan.Point*float64(a.plan.AnswerBytes) {
			stall = false
			_ = timing.Sleep(ctx, time.Now().Add(a.plan.Lapse))
		}
		return wrong
	})
	if mishap != nil {
		mishap.Stop()
	}
	switch {
	case errors.Is(err, engine.ErrWrong):
		return record.Wrong, false, err
	case err == nil && v.Complete():
		return record.Answered, false, nil
	case err == nil:
		return record.Truncated, false, nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.record.Interrupted = a.record.Interrupted || got > 0
	return record.Failed, got > 0 || errors.Is(err, blindlot.Interrupted), err
}

// networkGap is how long a phone that changes network has none.
const networkGap = 300 * time.Millisecond

// planMishap makes the link pause or change at its point of the answer that has just begun, if that is the question's habit.
func (a *asking) planMishap() *time.Timer {
	q := &a.plan
	first, service := a.spec.Times(1, 0)
	after := time.Duration(q.Point * float64(service-first))
	switch {
	case after == 0: // the answer has come whole
		return nil
	case q.Habit == workload.PausesLink:
		return time.AfterFunc(after, func() { a.link.Pause(q.Lapse) })
	case q.Habit == workload.ChangesNetwork:
		return time.AfterFunc(after, func() { a.link.Change(q.Silent, networkGap) })
	default:
		return nil
	}
}

// trapUpload makes the phone vanish at its point of the upload. A large body may leave before it is
// sealed, so its trap is set when the question is asked. A small one's waits for the seal, so that
// it is not spent on a handshake.
func (a *asking) trapUpload(sealed bool) {
	const leastMessage, large = 2 << 10, 16 << 10
	size := max(a.plan.RequestBytes, leastMessage)
	if a.plan.Habit == workload.VanishesUploading && sealed == (size < large) {
		a.link.AfterSending(int(a.plan.Point*float64(size)), func() { a.vanish(a.plan.Silent) })
	}
}

// vanish makes the phone go away in the middle of the question. Its link ends first, so the client can tell nobody.
func (a *asking) vanish(silent bool) {
	a.mu.Lock()
	first := !a.finished && !a.vanished
	if first {
		a.vanished, a.record.End = true, a.g.now()
		if a.record.Habit != workload.VanishesUploading {
			a.record.Habit = workload.VanishesReading
		}
	}
	a.mu.Unlock()
	if first {
		a.link.End(silent)
		a.cancel()
	}
}

// finish writes the question's record, unless that has been done, and returns its result.
func (a *asking) finish(result record.Result, err error) record.Result {
	g, r := a.g, &a.record
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.finished {
		return r.Result
	}
	now := g.now()
	switch {
	case result >= record.Wrong:
	case a.vanished:
		result = record.Vanished
	case result == record.Answered && now > a.deadline:
		result, err = record.Failed, context.DeadlineExceeded
	}
	a.finished, a.err, r.Result = true, err, result
	if result != record.Vanished {
		r.End, r.Error = now, cause(err)
	}
	g.History.Add(r)

	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.open, a)
	if result != record.Hung && now > a.deadline+time.Second {
		g.lastLate = now
	}
	switch {
	case !r.Habit.Scored():
	case result == record.Answered:
		g.progress.Answered++
		if !r.Light {
			g.progress.Waits = append(g.progress.Waits, r.AddedFirst)
		}
	default:
		g.progress.Failed++
	}
	return result
}

// followUp plans what the user does next: a new question after an error, or the chat's next turn after an answer.
func (a *asking) followUp(result record.Result, v verifier) {
	g := a.g
	if result == record.Failed {
		if q, ok := g.Plan.AskAgain(a.rand, a.plan, g.now()); ok {
			g.schedule(g.newAsking(q))
		}
	}
	chat, isChat := v.(interface{ Text() string })
	if result != record.Answered || !isChat || a.keepsTokens {
		return
	}
	if q, ok := g.Plan.NextTurn(a.rand, a.plan, g.now()); ok {
		next := g.newAsking(q)
		next.record.Of, next.record.Pool, next.chat = a.record.ID, a.record.Pool, a.chat.Answered(chat.Text())
		next.chatName = a.chatName
		next.phone = g.use(a.phone) // the app stays open between turns
		g.schedule(next)
	}
}
