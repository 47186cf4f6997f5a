package refusal_test

import (
	"net/http"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

func TestAnyServersStandardRefusalIsUnderstood(t *testing.T) {
	const now, later = "Wed, 06 Jan 2027 09:00:00 GMT", "Wed, 06 Jan 2027 09:00:20 GMT"
	for _, c := range []struct {
		status     int
		retryAfter string
		wait       time.Duration
		refused    bool
	}{
		{503, "20", 20 * time.Second, true},
		{429, later, 20 * time.Second, true},
		{429, "", 0, true},
		{503, "99999999999999999999", refusal.MaxWait * time.Second, true},
		{503, "", 0, false},
		{200, "20", 0, false},
	} {
		wait, refused := refusal.Wait(&http.Response{StatusCode: c.status, Header: http.Header{"Retry-After": {c.retryAfter}, "Date": {now}}})
		if wait != c.wait || refused != c.refused {
			t.Errorf("%+v: got %v, %v", c, wait, refused)
		}
	}
}
