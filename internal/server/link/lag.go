package link

import "time"

// When most peers are late together, the queue is in the watcher's own machine or network. Giving up on them would cut sound answers,
// and the new dials and questions would lengthen that queue. journal/own-queue.md has the collapse that this caused.

const (
	// A survey pings surveySize links, and needs leastSurvey. It ends once promptFifths of them have answered,
	// so a zone that is slow or lost does not count.
	surveySize, leastSurvey = 16, 3
	promptFifths            = 2
	// After a survey that found no lag, the next waits for surveyRest.
	surveyRest = 100 * time.Millisecond
	// A queue delays some links far more than others, so peers get lagMargin times the lag as further patience, up to maxAllowance.
	lagMargin    = 8
	maxAllowance = 6 * time.Second
	// A survey is dropped after longestSurvey. One peer that withheld its pong could otherwise keep the lag and the allowance for ever.
	longestSurvey = maxAllowance
	// A queue shows first on one link, and within queueOnset on another. After that, one peer alone is no sign of it.
	queueOnset = 400 * time.Millisecond
)

// A lagMeter times the round trip that most links have in common, in whole ticks. It uses the watcher's lock.
type lagMeter struct {
	pinged []ping        // by the survey under way
	age    time.Duration // of that survey at the last tick, or of the last one's end
	// waited is its age when two peers, or at its onset one, were last heard ahead of their pongs.
	waited time.Duration
	// last and before are the latest surveys' results. One slow survey may only show a pause that is over.
	last, before time.Duration
	peak         time.Duration // the longest recent lag, which fades
}

type ping struct {
	link   *Link
	number uint64
	waited time.Duration // the survey's age when the peer was last heard ahead of its pong
}

func (m *lagMeter) lag() time.Duration { return min(m.last, m.before) }

// allowances return how much longer peers may take, by the surveys that have ended and by the open one too, since a queue
// can grow faster than surveys end. Dead peers add nothing to the open one, and prompt ones end it.
func (m *lagMeter) allowances() (ended, open time.Duration) {
	lag := max(m.peak, m.last)
	return min(lagMargin*lag, maxAllowance), min(lagMargin*max(lag, m.waited), maxAllowance)
}

// tick advances the survey. It starts one if it is asked to, or the last survey was late.
func (m *lagMeter) tick(b *Batch, links map[*Link]*silence, tick time.Duration, asked bool) {
	if len(m.pinged) > 0 {
		switch answers, left := m.count(links, m.age+tick); {
		case 5*left < promptFifths*len(m.pinged), // The peers are gone, or the watcher is cut off.
			m.age > longestSurvey:
			*m = lagMeter{peak: m.peak}
		case 5*answers >= promptFifths*len(m.pinged):
			*m = lagMeter{last: m.age, before: m.last, peak: m.peak}
		}
	}
	m.age += tick
	if m.peak = max(m.peak-m.peak/(memory/tick), min(m.lag(), maxAllowance/lagMargin)); m.peak < tick/2 {
		m.peak = 0
	}
	if len(m.pinged) == 0 && (m.last > 0 || asked && m.age >= surveyRest) {
		m.survey(b, links)
	}
}

func (m *lagMeter) survey(b *Batch, links map[*Link]*silence) {
	var sample []*Link
	for l := range links { // A map's order is random.
		if len(sample) == surveySize {
			break
		}
		if !l.Silent() && !l.discounted.Load() {
			sample = append(sample, l)
		}
	}
	if m.age = 0; len(sample) < leastSurvey {
		m.last = 0
		return
	}
	for _, l := range sample {
		l.mu.Lock()
		l.putPing()
		m.pinged = append(m.pinged, ping{link: l, number: l.echo.pings})
		l.release(b)
	}
}

// count returns how many of the survey's peers have answered, and how many have not been given up.
func (m *lagMeter) count(links map[*Link]*silence, age time.Duration) (answers, left int) {
	var longest, second time.Duration
	for i := range m.pinged {
		p := &m.pinged[i]
		s := links[p.link]
		if s == nil || p.link.Silent() {
			continue
		}
		p.link.mu.Lock()
		answered := p.link.echo.pongs >= p.number
		p.link.mu.Unlock()
		if left++; answered {
			answers++
		} else if s.lives {
			p.waited = age
		}
		longest, second = max(longest, p.waited), max(second, min(longest, p.waited))
	}
	if m.waited = second; age <= queueOnset {
		m.waited = longest
	}
	return answers, left
}

// Lag returns how long most peers now take to answer, in whole ticks. It is 0 unless Patience.RollCall is set.
func (w *Watcher) Lag() time.Duration { return time.Duration(w.lag.Load()) }
