package mirror

import (
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestADeputysWordDoesNotHideThatTheLogIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Mirror{started: time.Now()}
		replica, deputy := http.Header{}, http.Header{vouchedHeader: {"1"}}
		for i, step := range []struct {
			after time.Duration
			from  http.Header
			want  string
		}{{0, deputy, ""}, {silentAfter, deputy, "1"}, {0, replica, "0"}, {downAfter - time.Second, deputy, "0"}, {time.Second, deputy, "1"}, {0, replica, "0"}} {
			time.Sleep(step.after)
			replica.Set("ETag", strconv.Itoa(i))
			m.confirm(time.Now(), step.from, 0)
			told := http.Header{}
			if m.tellIfLogIsDown(told); told.Get(LogDownHeader) != step.want {
				t.Errorf("step %d: got %v, want %q", i, told, step.want)
			}
		}
	})
}

func TestALogWhoseCheckpointStandsIsSilentAndStillConfirmsTheView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Mirror{started: time.Now()}
		for time.Since(m.started) < time.Minute {
			time.Sleep(time.Second)
			m.confirm(time.Now(), http.Header{"Etag": {"old"}}, 0)
		}
		if !m.LogSilent() || !m.VouchedWithin(time.Second) {
			t.Errorf("silent: %t, vouched for: %t", m.LogSilent(), m.VouchedWithin(time.Second))
		}
		if m.confirm(time.Now(), http.Header{"Etag": {"new"}}, 0); m.LogSilent() {
			t.Error("it stays silent with a new checkpoint")
		}
	})
}

func TestARestartDoesNotMakeAStandingLogHeard(t *testing.T) {
	m := &Mirror{started: time.Now()}
	for range 2 {
		if m.confirm(time.Now(), http.Header{"Etag": {"old"}}, downAfter); m.LogHeard() {
			t.Error("a checkpoint that is older than the stored view counts as news")
		}
	}
}
