package sim

import (
	"time"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// day is the one quota epoch.
var day = core.Epoch{Kind: core.Quota, Number: 20000}

// An entry is what a manifest says to the shard.
type entry struct {
	life lives.Life
	// inUse is the token epoch that tokens are issued under. The two before it are still open.
	inUse uint32
	// breaks counts those so far. A slot of quota may go to a second owner after one.
	breaks int
}

// A log is the controller's real rule, and a list of entries of which witnesses have cosigned the first ones.
type log struct {
	rule     founding.Shard
	entries  []entry
	cosigned int
	down     bool
	// haste makes the controller's clock run so many times too fast. Witnesses take up to slowness to cosign.
	haste, slowness time.Duration
	// clock is what that clock showed at the time clockRead.
	clock, clockRead time.Duration
	// rotating says that the token key is due to rotate.
	rotating bool
	// breaksBefore has each cosigned life's count of breaks.
	breaksBefore map[uint32]int
}

func (l *log) latest() entry { return l.entries[len(l.entries)-1] }

// public returns the latest cosigned entry.
func (l *log) public() entry { return l.entries[l.cosigned-1] }

func (w *world) startLog(first lives.Life) {
	w.log = log{entries: []entry{{life: first, inUse: 3}}, cosigned: 1, haste: 1, slowness: 200 * ms, breaksBefore: map[uint32]int{}}
	w.every(100*ms, w.control)
}

func (w *world) controllerTime() time.Time {
	l := &w.log
	l.clock, l.clockRead = l.clock+(w.now-l.clockRead)*l.haste, w.now
	return time.Unix(1, 0).Add(l.clock)
}

// control is one transaction of the controller's.
func (w *world) control() {
	l := &w.log
	if l.down {
		return
	}
	was := l.latest()
	next := was
	// A broken shard gets a new key once it votes.
	if l.rotating || next.inUse < next.life.First && l.rule.Votes(w.controllerTime(), next.life) {
		next.inUse, l.rotating = max(next.inUse+1, next.life.First), false
	}
	if next.life.TrustsDisks() {
		next.life.Last = next.inUse
	}
	next.life = l.rule.Step(w.controllerTime(), next.life, next.inUse)
	if next.life.Number > was.life.Number && next.life.Origin == lives.Broken {
		next.breaks++
		if w.joinMeetsCrash() {
			w.breaksInAJoin++
		}
	}
	if next.life.Number > was.life.Number {
		w.cutJoinsShort()
	}
	if next != was {
		w.append(next)
	}
}

func (w *world) append(e entry) {
	l := &w.log
	w.tell("the log takes %+v", e)
	l.entries = append(l.entries, e)
	size := len(l.entries)
	w.after(w.upTo(l.slowness), func() {
		for size <= len(l.entries) && l.entries[size-1] == e && l.cosigned < size {
			w.cosign()
		}
	})
}

func (w *world) cosign() {
	l := &w.log
	was := l.public().life
	l.cosigned++
	if e := l.public(); e.life.Number > was.Number {
		l.breaksBefore[e.life.Number], w.breaks = e.breaks, e.breaks
		if e.life.Origin == lives.Sealed {
			w.sealed++
		}
		if e.life.Origin == lives.Sealed && was.TrustsDisks() {
			w.upgrades++
		}
	}
}

// restoreLog gives the log a new leader, and drops the entries that no quorum of witnesses has.
func (w *world) restoreLog() {
	w.tell("the log is restored, and loses %d entries", len(w.log.entries)-w.log.cosigned)
	w.log.entries, w.log.rule = w.log.entries[:w.log.cosigned], founding.Shard{}
}

func (p *process) reachesLog() bool { return !p.log.down && !p.cutFromLog && !p.deaf }

// follow fetches the latest manifest over and over. In rough weather the process also meets old ones.
func (p *process) follow() {
	if p.reachesLog() {
		e := p.log.public()
		p.send(p.doing(func() {
			p.obey(e)
			p.replica.Confirm()
		}))
	}
	if p.chance(p.rough) {
		p.obey(p.log.entries[p.rand.IntN(p.log.cosigned)])
	}
	p.after(100*ms+p.upTo(200*ms), p.doing(p.follow))
}

func (p *process) obey(e entry) {
	// The next epoch is listed too, as it is in a manifest of release 3c689641.
	open := []core.Terms{{Epoch: day}}
	for n := e.inUse - 2; n <= e.inUse+1; n++ {
		open = append(open, core.Terms{Epoch: core.Epoch{Number: n}})
	}
	p.replica.Follow(e.life, core.Floors{e.inUse - 2, day.Number}, open)
}

func (p *process) keepReporting() {
	p.report()
	p.after(founding.ReportEvery, p.doing(p.keepReporting))
}

func (p *process) report() {
	report, has := p.replica.Report()
	if !has || !p.reachesLog() {
		return
	}
	if !report.Valid() {
		p.fail("%s made the invalid report %+v", p, report)
	}
	p.send(func() {
		if !p.log.down {
			answer := p.log.rule.Hear(p.controllerTime(), p.log.latest().life, report)
			p.send(p.doing(func() { p.replica.Obey(report, answer) }))
		}
	})
}
