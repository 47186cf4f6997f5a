package founding

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// A play is a shard whose replicas repeat their reports, and a log that takes every step.
type play struct {
	Shard
	now     time.Time
	life    lives.Life
	inUse   uint32
	sending []*Report
	asked   set
}

func newPlay(places int) *play {
	p := &play{now: time.Unix(1e9, 0), life: lives.Life{Number: 4, Origin: lives.Sealed, First: 5, Last: 7}, inUse: 7, sending: make([]*Report, places)}
	for place := range places {
		p.send(place, Voting, nil)
	}
	p.run(time.Minute)
	return p
}

func (p *play) send(place int, state State, seal *Seal) {
	p.sending[place] = &Report{Place: place, Places: len(p.sending), State: state, Life: p.life.Number, Run: lives.Run{ID: 100 + uint64(place)}, Seal: seal}
}

func (p *play) seal() *Seal {
	return &Seal{Life: p.life.Number, Vector: lives.Vector{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}}
}

// run plays for at most d, and returns how long it took until a life was founded, or -1.
func (p *play) run(d time.Duration) time.Duration {
	for began, was := p.now, p.life.Number; p.now.Sub(began) <= d; p.now = p.now.Add(ReportEvery) {
		for place, r := range p.sending {
			if r != nil && p.Hear(p.now, p.life, *r).Seal {
				p.asked |= 1 << place
			}
		}
		if p.life = p.Step(p.now, p.life, p.inUse); p.life.Number != was {
			return p.now.Sub(began)
		}
	}
	return -1
}

func (p *play) founders() set { return named(p.life.Founders) }

func TestWhenALifeIsFoundedAndByWhom(t *testing.T) {
	const never = -1
	for name, c := range map[string]struct {
		places   int
		fault    func(*play)
		after    time.Duration
		origin   lives.Origin
		founders set
		asked    set
	}{
		"one restart":     {3, func(p *play) { p.send(0, Applying, nil) }, never, lives.Sealed, 0, 0},
		"two silent":      {3, func(p *play) { p.sending[0], p.sending[1] = nil, nil }, never, lives.Sealed, 0, 0},
		"one still reads": {3, func(p *play) { p.sending[0] = nil; p.send(1, Joining, nil) }, never, lives.Sealed, 0, 0},
		"seals name no bystander": {3, func(p *play) {
			p.send(0, Applying, p.seal())
			p.send(1, Applying, nil)
			p.send(2, Applying, p.seal())
		}, 0, lives.Sealed, 0b101, 0},
		"two killed": {3, func(p *play) { p.send(0, Applying, nil); p.send(1, Applying, nil) }, Patience, lives.Broken, 0b011, 0b100},
		"the third may bring a seal": {3, func(p *play) {
			p.send(0, Applying, p.seal())
			p.send(1, Applying, nil)
			p.sending[2] = nil
		}, Grace - ReportEvery, lives.Broken, 0b011, 0},
		"the third has long been dead": {3, func(p *play) {
			p.sending[2] = nil
			p.run(time.Minute)
			p.send(0, Applying, p.seal())
			p.send(1, Applying, nil)
		}, Patience, lives.Broken, 0b011, 0},
		"the third never finishes its start": {3, func(p *play) {
			p.send(0, Applying, p.seal())
			p.send(1, Applying, nil)
			p.send(2, Joining, nil)
		}, Grace, lives.Broken, 0b011, 0},
		"the third has stopped by plan, and stays away": {3, func(p *play) {
			p.sending[2] = nil
			p.run(time.Minute)
			p.send(0, Applying, p.seal())
			p.send(1, Applying, nil)
			p.sending[0].Stopped = 0b100
		}, 8 * time.Second, lives.Broken, 0b011, 0},
		"the third has just stopped by plan, and stays away": {3, func(p *play) {
			p.send(0, Applying, p.seal())
			p.send(1, Applying, nil)
			p.sending[0].Stopped, p.sending[2] = 0b100, nil
		}, Grace - ReportEvery, lives.Broken, 0b011, 0},
		"one seal is from before the other replica's restart": {3, func(p *play) {
			later := p.seal()
			later.Vector[1].Number++
			p.send(0, Applying, p.seal())
			p.send(1, Applying, later)
			p.send(2, Applying, nil)
		}, 0, lives.Sealed, 0b011, 0},
		"seals that disagree": {3, func(p *play) {
			later := p.seal()
			later.Vector[0].Number++
			p.send(0, Applying, p.seal())
			p.send(1, Applying, later)
			p.send(2, Applying, nil)
		}, ReportEvery, lives.Broken, 0b111, 0},
		"seals of an earlier life": {3, func(p *play) {
			for place := range 3 {
				p.send(place, Applying, p.seal())
				p.sending[place].Seal.Life--
			}
		}, ReportEvery, lives.Broken, 0b111, 0},
		"applications for an earlier life": {3, func(p *play) {
			for place := range 3 {
				p.send(place, Applying, nil)
				p.sending[place].Life--
			}
		}, never, lives.Sealed, 0, 0},
		"five bear two": {5, func(p *play) { p.send(0, Applying, nil); p.send(1, Applying, nil) }, never, lives.Sealed, 0, 0},
		"two of five have seals": {5, func(p *play) {
			p.send(0, Applying, p.seal())
			p.send(1, Applying, p.seal())
			for place := 2; place < 5; place++ {
				p.send(place, Applying, nil)
			}
		}, ReportEvery, lives.Broken, 0b11111, 0},
		"a new shard": {3, func(p *play) {
			p.life.Origin = lives.Unborn
			for place := range 3 {
				p.send(place, Applying, p.seal())
			}
		}, 0, lives.New, 0b111, 0},
		"life 0 has voters that do not report": {3, func(p *play) {
			p.life.Origin, p.sending[2] = lives.Trusting, nil
			p.send(0, Applying, nil)
		}, never, lives.Trusting, 0, 0},
		"life 0 is to end": {3, func(p *play) { p.life.Origin = lives.Ending }, never, lives.Ending, 0, 0b111},
	} {
		p := newPlay(c.places)
		c.fault(p)
		first := uint32(5)
		if c.origin == lives.Broken || c.origin == lives.New {
			first = 8
		}
		if after := p.run(10 * time.Minute); after != c.after || p.life.Origin != c.origin || p.founders() != c.founders || p.asked != c.asked || p.life.First != first {
			t.Errorf("%s: after %v, with %03b asked to seal: %+v", name, after, p.asked, p.life)
		}
	}
}

