package sim

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// A world is one schedule: a shard, its spenders and its log, in ticks of time.
type world struct {
	*rand.Rand
	source  *rand.ChaCha8
	shape   core.Shape
	weather weather
	story   func(format string, args ...any)

	now    int
	agenda [][]func()

	// machines holds each replica's machine, and replaced the one before it,
	// which may go on running.
	machines, replaced []*machine
	cutUntil           [core.MaxReplicas][core.MaxReplicas]int
	logCutUntil        [core.MaxReplicas]int
	// replacements counts the machines that have had an ID.
	replacements uint32
	// lastRelease says that a replica's first replacement has no ID, though its twin has one.
	lastRelease bool
	// issuing is the newest manifest's token epoch and quota day, and doubtful the last in which two disks were damaged.
	issuing, doubtful uint32
	// key is the check value of the shard's digest key.
	key uint64

	// seen is the marks that the spenders remember.
	seen     [core.MaxReplicas]core.Sighting
	spends   []core.Spend
	echoes   []func()
	accepted map[uint64]int
	// twoDamaged says that two replicas' disks have been damaged at once.
	twoDamaged bool
	// mayVoid says that a quorum of them has.
	mayVoid bool
	// founded says of each replica that it has voted. The first release waits for them all.
	founded  [core.MaxReplicas]bool
	released bool
	calm     bool
	// faultsUntil is when the last of the faults that have been drawn will strike.
	faultsUntil int
	failure     error
	stats
}

// Each schedule draws its own weather, since most bugs need some things to be
// common and others absent.
type weather struct {
	// Chances, for each message.
	loss, duplicate, late float64
	// skip is the chance that a spend goes to only a quorum of replicas.
	skip float64
	// stale is the chance that a peer still reaches a replaced machine.
	stale float64
	// straggle is the chance that a spend reaches one replica long after the
	// others, and echo that an old announcement arrives again in a tick.
	straggle, echo float64
	// In ticks.
	lateBy, diskTime, poll, faultGap, downTime int
	faults                                     []func(*world, int)
	allowTwoDamaged                            bool
	segmentSize, extractSize                   int
}

// loggedKey is the check value of the digest key that the log names.
const loggedKey = 0

type stats struct{ attempts, accepts, starts, damages, voids, mends int }

func pick[T any](w *world, options ...T) T { return options[w.IntN(len(options))] }

func (w *world) chance(p float64) bool { return w.Float64() < p }

func newWorld(seed uint64, story func(string, ...any)) *world {
	return worldOf(core.Three, seed, story)
}

func worldOf(shape core.Shape, seed uint64, story func(string, ...any)) *world {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	w := &world{source: rand.NewChaCha8(key), story: story, issuing: 1, accepted: map[uint64]int{}}
	w.shape, w.machines, w.replaced = shape, make([]*machine, shape.Replicas()), make([]*machine, shape.Replicas())
	w.Rand = rand.New(w.source)
	w.weather = weather{
		loss: pick(w, 0, 0, 0.02, 0.1), duplicate: pick(w, 0, 0.05, 0.3), late: pick(w, 0.01, 0.05, 0.15, 0.3),
		skip: pick(w, 0.2, 0.9, 1), lateBy: pick(w, 10, 40, 120), diskTime: pick(w, 1, 1, 3, 12),
		poll: pick(w, 1, 4, 30, 200), faultGap: pick(w, 8, 20, 50), downTime: pick(w, 1, 1, 20),
		stale: pick(w, 0.5, 1), straggle: pick(w, 0, 0.5), echo: pick(w, 0, 0, 0.2),
		allowTwoDamaged: w.chance(0.3), segmentSize: pick(w, 600, 2000), extractSize: pick(w, 1, 300, 4000, 4000),
	}
	for len(w.weather.faults) == 0 {
		for _, fault := range faults {
			if w.chance(0.4) {
				w.weather.faults = append(w.weather.faults, fault)
			}
		}
	}
	return w
}

