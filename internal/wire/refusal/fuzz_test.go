package refusal

import (
	"net/http"
	"testing"
	"time"
)

// No server can make a caller wait beyond the bound.
func FuzzWait(f *testing.F) {
	for _, value := range []string{"0", "7", "-1", "99999999999999999999", "Fri, 31 Dec 1999 23:59:59 GMT"} {
		f.Add(http.StatusServiceUnavailable, value)
	}
	f.Fuzz(func(t *testing.T, status int, value string) {
		wait, refused := Wait(&http.Response{StatusCode: status, Header: http.Header{"Retry-After": {value}}})
		if wait < 0 || wait > MaxWait*time.Second || refused && status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests {
			t.Errorf("%d with %q: wait %v, refused %v", status, value, wait, refused)
		}
	})
}
