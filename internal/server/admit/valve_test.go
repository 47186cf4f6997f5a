package admit

import (
	"math/rand/v2"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

// A model is a server with one queue, behind a valve that learns of its delay a tick late.
type model struct {
	valve
	severity severity
	capacity float64 // a second
	queue    time.Duration
	seen     time.Duration
	rand     *rand.Rand
}

func newModel(capacity float64) *model {
	return &model{valve: valve{target: newTarget}, capacity: capacity, rand: rand.New(rand.NewPCG(1, 2))}
}

func (m *model) lasting() bool { return m.severity.hopeless.Load() }

type outcome struct {
	refused int
	busy    float64 // share of the time
	longest time.Duration
}

// offer plays Poisson arrivals at a multiple of the capacity.
func (m *model) offer(load float64, length time.Duration) (o outcome) {
	service := time.Duration(float64(time.Second) / m.capacity)
	for range length / tick {
		passed := 0
		for left := tick; ; {
			gap := min(time.Duration(m.rand.ExpFloat64()*float64(service)/load), left)
			o.busy += min(gap, m.queue).Seconds() / length.Seconds()
			m.queue, left = max(m.queue-gap, 0), left-gap
			if m.earn(gap); left == 0 {
				break
			}
			if m.engaged && !m.take() {
				o.refused++
				m.severity.refused[refusal.Unstated].Add(1)
				continue
			}
			passed++
			m.queue += service
		}
		m.step(m.seen, passed)
		m.severity.passed[refusal.Unstated].Add(int64(passed))
		m.severity.step()
		m.seen, o.longest = m.queue, max(o.longest, m.queue)
	}
	return o
}

func TestOverloadKeepsTheServerBusyAndItsQueueShort(t *testing.T) {
	for _, capacity := range []float64{200, 5000} {
		for _, load := range []float64{1.2, 2, 4, 20} {
			m := newModel(capacity)
			m.offer(0.5, time.Second)
			m.offer(load, 15*time.Second)
			if o := m.offer(load, 20*time.Second); o.busy < 0.95 || o.longest > 4*newTarget {
				t.Errorf("%v times %v a second: %+v", load, capacity, o)
			}
			if load >= 2 && !m.lasting() {
				t.Errorf("%v times %v a second: phones are not told to give up", load, capacity)
			}
			m.offer(0.7, time.Second)
			if o := m.offer(0.7, 5*time.Second); o.refused > int(capacity/50) {
				t.Errorf("after %v times %v a second: %+v", load, capacity, o)
			}
			if m.offer(0.5, 5*time.Second); m.engaged {
				t.Errorf("after %v times %v a second: the valve is still engaged", load, capacity)
			}
		}
	}
}

func TestBurstsAndStallsAreNotOverload(t *testing.T) {
	m := newModel(1000)
	for range 100 {
		refused := m.offer(0.6, time.Second).refused + m.offer(3, 100*time.Millisecond).refused + m.offer(0.6, time.Second).refused
		m.queue += 150 * time.Millisecond
		if refused += m.offer(0.6, time.Second).refused; refused > 0 {
			t.Fatalf("%d were refused", refused)
		}
	}
}

func TestADelayThatIsNotOfItsMakingLeavesALightLoadAlone(t *testing.T) {
	v := valve{target: newTarget}
	for range time.Minute / tick {
		v.step(time.Second, 1)
		if v.earn(tick); v.engaged && !v.take() {
			t.Fatal("20 a second were too many")
		}
	}
}

func TestTheRateReturnsSoonAfterALongStall(t *testing.T) {
	m := newModel(5000)
	for range 10 * time.Second / tick {
		m.step(time.Second, 200)
	}
	m.offer(0.8, 2*time.Second)
	if o := m.offer(0.8, time.Second); o.refused > 0 {
		t.Errorf("2 s later: %+v", o)
	}
}

// A relay that is short of CPU gets to its listener only every few ticks.
func TestRefusalsInBurstsStillKeepPhonesAway(t *testing.T) {
	var s severity
	for i := range 15 * time.Second / tick {
		if i%4 == 0 {
			s.refused[refusal.Unstated].Add(200)
		}
		s.passed[refusal.Unstated].Add(5)
		if s.step(); i > 10*time.Second/tick && !s.hopeless.Load() {
			t.Fatal("with ten refused for each that passes, phones are not told to give up")
		}
	}
}

// Relays that share a gateway see the same queue, and only some may have engaged.
func TestADelayThatEngagesNoValveClosesNone(t *testing.T) {
	for delay := 10 * time.Millisecond; delay < time.Second; delay += 10 * time.Millisecond {
		idle, engaged := valve{target: newTarget}, valve{target: newTarget, engaged: true, rate: 1000}
		for range 10 * time.Second / tick {
			engaged.refused = 1
			idle.step(delay, 50)
			engaged.step(delay, 0)
		}
		if !idle.engaged && engaged.flow < 1000 {
			t.Fatalf("at %v one relay admits everything, and another %.0f a second", delay, engaged.flow)
		}
	}
}

// A relay that is behind reads its open connections before it gets to new ones, which are most phones.
func TestWorkThatIsMetFirstGetsLittleMoreThanItsShare(t *testing.T) {
	v := valve{target: newTarget, engaged: true, rate: 100}
	var first, rest int
	for range time.Minute / tick {
		v.earn(tick)
		for i := range 100 {
			switch {
			case !v.take():
			case i < 10:
				first++
			default:
				rest++
			}
		}
		v.step(newTarget, 0)
	}
	if all := first + rest; all < 5900 || first > all/4 {
		t.Errorf("a tenth of the work got %d of %d places, and there were 6000", first, all)
	}
}

func TestPhonesAreNotToldToGiveUpOnceMostGetIn(t *testing.T) {
	m := newModel(1000)
	m.offer(10, 30*time.Second)
	if !m.lasting() {
		t.Fatal("at ten times the capacity, they are not told to give up")
	}
	if m.offer(1.3, time.Second); m.lasting() {
		t.Error("a second after the load fell to 1.3 times, they are told to give up")
	}
}