func TestAVoterIsAskedToSealOnlyOnceItsPeerHasBeenSilentForLong(t *testing.T) {
	p := newPlay(3)
	p.send(0, Applying, p.seal())
	p.sending[1] = nil
	if p.run(Lapse + Patience - 2*ReportEvery); p.asked != 0 {
		t.Fatal("asked early")
	}
	if p.run(ReportEvery); p.asked != 0b100 {
		t.Fatalf("asked %03b", p.asked)
	}
	p.send(2, Applying, p.seal())
	if p.run(0) != 0 || p.life.Origin != lives.Sealed || !p.life.Has(5) || !p.life.Has(7) {
		t.Fatalf("%+v", p.life)
	}
}

func TestALeaderThatWasPausedOrIsNewListensFirst(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		p := newPlay(3)
		if p.now = p.now.Add(time.Hour); isNew {
			p.Shard = Shard{}
		}
		p.send(0, Applying, p.seal())
		p.send(1, Applying, nil)
		p.sending[2] = nil
		if after := p.run(time.Minute); after != Grace {
			t.Errorf("a break after %v", after)
		}
	}
}

func TestAShardIsReturningOnlyWithSealsThatMayAgree(t *testing.T) {
	for name, c := range map[string]struct{ old, announced, want bool }{
		"they agree":                          {want: true},
		"one is from an old disk":             {old: true},
		"the later run may yet be taken back": {old: true, announced: true, want: true},
	} {
		p := newPlay(3)
		p.sending[2] = nil
		p.run(Lapse)
		p.send(0, Applying, p.seal())
		p.send(1, Applying, p.seal())
		if p.sending[0].Announced = c.announced; c.old {
			p.sending[1].Seal.Vector[0].Number++
		}
		for _, r := range p.sending[:2] {
			p.Hear(p.now, p.life, *r)
		}
		if got := p.Returning(p.now, p.life); got != c.want {
			t.Errorf("%s: Returning is %v", name, got)
		}
	}
}

func TestALifeGetsAnEpochOnlyWhileItVotes(t *testing.T) {
	p := newPlay(3)
	clear(p.sending)
	p.run(Lapse)
	if p.inUse++; p.run(time.Minute) != -1 || p.life.Last != 7 {
		t.Fatalf("%+v", p.life)
	}
	for place := range 3 {
		p.send(place, Applying, nil)
	}
	// The founders go on applying until they have the manifest, and that must not found another life.
	if p.run(time.Minute) < 0 || p.run(time.Minute) >= 0 || p.life.Has(8) || p.founders() != 0b111 {
		t.Fatalf("%+v", p.life)
	}
	p.send(0, Voting, nil)
	p.send(1, Voting, nil)
	if p.run(0); p.life.Has(7) || !p.life.Has(8) || p.founders() != 0b111 {
		t.Fatalf("%+v", p.life)
	}
	p.send(2, Voting, nil)
	if p.run(0); p.founders() != 0 {
		t.Fatalf("%+v", p.life)
	}
}

func TestAReplacedMachineDoesNotHideItsSuccessor(t *testing.T) {
	p := newPlay(3)
	for place := range 2 {
		p.Hear(p.now, p.life, Report{Place: place, Places: 3, State: Applying, Life: p.life.Number, Run: lives.Run{Generation: 1, ID: 9}})
	}
	if p.run(Patience) != Patience || p.life.Founders[0] != (lives.Run{Generation: 1, ID: 9}) {
		t.Fatalf("%+v", p.life)
	}
}

// Each has restarted and joined in turn, and its later reports were lost.
func TestApplicationsThatDoNotOverlapAreGivenTime(t *testing.T) {
	p := newPlay(3)
	for place := range 3 {
		clear(p.sending)
		p.send(place, Applying, nil)
		p.run(0)
	}
	for place := range 3 {
		p.send(place, Voting, nil)
	}
	if p.run(time.Minute); p.life.Number != 4 {
		t.Fatalf("%+v", p.life)
	}
}
