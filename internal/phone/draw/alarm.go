package draw

import "time"

const (
	// AlarmRun is the number of unanswered questions in a row that raises the alarm.
	AlarmRun = 8

	// The score rises by failureWeight for each unanswered question and falls by 1 for each answered one,
	// so it climbs only while more than one question in three goes unanswered.
	failureWeight = 2
	alarmScore    = 24
	maxScore      = 30 // so that seven answers end the alarm, however long an outage lasted

	firstSpacing = time.Second
	maxSpacing   = 30 * time.Second
	maxDoublings = 5
)

// An Alarm notices that the servers may be failing questions on purpose, to make the user reword them
// and so draw again. While it is raised, new draws are spaced.
type Alarm struct {
	Run       uint8 // unanswered questions in a row, up to AlarmRun
	Score     uint8 // up to maxScore
	Doublings uint8 // of the spacing since the last answer, up to maxDoublings
	LastDraw  time.Time
}

// Raised reports whether steering is suspected.
func (a *Alarm) Raised() bool { return a.Run >= AlarmRun || a.Score >= alarmScore }

// Wary reports whether the alarm is raised, or its run is halfway there.
func (a *Alarm) Wary() bool { return a.Run >= AlarmRun/2 || a.Raised() }

func (a *Alarm) unanswered() {
	a.Run = min(a.Run+1, AlarmRun)
	a.Score = min(a.Score+failureWeight, maxScore)
}

// answered also forgives the question's earlier failure, if it had one: the user had no need to reword it.
func (a *Alarm) answered(counted bool) {
	a.Run, a.Doublings = 0, 0
	credit := uint8(1)
	if counted {
		credit += failureWeight
	}
	a.Score -= min(a.Score, credit)
}

func (a *Alarm) drew(now time.Time) {
	a.LastDraw = now
	if a.Raised() {
		a.Doublings = min(a.Doublings+1, maxDoublings)
	}
}

func (a *Alarm) wait(now time.Time) time.Duration {
	if !a.Raised() {
		return 0
	}
	if now.Before(a.LastDraw) { // the clock went back
		a.LastDraw = now
	}
	spacing := min(firstSpacing<<a.Doublings, maxSpacing)
	return max(0, spacing-now.Sub(a.LastDraw))
}
