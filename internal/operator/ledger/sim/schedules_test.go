package sim

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/operator/ledger/journal"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// patience is how soon a sound quorum with a log must accept tokens, and how long a stop, a pause or a partition may last and lose none.
const patience = 10 * second

// begin starts a shard in life 1 on empty disks, or in life 0 on disks that have voted.
func (w *world) begin(origin lives.Origin) {
	life := lives.Life{Origin: origin, First: 1}
	if origin == lives.Trusting {
		life.First = 0
	}
	w.startLog(life)
	w.startSpenders()
	for _, at := range w.places {
		if origin == lives.Trusting {
			j, _, _ := journal.Open(w.journalConfig(at, at.disk), core.New(core.Config{Shape: w.shape, Index: at.index, Rand: w.bytes}))
			j.Append(core.Commit{State: &core.State{Facts: core.Facts{Shape: w.shape}}, Mark: 1})
		}
		w.start(at, at.disk)
	}
	w.displaced = func(p *process) { w.after(w.upTo(second), func() { w.revive(p.place) }) }
	w.awaitService("a new shard", patience)
}

func (w *world) awaitService(of string, limit time.Duration) {
	if !w.within(limit, func() bool { return w.acceptsNew(w.log.public().inUse) }) {
		w.fail("stuck: %s accepts no token after %v", of, limit)
	}
}

// revive starts a process on the place's last disk, unless one runs there.
func (w *world) revive(at *place) {
	if len(w.in(at)) == 0 {
		w.start(at, at.disk)
	}
}

// somePlaces returns one place, or a quorum, or any number.
func (w *world) somePlaces() (some []*place) {
	for _, i := range w.rand.Perm(len(w.places))[:pick(w, 1, 1, 1, w.shape.Quorum(), 1+w.rand.IntN(len(w.places)))] {
		some = append(some, w.places[i])
	}
	return some
}

// wild has any number of replicas return on any disk while earlier processes run on, and then checks that the shard recovers.
func (w *world) wild() {
	w.begin(lives.Unborn)
	w.storm()
	w.calm()
}

func (w *world) storm() {
	w.rough, w.log.haste, w.log.slowness = pick(w, 0.001, 0.02, 0.1), pick[time.Duration](w, 1, 3), pick(w, 200*ms, 3*second)
	w.aloof = pick(w, 0, 0, 0.9, 1)
	all := []func(*place){
		w.restart, w.crash, w.loseDisk, w.clone, w.replace, w.pause, w.sever, w.split, w.harmDisk, w.slowDisk, w.sealEarly, w.troubleLog,
		w.rotate, w.forsake,
	}
	// Each schedule has a few kinds of fault, so that their rare meetings are common in some.
	faults := []func(*place){pick(w, w.loseDisk, w.clone, w.restart)}
	for range 1 + w.rand.IntN(6) {
		faults = append(faults, pick(w, all...))
	}
	for gap, n := pick(w, 200*ms, second, 4*second), 4+w.rand.IntN(14); n > 0; n-- {
		fault := pick(w, faults...)
		for _, at := range w.somePlaces() {
			w.snapshot(pick(w, w.places...))
			w.spendNew()
			fault(at)
			w.pass(w.upTo(pick(w, 0, 50*ms)))
		}
		w.pass(w.upTo(pick(w, 100*ms, 2*gap, 2*gap)))
	}
	w.pass(3 * second)
	w.rough, w.aloof, w.log.slowness = 0, 0, 200*ms
	w.pass(patience / 2) // in which each late message comes
}

// calm leaves one sound process in each place, or in only a quorum of them.
func (w *world) calm() {
	w.tell("calm")
	w.log.haste, w.log.down = 1, false
	w.restoreLog()
	limit, kept := patience, w.places
	if w.chance(0.3) {
		// The controller waits out a pause of the others, which may hold seals.
		limit, kept = founding.Grace+2*second, w.places[:w.shape.Quorum()]
	}
	for _, at := range w.places {
		at.cut, at.cutFromLog = 0, false
		for _, p := range w.in(at) {
			if p.side, p.pausedUntil, p.slowUntil, p.writeTime, p.own.fuse, p.deaf = 0, 0, 0, 5*ms, 0, false; p.own != at.disk || !slices.Contains(kept, at) {
				p.kill()
			}
		}
	}
	for _, at := range kept {
		w.revive(at)
	}
	w.awaitService("a sound quorum with a log", limit)
	w.pass(second)
}

func (w *world) snapshot(at *place) { at.snapshots = append(at.snapshots, at.disk.afterPowerLoss()) }

// with calls f on one of a place's processes, if it has any.
func (w *world) with(at *place, f func(*process)) {
	if running := w.in(at); len(running) > 0 {
		f(pick(w, running...))
	}
}

