package mirror

import (
	"net/http"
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
			m.confirm(time.Now(), step.from)
			told := http.Header{}
			if m.tellIfLogIsDown(told); told.Get(LogDownHeader) != step.want {
				t.Errorf("step %d: got %v, want %q", i, told, step.want)
			}
		}
	})
}
