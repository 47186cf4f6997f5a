package exchange

import (
	"errors"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestRepliesHaveOneSize(t *testing.T) {
	for _, c := range []struct {
		message         []byte
		status          int
		bundle, unspent bool
	}{
		{BundleReply(make([]byte, attest.MaxBundleSize)), 200, true, false},
		{StaleKeyReply(make([]byte, attest.MaxBundleSize), true), 409, true, true},
		{Refusal(problem.New(problem.Busy, "no free slot"), true), 503, false, true},
		{Refusal(problem.New(problem.Malformed, "%s", strings.Repeat("<", 1<<10)), true), 400, false, true},
		{Refusal(problem.New(problem.TokenSpent, "%s", strings.Repeat("x", attest.MaxBundleSize-60)), true), 401, false, true},
		{Refusal(errors.New("a secret"), false), 500, false, false},
	} {
		head, _, err := bhttp.ParseResponse(c.message)
		if err != nil || len(c.message) != ReplySize || head.Status != c.status || IsBundle(&head) != c.bundle || IsUnspent(&head) != c.unspent {
			t.Errorf("%d bytes, %+v, %v", len(c.message), head, err)
		}
		if challenge := head.Header.Get("www-authenticate"); strings.HasPrefix(challenge, "PrivateToken challenge=") != (c.status == 401) {
			t.Errorf("status %d has the challenge %q", c.status, challenge)
		}
	}
}

func TestBundleRequestHidesTheSeat(t *testing.T) {
	_, content, _ := bhttp.ParseRequest(BundleRequest(9999))
	if seat, err := ParseSeat(content); seat != 9999 || err != nil || len(BundleRequest(0)) != len(BundleRequest(9999)) {
		t.Errorf("seat %d, %v", seat, err)
	}
}
