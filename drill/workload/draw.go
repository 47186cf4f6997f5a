package workload

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Plan is a workload at one scale. All its draws follow from the seed.
type Plan struct {
	*Workload
	ScaleName string
	Scale     Scale
}

// At returns the workload at the named scale.
func (w *Workload) At(scale string) (*Plan, error) {
	s, ok := w.Scales[scale]
	if !ok {
		return nil, fmt.Errorf("the workload has no scale %q; it has %q", scale, slices.Sorted(maps.Keys(w.Scales)))
	}
	return &Plan{Workload: w, ScaleName: scale, Scale: s}, nil
}

// Share is one of Count parts of the load. Each has as many devices of its own.
type Share struct {
	Index, Count int
	// From and To bound its stretch of the load, which runs from 0 to 1. If To is 0, shares are equal.
	From, To float64
	// Probes, if not 0, says that only so many shares, the first, run the real client. The others play light phones.
	Probes int
}

// Light reports whether the share plays light phones.
func (s Share) Light() bool { return s.Probes > 0 && s.Index >= s.Probes }

// Part is the share's fraction of the load.
func (s Share) Part() float64 {
	if s.To == 0 {
		return 1 / float64(s.Count)
	}
	return s.To - s.From
}

// carries returns how many of n requests the share makes.
func (s Share) carries(n int) int {
	if s.To == 0 {
		return s.Of(n)
	}
	return int(math.Round(s.To*float64(n)) - math.Round(s.From*float64(n)))
}

// Of returns how many of n things fall to the share.
func (s Share) Of(n int) int { return (n + s.Count - 1 - s.Index) / s.Count }

// Rand returns the seed's stream of numbers for the given purpose.
func (w *Workload) Rand(purpose string, index int) *rand.Rand {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s %d", w.Seed, purpose, index))
	return rand.New(rand.NewPCG(binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:])))
}

// State is what a device holds when it asks.
type State uint8

// The states. Stale and FirstContact are cold.
const (
	Warm State = iota
	Stale
	FirstContact
)

// Habit is how a phone treats its own question.
type Habit uint8

// The habits.
const (
	Patient Habit = iota
	VanishesUploading
	VanishesReading
	Stalls
	PausesLink
	ChangesNetwork
)

// Scored reports whether a question with this habit counts in waits and errors.
func (h Habit) Scored() bool { return h == Patient || h == PausesLink || h == ChangesNetwork }

// Question is everything that the seed decides about one question.
type Question struct {
	At       time.Duration // scheduled arrival, from the end of warm-up
	Device   uint64
	Targeted bool
	State    State
	StaleAge time.Duration
	Turn     int // how many turns of its chat came before it

	Kind, Link    int // indexes into the workload's lists
	NewConnection bool
	Prepared      bool
	PrepareLead   time.Duration

	RequestBytes, AnswerBytes int
	FirstOutput, Generation   time.Duration // before the node's time factor; their sum is the service time

	Habit  Habit
	Point  float64       // how far through the upload or the answer the habit strikes
	Silent bool          // its connections go silent instead of being reset
	Lapse  time.Duration // how long it stalls, or its link pauses

	// Seed drives whatever follows from this question: its bytes, replays, asking again and the next turn.
	Seed uint64
}

// PeakRate is the highest rate of questions, bursts aside.
func (p *Plan) PeakRate() float64 {
	return p.Scale.BaseRateRPS*p.Arrivals.Profile.Peak()*p.TurnsPerChat() + p.TargetedRate()
}

// TurnsPerChat is the mean number of questions that an arrival leads to, if each is answered.
func (w *Workload) TurnsPerChat() float64 {
	c := w.Clients
	return 1 / (1 - c.NextTurnShare*(1-c.VanishDuringUpload-c.VanishBeforeAnswerEnds))
}

// TargetedRate is the rate at which all targets together ask.
func (p *Plan) TargetedRate() float64 {
	return float64(p.Scale.TargetedDevices) * p.Scale.TargetedRateRPSEach
}

// MeanService is the mean time for which a question holds a slot, if its engine reads only its new message.
func (p *Plan) MeanService() time.Duration {
	var ms, factors float64
	for _, k := range p.Kinds {
		ms += k.Share * (k.FirstOutputMs.Mean() + k.RequestBytes.Mean()/1024*float64(k.PrefillMsPerKiB) + k.OutputTokens.Mean()*float64(k.MsPerToken))
	}
	for seat := range p.Scale.Nodes {
		factors += p.Nodes.TimeFactor(seat, p.Scale.Nodes)
	}
	return max(Millis(ms*factors/float64(p.Scale.Nodes)), p.Scale.InferenceCPUMs).Duration()
}

// Capacity is the number of answers a second that the fleet's slots allow.
func (p *Plan) Capacity() float64 {
	return float64(p.Scale.Nodes*p.Nodes.Slots) / p.MeanService().Seconds()
}

// LongestLead is the longest that Prepare is called before its question.
func (p *Plan) LongestLead() Seconds {
	if p.Devices.PreparedShare == 0 {
		return 0
	}
	return Seconds(p.Devices.PrepareLeadS.Quantile(1 - tolerance))
}

