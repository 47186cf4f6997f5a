package exchange_test

import (
	"errors"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/exchange/replies"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestRepliesHaveOneSize(t *testing.T) {
	for _, c := range []struct {
		message         []byte
		status          int
		bundle, unspent bool
	}{
		{exchange.BundleReply(make([]byte, attest.MaxBundleSize)), 200, true, false},
		{replies.StaleKey(make([]byte, attest.MaxBundleSize), true), 409, true, true},
		{exchange.Refusal(problem.New(problem.Busy, "no free slot"), true), 503, false, true},
		{exchange.Refusal(problem.New(problem.Malformed, "%s", strings.Repeat("<", 1<<10)), true), 400, false, true},
		{exchange.Refusal(problem.New(problem.TokenSpent, "%s", strings.Repeat("x", attest.MaxBundleSize-60)), true), 401, false, true},
		{exchange.Refusal(errors.New("a secret"), false), 500, false, false},
	} {
		head, _, err := bhttp.ParseResponse(c.message)
		if err != nil || len(c.message) != exchange.ReplySize || head.Status != c.status || exchange.IsBundle(&head) != c.bundle || exchange.IsUnspent(&head) != c.unspent {
			t.Errorf("%d bytes, %+v, %v", len(c.message), head, err)
		}
		if challenge := head.Header.Get("www-authenticate"); strings.HasPrefix(challenge, "PrivateToken challenge=") != (c.status == 401) {
			t.Errorf("status %d has the challenge %q", c.status, challenge)
		}
	}
}

func TestBundleRequestHidesTheSeat(t *testing.T) {
	_, content, _ := bhttp.ParseRequest(exchange.BundleRequest(9999))
	if seat, err := replies.ParseSeat(content); seat != 9999 || err != nil || len(exchange.BundleRequest(0)) != len(exchange.BundleRequest(9999)) {
		t.Errorf("seat %d, %v", seat, err)
	}
}