func (w *world) soon(do func()) { w.after(w.upTo(pick(w, 50*ms, second, 6*second)), do) }

func (w *world) restart(at *place) {
	w.with(at, func(p *process) {
		p.stop()
		w.snapshot(at)
	})
	w.soon(func() { w.revive(at) })
}

// crash kills a process, or cuts its power, perhaps in a write.
func (w *world) crash(at *place) {
	w.with(at, func(p *process) {
		w.tell("%s crashes", p)
		if p.finish != nil && w.chance(0.5) {
			p.own.fuse = 1 + w.rand.IntN(2)
			p.finish()
		}
		if p.kill(); p.own == at.disk && w.chance(0.5) {
			at.disk = at.disk.afterPowerLoss()
		}
	})
	w.soon(func() { w.revive(at) })
}

// otherDisk returns an empty disk, or a copy of any that the place has had.
func (w *world) otherDisk(at *place) *disk {
	if w.chance(0.25) {
		return newDisk(w.rand)
	}
	return pick(w, append([]*disk{at.disk}, at.snapshots...)...).afterPowerLoss()
}

func (w *world) loseDisk(at *place) {
	w.tell("%c loses its disk", 'A'+at.index)
	for _, p := range w.in(at) {
		p.kill()
	}
	at.disk = w.otherDisk(at)
	w.soon(func() { w.revive(at) })
}

// clone starts another process in a place, and leaves the earlier ones running.
func (w *world) clone(at *place) {
	if len(w.in(at)) < 3 {
		w.clones++
		w.with(at, func(p *process) {
			if w.chance(0.5) {
				p.side, p.deaf = 1, w.chance(0.5) // so that it hears of no successor
			}
		})
		w.start(at, w.otherDisk(at)).side = pick(w, 0, 0, 0, 1)
	}
}

func (w *world) replace(at *place) {
	if len(w.in(at)) < 3 {
		at.machine = core.Machine{Generation: at.machine.Generation + 1, Replacement: 1 + w.rand.Uint32N(1<<30)}
		w.clone(at)
	}
}

func (w *world) pause(at *place) {
	w.with(at, func(p *process) {
		p.pausedUntil = max(p.pausedUntil, w.now+w.upTo(pick(w, second, patience-second)))
		w.tell("%s pauses until %v", p, p.pausedUntil)
	})
}

// sever keeps a place from reaching some of the others, or the log, for a while.
func (w *world) sever(at *place) {
	at.cut, at.cutFromLog = uint8(w.rand.Uint32()), w.chance(0.4)
	w.tell("%c is cut from %05b, and from the log: %v", 'A'+at.index, at.cut&31, at.cutFromLog)
	w.soon(func() { at.cut, at.cutFromLog = 0, false })
}

// forsake cuts a place from the log until the storm has ended, while the token key rotates.
func (w *world) forsake(at *place) {
	at.cutFromLog = true
	w.soon(func() { w.rotate(at) })
}

func (w *world) split(at *place) { w.with(at, func(p *process) { p.side = 1 - p.side }) }

func (w *world) harmDisk(at *place) {
	w.with(at, func(p *process) {
		w.tell("the disk of %s goes bad", p)
		if p.writeTime = pick(w, 5*ms, second); w.chance(0.3) {
			p.own.fuse = 1 + w.rand.IntN(4)
		} else if p.own.flipBit(); w.chance(0.7) {
			p.doing(p.replica.LoseJournal)() // as when a scrub finds it
		}
		if w.chance(0.3) {
			w.after(w.upTo(2*p.writeTime), func() { w.crash(at) })
		}
	})
}

func (w *world) slowDisk(at *place) {
	w.with(at, func(p *process) {
		if p.slowUntil = w.now + w.upTo(patience); w.chance(0.5) {
			return
		}
		// It must then serve each start of a peer from memory.
		p.doing(p.replica.LoseJournal)()
		peer := w.places[(at.index+1)%len(w.places)]
		for range 3 {
			w.after(w.upTo(2*second), func() {
				w.spendNew()
				w.crash(peer)
			})
		}
	})
}

// sealEarly is a controller that asks for a seal without cause.
func (w *world) sealEarly(at *place) {
	w.with(at, func(p *process) {
		p.doing(func() {
			report, _ := p.replica.Report()
			p.replica.Obey(report, founding.Answer{Seal: true})
		})()
	})
}

func (w *world) troubleLog(*place) {
	w.after(w.upTo(patience/2), w.restoreLog)
	if w.chance(0.3) {
		w.log.down = true
		w.soon(func() { w.log.down = false })
	}
}

func (w *world) rotate(*place) { w.log.rotating = w.log.rotating || w.chance(0.5) }