// Times yields, in order, a Poisson process from the start of warm-up until the given time, at
// the given multiple of the question rate. Every such process sees the same bursts.
func (p *Plan) Times(r *rand.Rand, multiple float64, until Seconds) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		burst, bursts := p.Arrivals.Burst, p.Rand("bursts", 0)
		peak := p.Arrivals.Profile.Peak()
		for from := -p.WarmupS; from < until; {
			to, factor := until, 1.0
			if burst.CV > 0 {
				shape := 1 / (burst.CV * burst.CV)
				to, factor = min(to, from+burst.PeriodS), gamma(bursts, shape)/shape
			}
			// Arrivals are drawn at the profile's peak, and thinned to its height at each moment.
			for t := range poisson(r, Window{from, to}, p.Scale.BaseRateRPS*multiple*peak*factor) {
				if r.Float64()*peak < p.Arrivals.Profile.At(max(float64(t), 0)) && !yield(t.Duration()) {
					return
				}
			}
			from = to
		}
	}
}

func poisson(r *rand.Rand, w Window, rate float64) iter.Seq[Seconds] {
	return func(yield func(Seconds) bool) {
		for t := w[0]; rate > 0; {
			if t += Seconds(r.ExpFloat64() / rate); t >= w[1] || !yield(t) {
				return
			}
		}
	}
}

// Questions yields one share's ordinary questions in order of arrival. It goes on past the end of
// the run by LongestLead: those are never asked, but their Prepare calls keep the load steady.
func (p *Plan) Questions(s Share) iter.Seq[Question] {
	return func(yield func(Question) bool) {
		r := p.Rand("questions", s.Index)
		for at := range p.Times(p.Rand("arrivals", s.Index), s.Part(), p.DurationS+p.LongestLead()) {
			if !yield(p.Draw(r, at, p.drawDevice(r, s))) {
				return
			}
		}
	}
}

// Draw returns an ordinary question that the given device asks at the given time.
func (p *Plan) Draw(r *rand.Rand, at time.Duration, device uint64) Question {
	cold := p.Devices.Cold
	for _, e := range p.Events {
		if e.Do == SetCold && e.During().Contains(at) {
			cold = e.override(cold)
		}
	}
	q := p.draw(r, choose(r, p.Kinds, func(k Kind) float64 { return k.Share }), cold)
	q.At, q.Device = at, device
	c := p.Clients
	habits := [...]Habit{VanishesUploading, VanishesReading, Stalls, PausesLink, ChangesNetwork, Patient}
	q.Habit = habits[chooseShare(r, c.VanishDuringUpload, c.VanishBeforeAnswerEnds, c.StallReading, c.PauseLink, c.ChangeNetwork, 1)]
	if q.Habit != Patient {
		lapse := c.StallS
		if q.Habit == PausesLink {
			lapse = c.PauseS
		}
		q.Point, q.Silent, q.Lapse = r.Float64(), r.IntN(2) == 0, Seconds(lapse.Draw(r)).Duration()
	}
	return q
}

// AskAgain draws whether the user whose question failed at the given time asks a new one, and returns that.
func (p *Plan) AskAgain(r *rand.Rand, failed Question, at time.Duration) (Question, bool) {
	if failed.Targeted || r.Float64() >= p.Clients.AskAgainShare {
		return Question{}, false
	}
	return p.follow(r, failed, at, p.Clients.AskAgainAfterS), true
}

// NextTurn draws whether the user whose question was answered at the given time goes on with the chat, and returns that turn.
func (p *Plan) NextTurn(r *rand.Rand, answered Question, at time.Duration) (Question, bool) {
	if answered.Targeted || r.Float64() >= p.Clients.NextTurnShare {
		return Question{}, false
	}
	next := p.follow(r, answered, at, p.Clients.NextTurnAfterS)
	next.Turn = answered.Turn + 1
	return next, true
}

// follow draws a question from the same device and link as one that has just ended.
func (p *Plan) follow(r *rand.Rand, last Question, ended time.Duration, pause Dist) Question {
	next := p.Draw(r, ended+Seconds(pause.Draw(r)).Duration(), last.Device)
	next.State, next.StaleAge, next.Link = Warm, 0, last.Link
	next.PrepareLead = min(next.PrepareLead, next.At-ended)
	return next
}

func chooseShare(r *rand.Rand, shares ...float64) int {
	return choose(r, shares, func(s float64) float64 { return s })
}

