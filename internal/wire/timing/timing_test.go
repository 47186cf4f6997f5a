package timing_test

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/timing"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// An inequality says that one duration must not exceed another, and what goes wrong if it does.
type inequality struct {
	short, long time.Duration
	otherwise   string
}

func check(t *testing.T, rules []inequality) {
	t.Helper()
	for _, rule := range rules {
		if rule.short > rule.long {
			t.Errorf("%v exceeds %v, so %s", rule.short, rule.long, rule.otherwise)
		}
	}
}

// margin stands for a trip over a slow link, where two durations must not be equal.
const margin = 500 * time.Millisecond

func TestTheProgramsAgree(t *testing.T) {
	check(t, []inequality{
		{timing.DrawAge + timing.PreparedHold, timing.SealAge, "a prepared question needs a second view"},
		{timing.SealAge, timing.GuardedAge, "a relay's guard shortens a view's life"},
		{servertiming.GuardAge, timing.SealAge, "a guarded turn misses a withdrawal that any other question would see"},
		{timing.ViewLag + margin, servertiming.UnconfirmedAge, "a phone does not doubt a view that a relay read from its disk"},
		{timing.ViewLag + timing.DrawAge + timing.PreparedHold + margin, servertiming.Drain, "a rollout takes out a seat that a phone has drawn, which costs a redraw"},
		{servertiming.GatewayReport + timing.ViewLag + margin, timing.Eviction, "a phone pays to leave dead seats that the manifest is about to drop"},
		{timing.NodeHeartbeat + margin, servertiming.PhoneSilence, "a relay writes too seldom to notice a phone that has gone"},
		{timing.RelayHeartbeat + margin, servertiming.PhoneSilence, "the same holds before a reply begins"},
		{timing.LongestPause + margin, timing.EvictedWait, "a phone gives up on a node that has only paused"},
		{timing.EvictedWait + margin, timing.ReaderWait, "the users of a lost zone all ask again at one instant"},
		{timing.ReaderWait + margin, servertiming.LateReaderWait, "a rollout ends an answer that its phone is still resuming"},
		{timing.ReaderWait + margin, timing.Retention, "a node forgets a finished answer that its phone is still resuming"},
		{timing.PartLife + margin, timing.Retention, "a phone releases the key of a part that the node has dropped"},
		{timing.PreparedHold, timing.PartLife, "a photo that went ahead is sent again with its prepared question"},
		{servertiming.ResumeGap, timing.RequestGap, "a node refuses the resumes of a phone that keeps to its own limit"},
		{timing.PreparedHold + margin, timing.PhoneIdleQUIC, "a prepared question finds its connection closed"},
		{timing.PhoneIdleQUIC + margin, servertiming.RelayIdleQUIC, "a phone asks on a QUIC connection that the relay has forgotten"},
		{timing.PhoneIdleTCP + margin, servertiming.RelayIdleTCP, "a phone asks on a TCP connection that the relay has closed"},
	})
}

// Installed apps keep the values that they shipped with, so those are written out here.
func TestServersSuitReleasedPhones(t *testing.T) {
	const s = time.Second
	check(t, []inequality{
		{timing.ViewLag + 25*s, servertiming.Drain, "their draws outlast a drain"},
		{servertiming.GuardAge, 25 * s, "a relay vouches for a view on older word than they accept"},
		{2*s + margin, servertiming.UnconfirmedAge, "they do not doubt a view from a relay's disk"},
		{timing.NodeHeartbeat, 300 * time.Millisecond, "they take a working node for a silent one"},
		{timing.RelayHeartbeat, 250 * time.Millisecond, "they take a working relay for a silent one"},
		{8 * s, timing.ReaderWait, "a node stops an answer that they are still resuming"},
		{40*s + margin, timing.Retention, "they count on a part that the node has dropped"},
		{servertiming.ResumeGap, 250 * time.Millisecond, "a node refuses their resumes"},
		{10*s + margin, servertiming.RelayIdleQUIC, "they ask on a QUIC connection that the relay has forgotten"},
		{30*s + margin, servertiming.RelayIdleTCP, "they ask on a TCP connection that the relay has closed"},
		{30 * time.Minute, timing.TicketLife, "a relay refuses their tickets"},
	})
}
