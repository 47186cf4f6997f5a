package log

import (
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// MinRequestsPerDay is the least rate that a witness may declare: one request in 10 s.
	// A slower one's timestamps would too often be far from the others'.
	MinRequestsPerDay = 8640
	// requestBurst lets a few new entries, and the 409s after a restart, go without waiting.
	requestBurst = 8

	// A witness that refuses is asked again after a wait that doubles. The longest keeps well
	// under any declared rate, and still ends a mended mistake before manifests expire.
	firstBackOff   = time.Second
	longestBackOff = 30 * time.Second
	// longestRetryAfter bounds the wait that a witness can ask for.
	longestRetryAfter = time.Hour
)

// A throttle carries all of a replica's requests to one witness. It keeps them to the
// witness's declared rate, and backs off while the witness refuses them. A request that is
// too early fails at once with a *tooEarly, so that its sender can ask for a newer tree instead.
type throttle struct {
	next http.RoundTripper

	mu        sync.Mutex
	limiter   *rate.Limiter
	backOff   time.Duration
	notBefore time.Time
}

// newThrottle takes zero for a witness that declares no rate.
func newThrottle(next http.RoundTripper, requestsPerDay int) *throttle {
	limit := rate.Inf
	if requestsPerDay > 0 {
		limit = rate.Limit(float64(requestsPerDay-requestBurst) / (24 * time.Hour).Seconds())
	}
	return &throttle{next: next, limiter: rate.NewLimiter(limit, requestBurst)}
}

type tooEarly struct{ wait time.Duration }

func (e *tooEarly) Error() string {
	return fmt.Sprintf("the witness may not be asked for another %s", e.wait.Round(time.Millisecond))
}

func (t *throttle) RoundTrip(req *http.Request) (*http.Response, error) {
	if wait := t.admit(time.Now()); wait > 0 {
		_ = req.Body.Close() // it is in memory
		return nil, &tooEarly{wait}
	}
	resp, err := t.next.RoundTrip(req)
	if err == nil {
		t.observe(resp, time.Now())
	}
	return resp, err
}

// admit counts a request and returns zero, or returns how long it must wait.
func (t *throttle) admit(now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Before(t.notBefore) {
		return t.notBefore.Sub(now)
	}
	reservation := t.limiter.ReserveN(now, 1)
	wait := reservation.DelayFrom(now)
	if wait > 0 {
		reservation.CancelAt(now)
	}
	return wait
}

func (t *throttle) observe(resp *http.Response, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	wait := retryAfter(resp.Header.Get("Retry-After"), now)
	switch status := resp.StatusCode; {
	case status == http.StatusOK:
		t.backOff, wait = 0, 0
	case status != http.StatusConflict && status < http.StatusInternalServerError:
		t.backOff = min(max(2*t.backOff, firstBackOff), longestBackOff)
		wait = max(wait, t.backOff)
	}
	t.notBefore = now.Add(min(wait, longestRetryAfter))
}

// retryAfter reads either form of the header, and returns zero for anything else.
func retryAfter(header string, now time.Time) time.Duration {
	if seconds, err := strconv.ParseUint(header, 10, 31); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(header); err == nil {
		return max(0, date.Sub(now))
	}
	return 0
}
