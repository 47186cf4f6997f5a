package session_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

// answerOrFail returns its query, after as long as that says. It ends the session if the query is no duration.
func answerOrFail(_ *session.Caller, query []byte) ([]byte, error) {
	wait, err := time.ParseDuration(string(query))
	time.Sleep(wait)
	return query, err
}

// query panics if the query is ended twice.
func query(c *session.Client, text string) (answer string, err error) {
	ended := make(chan struct{})
	c.Query([]byte(text), 300*time.Millisecond, func(p []byte, failure error) {
		answer, err = string(p), failure
		close(ended)
	})
	<-ended
	return answer, err
}

func TestEachQueryEndsOnceWithItsOwnAnswerOrAnError(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		p := newPair(t, nil)
		p.answer = answerOrFail
		if p.Session(p.addr) != nil {
			t.Error("a session before any dial")
		}
		defer p.start(true)()
		c := p.Session(p.addr)
		var asking sync.WaitGroup
		for i := range 50 {
			asking.Go(func() {
				if got, err := query(c, fmt.Sprint(i, "us")); got != fmt.Sprint(i, "us") {
					t.Errorf("query %d: %q, %v", i, got, err)
				}
			})
		}
		asking.Wait()

		if _, err := query(c, "400ms"); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a slow answer: %v", err)
		}
		if got, err := query(c, "0s"); got != "0s" {
			t.Errorf("after a slow answer: %q, %v", got, err)
		}
		for _, text := range []string{"this ends the session", "0s"} {
			if _, err := query(c, text); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s: %v", text, err)
			}
		}
		if p.Session(p.addr) != nil {
			t.Error("a session that has ended is still offered")
		}
	})
}

func TestAQueryEndsTheSessionOfAServerThatTakesNoneOrHasRemovedItsCaller(t *testing.T) {
	for _, removed := range []bool{false, true} {
		t.Run(fmt.Sprint("removed=", removed), func(t *testing.T) {
			simhost.Run(t, func(t *testing.T) {
				p := newPair(t, nil)
				if removed {
					p.answer = answerOrFail
				}
				defer p.start(true)()
				p.removed.Store(removed)
				if got, err := query(p.client(), "0s"); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("%q, %v", got, err)
				}
			})
		})
	}
}
