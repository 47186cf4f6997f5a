// Package capacity simulates a fleet's GPUs under the blind draw, to find how full they can be at a given wait for the first token.
//
// Each seat runs the node's real balancer, and tells it only what a node learns from vLLM: the size of the cache, a gauge of its use
// as often as the node polls it, each answer's first event, and its counts of tokens at the end. The balancer can only choose a server and hold a prompt back.
// A turn's wait is its time to the first token, less 50 µs for each token that its chat's last server lacked. So moving a chat counts.
package capacity

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/node/model/balance"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/wire/launch"
)

// These times are in seconds.
const (
	tick = 0.005
	// allowedTime is the reading of one token that is no wait.
	allowedTime = 50e-6
	// refusalTime is what a refusal adds: a round trip of the phone's link. A move adds another, for the next seat's bundle.
	refusalTime = 0.065
	// chatWait is how long a later turn bears a full seat before it pays to move, and how long any turn waits to try that seat again.
	chatWait = 1.0
	// attempts is how often a phone asks, before it tells the app that the service is busy.
	attempts = 8
	// history is how long before the start chats have begun, so that the fleet starts with its full share of later turns.
	history = 20_000.0
)

// A Fleet is what to simulate.
type Fleet struct {
	Seats, GPUsEach int
	// Slow seats fall to half their speed at the start, with all their chats.
	Slow int
	// Batch and Chunk are vLLM's most tokens in a step, and of one prompt in a step.
	Batch, Chunk int
	// Devices ask the chats. With few, each spends the redraws that it starts with, and must then live on what it earns.
	Devices int
	// Warm is how long the fleet runs before it is measured, and End how long in all.
	Warm, End time.Duration
	Seed      uint64
	// Each of these leaves out one mechanism, to show what it gains: the gauge of memory, reading one long prompt at a time,
	// turning new chats away, and resting.
	NoGauge, NoHolding, NoRefusals, NoResting bool
}

// FullUse is the most tokens that a GPU writes in a second, at any load and any wait. No design has passed it by over half a percent.
const FullUse = 4100

// An Outcome is what a fleet did once it was warm.
type Outcome struct {
	// Tokens is the output of a GPU in a second, and Speed that of one answer.
	Tokens, Speed float64
	// Hits, Moves and Unpaid are shares of all turns: those that reused a cache, that changed seat, and that were refused and could not pay to.
	Hits, Moves, Unpaid float64
	// LostNew and LostLater are the shares that ended as busy, of new chats and of open ones. They count as having waited for ever.
	LostNew, LostLater float64
	// Resting is how many seats rest at the end.
	Resting int
	// Waits has each turn's, in order. LongWaits has those of turns with over 20,000 tokens to read.
	Waits, LongWaits Waits
}

// Waits are sorted, in seconds.
type Waits []float32

