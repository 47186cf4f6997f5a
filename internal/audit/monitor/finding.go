package monitor

import (
	"fmt"
	"time"
)

// A Kind names what was found. The strings are stable.
type Kind string

// The kinds of finding.
const (
	KindFork        Kind = "fork"
	KindWithheld    Kind = "withheld-checkpoint"
	KindUnreachable Kind = "unreachable"
	KindStale       Kind = "stale"
	KindLogDown     Kind = "log-down"
	KindWitnesses   Kind = "witnesses"
	KindRelease     Kind = "release"
	KindUnapproved  Kind = "unapproved-release"
	KindOldRelease  Kind = "old-release"
	KindLent        Kind = "lent-seat"
	KindRollout     Kind = "rollout"
	KindTrial       Kind = "trial"
	KindApproval    Kind = "approval"
	KindMonitor     Kind = "monitor"
	KindFloor       Kind = "floor"
	KindShrinking   Kind = "shrinking"
	KindUnheard     Kind = "fleet-unheard"
	KindFlapping    Kind = "flapping"
	KindKey         Kind = "key"
	KindStandIn     Kind = "stand-in"
	KindTrustRoot   Kind = "trust-root"
	KindHardware    Kind = "hardware"
	KindBadEntry    Kind = "bad-entry"
)

// A Finding is an alert, which wants a person's attention, or a notice of an
// ordinary change.
type Finding struct {
	Alert bool   `json:"alert"`
	Kind  Kind   `json:"kind"`
	Text  string `json:"text"`
	// Detail is the error behind it, for operators. The page leaves it out.
	Detail string `json:"detail,omitempty"`
	// Time is when the monitor saw it. Entries carry no time, so for those that
	// were logged before the monitor's first run it is only a lower bound.
	Time time.Time `json:"time"`
	// Logged bounds the time of the entry that it concerns. It is zero for a finding about the present.
	Logged Span `json:"logged,omitzero"`
	// Entry is the index of the log entry that it concerns, or of the last one.
	Entry uint64 `json:"entry"`
	// Evidence names the file, in the state folder, that proves a fork.
	Evidence string `json:"evidence,omitempty"`

	// pool names the one that a finding about the present concerns, if any.
	pool string
	// subject tells apart such findings of one kind that are each announced.
	subject string
}

// A Span holds all that is known of an entry's time, since entries carry none. After is zero if nothing bounds it.
type Span struct {
	After time.Time `json:"after,omitzero"`
	By    time.Time `json:"by,omitzero"`
}

func (s Span) String() string {
	switch {
	case s.After.IsZero():
		return "at some time before " + stamp(s.By)
	case s.After.Equal(s.By):
		return "at " + stamp(s.By)
	case day(s.After) == day(s.By):
		return fmt.Sprintf("between %s and %s", s.After.UTC().Format(time.TimeOnly), stamp(s.By))
	}
	return fmt.Sprintf("between %s and %s", stamp(s.After), stamp(s.By))
}

// over reports whether f tells of a dip that has ended. Other alerts about past entries may have left their harm behind.
func (f Finding) over() bool { return f.Kind == KindFloor && !f.Logged.By.IsZero() }

func (f Finding) String() string {
	level := "notice"
	if f.Alert {
		level = "ALERT"
	}
	if f.Detail != "" {
		f.Text += ": " + f.Detail
	}
	return fmt.Sprintf("%s %s: %s (entry %d)", level, f.Kind, f.Text, f.Entry)
}