func (p *Plan) draw(r *rand.Rand, kind int, cold Cold) Question {
	k, d := p.Kinds[kind], p.Devices
	tokens := math.Round(k.OutputTokens.Draw(r))
	if p.Scale.MostTokens > 0 {
		tokens = min(tokens, float64(p.Scale.MostTokens))
	}
	q := Question{
		State:         [...]State{Stale, FirstContact, Warm}[chooseShare(r, cold.Stale, cold.FirstContact, 1)],
		Kind:          kind,
		Link:          choose(r, p.Clients.Links, func(l Link) float64 { return l.Share }),
		NewConnection: r.Float64() < d.NewConnectionShare,
		Prepared:      r.Float64() < d.PreparedShare,
		RequestBytes:  int(math.Round(k.RequestBytes.Draw(r))),
		AnswerBytes:   int(math.Round(tokens * k.BytesPerToken)),
		FirstOutput:   Millis(k.FirstOutputMs.Draw(r)).Duration(),
		Generation:    (Millis(tokens) * k.MsPerToken).Duration(),
		Seed:          r.Uint64(),
	}
	if q.State == Stale {
		q.StaleAge = Seconds(d.StaleAgeHours.Draw(r) * 3600).Duration()
	}
	if q.Prepared {
		q.PrepareLead = Seconds(d.PrepareLeadS.Draw(r)).Duration()
	}
	return q
}

// drawDevice picks a skew group, and then one of the share's devices in it.
func (p *Plan) drawDevice(r *rand.Rand, s Share) uint64 {
	group := choose(r, p.Devices.Skew, func(g Group) float64 { return g.QuestionShare })
	own, before := float64(s.Of(p.Scale.Devices)), 0.0
	for _, g := range p.Devices.Skew[:group] {
		before += g.DeviceShare
	}
	local := int((before + r.Float64()*p.Devices.Skew[group].DeviceShare) * own)
	return uint64(min(local, max(int(own)-1, 0))*s.Count + s.Index)
}

// targetBase is the number of the first targeted device, above every ordinary one.
const targetBase = 1 << 40

// Attack returns the index of the misbehave event whose targets ask at the given time: the latest
// to have started. Before the first, it returns -1.
func (p *Plan) Attack(at time.Duration) int {
	latest := -1
	for i, e := range p.Events {
		if e.Do == Misbehave && e.AtS.Duration() <= at && (latest < 0 || e.AtS >= p.Events[latest].AtS) {
			latest = i
		}
	}
	return latest
}

// AttackOn returns the index of the misbehave event that a targeted device belongs to, or -1.
func (p *Plan) AttackOn(device uint64) int { return int(device-targetBase)/p.Scale.TargetedDevices - 1 }

// TargetedQuestions yields the questions of one share's targets, in order. Each attack has fresh targets.
// A target always runs the real client.
func (p *Plan) TargetedQuestions(s Share) iter.Seq[Question] {
	return func(yield func(Question) bool) {
		r := p.Rand("targets", 0)
		for t := range poisson(r, Window{0, p.DurationS}, p.TargetedRate()) {
			q := p.draw(r, p.kindIndex(p.Adversary.TargetedKind), p.Adversary.TargetedCold)
			q.At, q.Targeted = t.Duration(), true
			q.Device = targetBase + uint64((p.Attack(q.At)+1)*p.Scale.TargetedDevices+r.IntN(p.Scale.TargetedDevices))
			if int(q.Device-targetBase)%p.Scale.TargetedDevices%cmp.Or(s.Probes, s.Count) == s.Index && !yield(q) {
				return
			}
		}
	}
}

// Refetches yields, in order, the times at which one share's devices refresh for a refetch event.
func (p *Plan) Refetches(r *rand.Rand, e Event, s Share) iter.Seq[time.Duration] {
	spread := Curve{{0, 0}, {e.FrontShare, float64(e.FrontS)}, {1, float64(e.OverS)}}
	if e.FrontShare == 0 {
		spread = Curve{spread[0], spread[2]}
	}
	return func(yield func(time.Duration) bool) {
		u := 0.0
		for left := s.carries(p.Scale.RefetchDevices); left > 0; left-- {
			u += (1 - u) * (1 - math.Pow(r.Float64(), 1/float64(left))) // the least of the uniform draws left
			if !yield((e.AtS + Seconds(spread.At(u))).Duration()) {
				return
			}
		}
	}
}

// ClockOffset is the error of one device's clock.
func (p *Plan) ClockOffset(device uint64) time.Duration {
	var pcg rand.PCG
	pcg.Seed(uint64(p.Seed), device)
	pcg.Uint64() // the first output follows a small seed closely
	return Seconds(p.Devices.ClockOffsetS.Quantile(float64(pcg.Uint64()>>11) / (1 << 53))).Duration()
}

// Seats draws count distinct seats, for the given purpose.
func (p *Plan) Seats(purpose string, count int) []int {
	seats := p.Rand(purpose, 0).Perm(p.Scale.Nodes)[:min(count, p.Scale.Nodes)]
	slices.Sort(seats)
	return seats
}

// Compromised returns the seats that the adversary holds.
func (p *Plan) Compromised() []int {
	if p.Adversary == nil {
		return nil
	}
	return p.Seats("compromised", p.Adversary.Nodes)
}

// HasStalePhones reports whether any ordinary question may come from one.
func (w *Workload) HasStalePhones() bool {
	return w.Devices.Cold.Stale > 0 || slices.ContainsFunc(w.Events, func(e Event) bool { return e.Do == SetCold })
}