// mild has rounds of planned stops, pauses and partitions that all end within ten seconds, on any number of replicas at once.
// Between the rounds, a minority may lose anything. Tokens from before it all must still be accepted.
func (w *world) mild() {
	w.begin(lives.Unborn)
	w.pass(second)
	epoch := w.log.public().inUse
	for range 1 + w.rand.IntN(3) {
		w.shortFaults()
		w.awaitService("a shard after short faults", patience)
		if w.chance(0.3) {
			w.loseMinority()
		}
	}
	if w.breaks > 0 || !w.within(second, func() bool { return w.acceptsNew(epoch) }) {
		w.fail("lost tokens: the shard broke %d times", w.breaks)
	}
}

func (w *world) shortFaults() {
	end := w.now + w.upTo(patience-ms)
	left := func() time.Duration { return pick(w, end-w.now, w.upTo(end-w.now), w.upTo(min(second, end-w.now))) }
	for w.now < end && w.err == nil {
		kind := w.rand.IntN(5)
		for _, at := range w.somePlaces() {
			w.with(at, func(p *process) {
				switch {
				case p.paused():
				case kind <= 1:
					p.stop()
					w.after(left(), func() { w.revive(at) })
				case kind == 2:
					p.pausedUntil = w.now + left()
					w.tell("%s pauses until %v", p, p.pausedUntil)
				case kind == 3:
					at.cut, at.cutFromLog = uint8(w.rand.Uint32()), w.chance(0.5)
					w.tell("%s is cut from %05b, and from the log: %v", p, at.cut&31, at.cutFromLog)
					w.after(left(), func() { at.cut, at.cutFromLog = 0, false })
				default:
					w.restoreLog()
				}
			})
		}
		w.pass(min(w.upTo(pick(w, 100*ms, 3*second)), end-w.now))
	}
	w.pass(2 * founding.ReportEvery) // so that the next fault is another
}

func (w *world) awaitAll() {
	all := func() bool {
		return len(w.processes) == len(w.places) &&
			!slices.ContainsFunc(w.processes, func(p *process) bool { return !p.replica.Voting() || p.replica.Runs() != w.processes[0].replica.Runs() })
	}
	// A seal that the controller has already asked for may be on its way.
	for range 2 {
		if w.pass(second); !w.within(patience, all) {
			w.fail("stuck: some replica of a sound shard does not vote after %v", patience)
		}
	}
}

// loseMinority checks that a fault which spares a quorum needs no log.
func (w *world) loseMinority() {
	w.awaitAll()
	w.log.down = true
	for _, i := range w.rand.Perm(len(w.places))[:w.shape.Quorum()-1] {
		pick(w, w.crash, w.loseDisk)(w.places[i])
	}
	w.awaitService("a quorum without a log", second)
	w.awaitAll()
	w.log.down = false
	w.pass(2 * founding.ReportEvery)
}

// upgrade has life 0 bear any crashes and one wrong disk at a time, and lose nothing. The controller then ends it, and any faults follow.
func (w *world) upgrade() {
	w.begin(lives.Trusting)
	epoch, ending := w.log.public().inUse, w.chance(0.3)
	w.rough = pick(w, 0.001, 0.02)
	for n := w.rand.IntN(8); n > 0; n-- {
		if ending && w.chance(0.3) {
			w.endLifeZero()
		}
		fault := pick(w, w.restart, w.crash, w.crash, w.pause, w.sever, w.wrongDisk, w.wrongDisk)
		w.spendNew()
		for _, at := range w.somePlaces() {
			w.snapshot(pick(w, w.places...))
			fault(at)
		}
		w.pass(w.upTo(3 * second))
	}
	w.rough = 0
	w.pass(patience)
	w.awaitService("a shard in its upgrade", founding.Grace+patience)
	w.awaitAll()
	w.endLifeZero()
	if !w.within(patience, func() bool { return w.log.public().life.Number > 0 && w.acceptsNew(w.log.public().inUse) }) {
		w.fail("stuck: life 1 accepts no token after %v", patience)
	}
	if !ending && (w.breaks > 0 || !w.within(second, func() bool { return w.acceptsNew(epoch) })) {
		w.fail("lost tokens: the upgrade broke the shard")
	}
	w.storm()
	w.calm()
}

func (w *world) endLifeZero() {
	if e := w.log.latest(); e.life.Origin == lives.Trusting {
		e.life.Origin = lives.Ending
		w.append(e)
	}
}

func (w *world) wrongDisk(at *place) {
	if !slices.ContainsFunc(w.places, func(other *place) bool { return other.wrong }) {
		at.wrong, w.oldDiskInLifeZero = true, true
		w.loseDisk(at)
	}
}
