package proxy

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAFewAnswersThatHaveBegunShareOneProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var used atomic.Int64
		end := make(chan struct{})
		defer close(end)
		p := &processors{
			Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-end }),
			all:     8, use: func(n int) int { return int(used.Swap(int64(n))) },
		}
		want := func(what string, n int64) {
			if synctest.Wait(); used.Load() != n {
				t.Errorf("%s: %d processors, want %d", what, used.Load(), n)
			}
		}
		for range fewAnswers {
			go p.ServeHTTP(nil, nil)
			want("a new request", 8)
			time.Sleep(requestStart)
			want("a few answers", 1)
		}
		go p.ServeHTTP(nil, nil)
		time.Sleep(2 * requestStart)
		want("many answers", 8)
		end <- struct{}{}
		want("a few again", 1)
	})
}
