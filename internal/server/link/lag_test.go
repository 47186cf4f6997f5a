package link

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/known"
)

// Of twelve peers, four answer a survey and seven die. The last is heard all the time, and never answers its ping.
func TestOnePeerCannotKeepASurveyOpen(t *testing.T) {
	const tick = 50 * time.Millisecond
	for _, lagBefore := range []time.Duration{0, time.Second} {
		links := map[*Link]*silence{}
		for range 12 {
			links[new(Link)] = &silence{lives: true}
		}
		var unsent Batch
		m := lagMeter{last: lagBefore, before: lagBefore}
		m.survey(&unsent, links)
		for _, p := range m.pinged[:4] {
			p.link.gotPong()
		}
		for _, p := range m.pinged[5:] {
			delete(links, p.link)
		}
		run := func(length time.Duration) {
			for range length / tick {
				m.tick(&unsent, links, tick, false)
			}
		}
		if run(7 * time.Second); m.lag() > 0 {
			t.Errorf("7 s after a lag of %v, it is still %v", lagBefore, m.lag())
		}
		run(time.Minute)
		if _, more := m.allowances(); more > 0 {
			t.Errorf("a minute after a lag of %v, dead peers still get %v more", lagBefore, more)
		}
	}
}

// Of twelve peers, some are heard all the time and withhold their pongs, as all would behind a queue. The others die.
func extraTimeForTheDead(withholding int) time.Duration {
	const tick = 50 * time.Millisecond
	links := map[*Link]*silence{}
	for i := range 12 {
		links[new(Link)] = &silence{lives: i < withholding}
	}
	var unsent Batch
	var m lagMeter
	m.survey(&unsent, links)
	for range time.Second / tick {
		m.tick(&unsent, links, tick, false)
	}
	_, more := m.allowances()
	return more
}

func TestOnePeerCannotPutOffTheNewsOfADeadMajority(t *testing.T) {
	if more := extraTimeForTheDead(1); more > 0 {
		t.Errorf("dead peers get %v more", more)
	}
}

func TestKnownIssueTwoPeersPutOffTheNewsOfADeadMajority(t *testing.T) {
	more := extraTimeForTheDead(2)
	known.Issue(t, more > 0, "dead peers get %v more", more)
}