// At returns the wait that a share of all does not pass.
func (w Waits) At(share float64) time.Duration {
	if len(w) == 0 {
		return 0
	}
	return duration(min(float64(w[int(share*float64(len(w)-1))]), time.Hour.Seconds()))
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

type seat struct {
	balancer *balance.Balancer
	gpus     []gpu
	open     int
	crowded  bool
	speed    launch.Speed
}

func everyServer(int) bool { return true }

// refuses follows the node's levels of load. Its queue for slots is a quarter of their number, all of which a patient turn may use.
func (s *simulation) refuses(t *turn) bool {
	st, all, mayMove := t.chat.seat, slots*s.GPUsEach, !t.later && !t.patient
	if st.open >= all+all/4 || mayMove && st.open >= all+2 {
		return true
	}
	return !s.NoRefusals && (mayMove && st.crowded || st.balancer.TurnsAway(t.chat.name, everyServer))
}

type simulation struct {
	Fleet
	Outcome
	random *rand.Rand
	now    float64
	seats  []*seat
	// live are the seats that new chats draw from.
	live    []*seat
	devices []device
	events  events
	pending map[*turn]bool
	// answerSeconds is the time that answers have been writing, summed over them.
	answerSeconds float64
}

// Use returns the share of FullUse that the GPUs have reached, slow and resting ones included.
func (o Outcome) Use() float64 { return o.Tokens / FullUse }

// Run offers each GPU so many turns a second.
func (f Fleet) Run(rate float64) (Outcome, error) {
	s := &simulation{Fleet: f, random: rand.New(rand.NewPCG(f.Seed, 1)), devices: slices.Repeat([]device{{draw.MaxBudget}}, f.Devices), pending: map[*turn]bool{}}
	for i := range f.Seats {
		st := &seat{balancer: balance.New(f.GPUsEach, f.GPUsEach*slots), gpus: make([]gpu, f.GPUsEach)}
		for n := range st.gpus {
			g := &st.gpus[n]
			if g.speed, g.batch, g.chunk = 1, f.Batch, f.Chunk; i < f.Slow {
				g.speed = 0.5
			}
			limits := balance.Limits{Memory: memory, Context: longest, Chunk: f.Chunk}
			if f.NoGauge {
				limits.Memory = 0
			}
			st.balancer.Describe(n, limits)
		}
		s.seats = append(s.seats, st)
	}
	s.live = s.seats
	if !f.NoResting {
		c, err := newController(f.Seats, s.clock())
		if err != nil {
			return Outcome{}, err
		}
		s.every(time.Second, func() { s.live = c.live(s.clock(), s.seats) })
		for _, st := range s.seats {
			s.every(testEvery, st.test)
		}
	}
	s.every(balance.MemoryPoll, s.pollMemory)
	s.every(500*time.Millisecond, s.announceLoads)
	chats, gpus := rand.New(rand.NewPCG(f.Seed, 2)), float64(f.Seats*f.GPUsEach)
	for next := -history; s.now < f.End.Seconds(); s.now += tick {
		for ; next <= s.now+tick; next += chats.ExpFloat64() * turnsEach / rate / gpus {
			s.beginChat(chats, next)
		}
		for end := s.now + tick; len(s.events) > 0 && s.events[0].at <= end; {
			heap.Pop(&s.events).(event).do()
		}
		for _, st := range s.seats {
			for n := range st.gpus {
				s.work(&st.gpus[n])
			}
		}
	}
	for t := range s.pending { // A turn that is still waiting has waited at least this long.
		s.noteWait(t, s.now)
	}
	s.Resting = len(s.seats) - len(s.live)
	slices.Sort(s.Waits)
	slices.Sort(s.LongWaits)
	turns := float64(len(s.Waits))
	s.Speed, s.Tokens = s.Tokens/s.answerSeconds, s.Tokens/(f.End-f.Warm).Seconds()/gpus
	s.Hits, s.Moves, s.Unpaid = s.Hits/turns, s.Moves/turns, s.Unpaid/turns
	s.LostNew, s.LostLater = s.LostNew/turns, s.LostLater/turns
	return s.Outcome, nil
}

func (s *simulation) clock() time.Time { return time.Unix(1_800_000_000, 0).Add(duration(s.now)) }

func (s *simulation) isWarm() bool { return s.now >= s.Warm.Seconds() }

func (s *simulation) count(sum *float64) {
	if s.isWarm() {
		*sum++
	}
}

func (s *simulation) after(wait float64, do func()) { heap.Push(&s.events, event{s.now + wait, do}) }

func (s *simulation) every(period time.Duration, do func()) {
	s.after(period.Seconds(), func() {
		do()
		s.every(period, do)
	})
}

func (s *simulation) pollMemory() {
	for _, st := range s.seats {
		for n := range st.gpus {
			g := &st.gpus[n]
			held := g.used()
			for _, t := range g.reading { // vLLM takes a prompt's memory as it reads
				held -= t.unread
			}
			st.balancer.NoteMemory(n, float64(held)/memory)
		}
	}
}

func (s *simulation) announceLoads() {
	for _, st := range s.seats {
		st.crowded = st.balancer.Crowded(everyServer)
	}
}

// beginChat draws a seat for a chat. Of one that began before the start, it plays only the turns that come after.
func (s *simulation) beginChat(chats *rand.Rand, at float64) {
	// A tenth of the devices ask nearly half of the chats.
	c := &chat{name: balance.Chat(chats.Uint64()), device: &s.devices[int(math.Pow(chats.Float64(), 3)*float64(len(s.devices)))], person: chats.IntN(2) == 0}
	c.random.Seed(chats.Uint64(), 3)
	c.misjudged, c.seat = 0.7+0.6*chats.Float64(), s.live[s.random.IntN(len(s.live))]
	c.device.earn()
	t, gap := c.firstTurn(), 0.0
	for ; t != nil && at+gap < 0; t, gap = t.next() {
		const usualTokenTime = 0.025
		at += gap + float64(t.output)*usualTokenTime
	}
	if t != nil && t.later { // The node knows the chat, and takes it to be cached, though no GPU has it.
		c.seat.balancer.Enter(c.name, c.estimate(t.reusable), everyServer).Leave(balance.Usage{})
	}
	if t != nil {
		s.after(at+gap-s.now, func() { s.ask(t) })
	}
}

func (s *simulation) ask(t *turn) {
	lacking := t.prompt
	if c := t.chat.cached; c != nil {
		lacking -= t.cachedOn(c.gpu)
	}
	t.asked, t.allowed, s.pending[t] = s.now, float64(lacking)*allowedTime, true
	s.send(t)
}

// send takes a turn to its chat's seat, as a phone does.
func (s *simulation) send(t *turn) {
	c := t.chat
	if !s.refuses(t) {
		s.enter(t)
		return
	}
	if t.refused == 0 {
		t.refused = s.now
	}
	wait := refusalTime
	switch t.attempts++; {
	case t.attempts == attempts:
		s.noteWait(t, math.Inf(1))
		delete(s.pending, t)
		if t.later {
			s.count(&s.LostLater)
		} else {
			s.count(&s.LostNew)
		}
		return
	case t.later && s.now-t.refused < chatWait:
		wait += chatWait
	case c.pay():
		for from := c.seat; c.seat == from && len(s.live) > 1; {
			c.seat = s.live[s.random.IntN(len(s.live))]
		}
		t.refused, t.patient, wait = 0, false, 2*refusalTime
		s.count(&s.Moves)
	case t.later || t.patient:
		wait += chatWait
	default:
		t.patient = true
		s.count(&s.Unpaid)
	}
	s.after(wait, func() { s.send(t) })
}

// enter does with a turn what the node does.
func (s *simulation) enter(t *turn) {
	st := t.chat.seat
	st.open++
	t.place = st.balancer.Enter(t.chat.name, t.chat.estimate(t.prompt), everyServer)
	g, started := &st.gpus[t.place.Server()], false
	t.place.Queue(s.clock(), func() {
		started = true
		s.after(0, func() { g.receive(t) }) // One that follows another's first token comes once the next step has begun.
	})
	if s.NoHolding {
		t.place.Hurry()
	} else if !started {
		s.after(balance.MaxHold.Seconds(), t.place.Hurry)
	}
}

// work plays a GPU's steps up to the end of the present tick.
func (s *simulation) work(g *gpu) {
	for g.busyUntil <= s.now+tick {
		now := max(g.busyUntil, s.now)
		g.finish(func(t *turn) {
			t.place.Read()
			s.noteWait(t, now)
			delete(s.pending, t)
		}, s.leave)
		if g.isIdle() {
			return
		}
		if answers := float64(g.plan(now)); s.isWarm() {
			s.Tokens, s.answerSeconds = s.Tokens+answers, s.answerSeconds+answers*(g.busyUntil-now)
		}
	}
}

func (s *simulation) noteWait(t *turn, now float64) {
	if !s.isWarm() {
		return
	}
	wait := float32(now - t.asked - t.allowed)
	if s.Waits = append(s.Waits, wait); t.allowed > 20_000*allowedTime {
		s.LongWaits = append(s.LongWaits, wait)
	}
	s.Hits += float64(min(t.hit, 1))
}

func (s *simulation) leave(t *turn) {
	t.chat.seat.open--
	t.place.Leave(balance.Usage{Prompt: t.prompt, Cached: t.hit, Output: t.output})
	if next, gap := t.next(); next != nil {
		s.after(gap, func() { s.ask(next) })
	}
}

type event struct {
	at float64
	do func()
}

type events []event

func (h events) Len() int           { return len(h) }
func (h events) Less(i, j int) bool { return h[i].at < h[j].at }
func (h events) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *events) Push(e any)        { *h = append(*h, e.(event)) }
func (h *events) Pop() any {
	e := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return e
}
