package link_test

import (
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

// A relay writes a refusal on the link's reader, and one of 32 KiB would make it wait.
func TestTheCauseOfAResetIsBounded(t *testing.T) {
	l := connect(t, link.Options{}, accepting(func(s link.Stream) link.Receiver {
		s.Reset(nil, problem.New(problem.Busy, "%s", strings.Repeat("<", 6000)))
		return echo{s}
	}))
	c := newCollector()
	l.Open(c).Send(nil, []byte("hello"), false)
	if cause := outgoing.Problem(<-c.done); cause.Code != problem.Busy || len(outgoing.Body(cause)) > 16<<10 {
		t.Errorf("got %s, in %d bytes", cause.Code, len(outgoing.Body(cause)))
	}
}
