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
	KindRelease     Kind = "release"
	KindUnapproved  Kind = "unapproved-release"
	KindOldRelease  Kind = "old-release"
	KindLent        Kind = "lent-seat"
	KindRollout     Kind = "rollout"
	KindApproval    Kind = "approval"
	KindMonitor     Kind = "monitor"
	KindFloor       Kind = "floor"
	KindShrinking   Kind = "shrinking"
	KindFlapping    Kind = "flapping"
	KindKey         Kind = "key"
	KindTrustRoot   Kind = "trust-root"
	KindBadEntry    Kind = "bad-entry"
)

// A Finding is an alert, which wants a person's attention, or a notice of an
// ordinary change.
type Finding struct {
	Alert bool   `json:"alert"`
	Kind  Kind   `json:"kind"`
	Text  string `json:"text"`
	// Time is when the monitor saw it. Entries carry no time, so for those that
	// were logged before the monitor's first run it is only a lower bound.
	Time time.Time `json:"time"`
	// Entry is the index of the log entry that it concerns, or of the last one.
	Entry uint64 `json:"entry"`
	// Evidence names the file, in the state folder, that proves a fork.
	Evidence string `json:"evidence,omitempty"`
}

func (f Finding) String() string {
	level := "notice"
	if f.Alert {
		level = "ALERT"
	}
	return fmt.Sprintf("%s %s: %s (entry %d)", level, f.Kind, f.Text, f.Entry)
}