// next returns the replica that comes n places after replica i.
func (w *world) next(i, n int) int { return (i + n) % len(w.machines) }

func (w *world) anyPeer(i int) int { return w.next(i, 1+w.IntN(len(w.machines)-1)) }

func (w *world) after(ticks int, f func()) {
	for len(w.agenda) <= w.now+ticks {
		w.agenda = append(w.agenda, nil)
	}
	w.agenda[w.now+ticks] = append(w.agenda[w.now+ticks], f)
}

func (w *world) tick() {
	if w.now++; w.now >= len(w.agenda) {
		return
	}
	due := w.agenda[w.now]
	w.agenda[w.now] = nil
	w.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
	for _, f := range due {
		f()
	}
}

func (w *world) fail(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("tick %d: %s", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) must(err error) {
	if err != nil {
		w.fail("%v", err)
	}
}

// send delivers a message never, once or several times, each after its own delay.
func (w *world) send(deliver func()) {
	for more := !w.chance(w.weather.loss); more; more = w.chance(w.weather.duplicate) {
		delay := 1
		if w.chance(w.weather.late) {
			delay += w.IntN(w.weather.lateBy)
		}
		w.after(delay, deliver)
	}
}

// sendTo delivers to whichever process has the replica's name by then.
func (w *world) sendTo(replica int, stale float64, deliver func(*process)) {
	w.send(func() {
		m := w.machines[replica]
		if old := w.replaced[replica]; old != nil && !old.retired && w.chance(stale) {
			m = old
		}
		if m.process != nil {
			deliver(m.process)
		}
	})
}

func terms(kind core.Kind, number uint32) core.Terms {
	return core.Terms{Epoch: core.Epoch{Kind: kind, Number: number}, Map: uint64(number)<<8 | uint64(kind)}
}

// manifest lists the epoch that is issued under, the one before and the next.
func manifest(issuing uint32) (floors core.Floors, open []core.Terms) {
	for number := issuing - 1; number <= issuing+1; number++ {
		open = append(open, terms(core.Tokens, number), terms(core.Quota, number))
	}
	return core.Floors{issuing - 1, issuing - 1}, open
}

func (w *world) newSpend(kind core.Kind) core.Spend {
	t := terms(kind, w.issuing)
	s := core.Spend{Epoch: t.Epoch, Seal: t.Map, Digest: w.Uint64()}
	w.spends = append(w.spends, s)
	return s
}

// spend is one attempt, which asks a bare quorum that leaves out skip, or all replicas if that is negative.
func (w *world) spend(s core.Spend, skip int) {
	if w.shape == core.Five && skip >= 0 {
		w.spendWithout(s, skip, w.anyPeer(skip))
	} else {
		w.spendWithout(s, skip)
	}
}

// spendWithout is one attempt, which asks all the other replicas and waits for ever.
func (w *world) spendWithout(s core.Spend, skipped ...int) {
	w.attempts++
	tally := core.Tally{Shape: w.shape}
	request := core.AppendSpends(nil, 0, []core.Spend{s})
	count := func(replica int) func(core.Ballot) {
		return func(ballot core.Ballot) {
			if tally.Accepted() {
				return
			}
			if tally.Add(replica, ballot.Verdicts[0], ballot.Runs); tally.Accepted() {
				w.accept(s)
			}
		}
	}
	for replica := range w.machines {
		if slices.Contains(skipped, replica) {
			continue
		}
		ask := func() { w.sendTo(replica, 0.5, func(p *process) { p.vote(request, count(replica)) }) }
		if !w.calm && w.chance(w.weather.straggle) {
			w.after(1+w.IntN(100), ask)
		} else {
			ask()
		}
	}
}

func (w *world) accept(s core.Spend) {
	w.accepts++
	first, again := w.accepted[s.Digest]
	if again && (s.Epoch.Kind == core.Tokens || !w.twoDamaged) {
		w.fail("accepted twice: %x of %s, first at tick %d", s.Digest, s.Epoch, first)
	}
	w.accepted[s.Digest] = w.now
}

// traffic makes a new spend, and replays one that is recent or of any age.
func (w *world) traffic() {
	skip := func() int {
		if w.chance(w.weather.skip) {
			return w.IntN(len(w.machines))
		}
		return -1
	}
	w.spend(w.newSpend(pick(w, core.Tokens, core.Tokens, core.Tokens, core.Quota)), skip())
	if w.chance(0.5) {
		age := w.IntN(min(len(w.spends), pick(w, 2, 40, len(w.spends))))
		w.spend(w.spends[len(w.spends)-1-age], skip())
	}
}

// run plays the schedule, and returns the first broken promise.
func (w *world) run() error {
	w.begin()
	defer w.end()
	for end := 200 + w.IntN(350); w.now < end && w.failure == nil; {
		w.play(w.traffic)
	}
	w.settle()
	return w.failure
}

func (w *world) begin() {
	for i := range w.machines {
		w.machines[i] = w.newMachine(i, 0)
		w.machines[i].create()
		w.machines[i].start()
	}
}

// play is one tick, with its faults.
func (w *world) play(traffic func()) {
	w.released = !slices.Contains(w.founded[:len(w.machines)], false)
	if w.released {
		traffic()
	}
	w.takeSnapshots()
	if len(w.echoes) > 0 && w.chance(w.weather.echo) {
		pick(w, w.echoes[max(0, len(w.echoes)-12):]...)()
	}
	if w.IntN(w.weather.faultGap) == 0 {
		pick(w, w.weather.faults...)(w, w.IntN(len(w.machines)))
	}
	w.tick()
}

func (w *world) end() {
	for _, m := range w.all() {
		m.retire()
	}
}

// settle ends the faults. The shard must then come back by itself, refuse all
// that it has accepted, and accept a new token.
func (w *world) settle() {
	w.story("%d: calm", w.now)
	w.calm = true
	w.weather.loss, w.weather.duplicate, w.weather.late, w.weather.diskTime = 0, 0, 0, 1
	for i, m := range w.machines {
		m.disk.fuse = 0
		w.replaced[i].retire()
		w.replaced[i] = nil
	}
	voting := func() bool {
		for _, m := range w.machines {
			if m.process == nil || !m.process.greeted || !m.process.replica.Voting() {
				return false
			}
		}
		return true
	}
	for deadline := w.now + 20000; (w.now <= w.faultsUntil || !voting()) && w.failure == nil; w.tick() {
		if w.now > deadline {
			w.fail("stuck: the shard does not vote again")
		}
	}
	if w.failure != nil {
		return
	}
	for _, s := range w.spends {
		w.spend(s, w.IntN(len(w.machines)))
	}
	for range 20 {
		w.tick()
	}
	w.issuing++
	for _, m := range w.machines {
		if m.process != nil {
			m.process.replica.Follow(manifest(w.issuing))
		}
	}
	w.everyQuorumAccepts()
}

func (w *world) everyQuorumAccepts() {
	var outsiders [][]int
	for a := range w.machines {
		if w.shape == core.Three {
			outsiders = append(outsiders, []int{a})
			continue
		}
		for b := range a {
			outsiders = append(outsiders, []int{a, b})
		}
	}
	if w.shape == core.Five {
		w.pass(500, func() {}) // A replica that votes may have yet to reach its fourth peer, behind a cut.
	}
	fresh := make([]core.Spend, len(outsiders))
	for i, skipped := range outsiders {
		fresh[i] = w.newSpend(core.Tokens)
		w.spendWithout(fresh[i], skipped...)
	}
	w.pass(40, func() {})
	for i, s := range fresh {
		if _, ok := w.accepted[s.Digest]; !ok {
			w.fail("stuck: the replicas other than %v accept no new token", outsiders[i])
		}
	}
}
