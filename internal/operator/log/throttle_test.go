package log

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/mod/sumdb/note"

	"larchmere.example/blindlot/internal/testkit/simhost"
)

type handlerTransport struct{ http.HandlerFunc }

func (h handlerTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, r)
	return w.Result(), nil
}

// requestsInADay counts what reaches a witness that always gives one answer, while the log has something new for it every second.
func requestsInADay(t *testing.T, requestsPerDay, status int, retryAfter string) (requests int) {
	synctest.Test(t, func(t *testing.T) {
		server := handlerTransport{func(w http.ResponseWriter, _ *http.Request) {
			requests++
			w.Header().Set("Retry-After", retryAfter)
			w.WriteHeader(status)
		}}
		w := &witness{url: "https://witness.example", log: slog.New(slog.DiscardHandler), client: &http.Client{Transport: newThrottle(server, requestsPerDay)}}
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour-time.Millisecond)
		defer cancel()
		desk := make(chan request, 1)
		go func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				replace(desk, request{tree: stored{}})
			}
		}()
		w.serve(ctx, desk, nil)
		time.Sleep(time.Second)
	})
	return requests
}

func TestAWitnessIsAskedNoMoreThanItAllows(t *testing.T) {
	for _, c := range []struct {
		perDay, status int
		retryAfter     string
		least, most    int
	}{
		{0, http.StatusNotFound, "", 2880, 2890},
		{0, http.StatusForbidden, "nonsense", 2880, 2890},
		{0, http.StatusTooManyRequests, "600", 144, 144},
		{0, http.StatusTooManyRequests, "Fri, 31 Dec 2100 23:59:59 GMT", 24, 24},
		{8640, http.StatusServiceUnavailable, "", 8600, 8640},
		{8640, http.StatusConflict, "", 8600, 8640},
	} {
		got := requestsInADay(t, c.perDay, c.status, c.retryAfter)
		if got < c.least || got > c.most {
			t.Errorf("%+v: %d requests in a day", c, got)
		}
	}
}

func TestACosignatureEndsTheBackOff(t *testing.T) {
	th, now := newThrottle(nil, 0), time.Now()
	for _, c := range []struct {
		status int
		want   time.Duration
	}{{403, time.Second}, {403, 2 * time.Second}, {409, 0}, {200, 0}, {429, time.Second}} {
		th.observe(&http.Response{StatusCode: c.status}, now)
		if got := th.admit(now); got != c.want {
			t.Errorf("after status %d the wait is %v, want %v", c.status, got, c.want)
		}
	}
}

func TestTheKeyRotatesPastWitnessesThatKeepTheFirst(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		firstKey := c.logKey
		for i, w := range c.witnesses[:3] { // too many to do without
			strict := simhost.NewServer(t, http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				_, signed, _ := bytes.Cut(body, []byte("\n\n"))
				if _, err := note.Open(signed, note.VerifierList(firstKey)); err != nil {
					rw.WriteHeader(http.StatusForbidden)
					return
				}
				r.Body = io.NopCloser(bytes.NewReader(body))
				w.ServeHTTP(rw, r)
			}))
			t.Cleanup(strict.Close)
			c.configs[0].Witnesses[i].URL = strict.URL // the replicas share the list
		}
		c.start(0, 1, 2)
		c.add(1)
		c.stop(0, 1, 2)
		secondFiles, secondKey := newSigningKey(t)
		for i := range c.configs {
			cfg := &c.configs[i]
			cfg.SigningKeys, cfg.WitnessOnlyKeys = secondFiles, append(cfg.SigningKeys[:1:1], cfg.SigningKeys[0], secondFiles[0])
		}
		c.logKey = secondKey
		c.start(0, 1, 2)
		c.add(1)
		c.audit(0, 1, 2)
		_, published, _ := c.get(0, "/log/checkpoint")
		if _, err := note.Open(published, note.VerifierList(firstKey)); err == nil {
			t.Error("the first key still signs what is published")
		}
	})
}
