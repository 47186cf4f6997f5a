package e2e

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

func wantProblem(t *testing.T, what string, err error, want problem.Code) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Errorf("%s: got %v, want %s", what, err, want)
	}
}

func TestARacedTokenIsAcceptedAtMostOnce(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 3)
	w := f.wire()
	var won int
	for round := range 100 {
		tok, start := w.token(), make(chan struct{})
		var accepted atomic.Int32
		var wg sync.WaitGroup
		for i, gateway := range slices.Repeat(w.gateways, 1+round%2) {
			s := w.seal(attest.Seat((i+round)%3), tok)
			p := w.parcel(s)
			wg.Go(func() {
				<-start
				if err := s.check(p.send(gateway)); err == nil {
					accepted.Add(1)
				} else if !errors.Is(err, problem.TokenSpent) && !errors.Is(err, problem.LedgerUnavailable) {
					t.Errorf("a loser got %v", err)
				}
			})
		}
		close(start)
		wg.Wait()
		if w.ask(w.relay, w.seal(0, tok)) == nil {
			accepted.Add(1)
		}
		if won += int(accepted.Load()); accepted.Load() > 1 {
			t.Fatalf("a token was accepted %d times", accepted.Load())
		}
	}
	if won == 0 {
		t.Error("no race had a winner")
	}
}

func TestBadRequestsGetTypedErrorsAndHarmNoOther(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 2)
	w := f.wire()

	stop := make(chan struct{})
	var bystander sync.WaitGroup
	bystander.Go(func() {
		for {
			if err := w.ask(w.relay, w.seal(0, w.token())); err != nil {
				t.Errorf("a good question beside the bad ones: %v", err)
			}
			select {
			case <-stop:
				return
			default:
			}
		}
	})
	defer func() { close(stop); bystander.Wait() }()

	send := func(p parcel) error { _, err := p.send(w.relay); return err }
	spoilt := func(spoil func(*sealed)) error {
		s := w.seal(0, w.token())
		spoil(&s)
		return w.ask(w.relay, s)
	}
	damaged := func(damage func([]byte) []byte) error {
		p := w.parcel(w.seal(0, w.token()))
		p.bytes = damage(p.bytes)
		return send(p)
	}
	post := func(contentType string, body []byte) error {
		_, err := w.relay.post(exchange.OHTTPPath, http.Header{"Content-Type": {contentType}}, body)
		return err
	}
	used := w.seal(0, w.token())
	usedParcel := w.parcel(used)
	ok(t, used.check(usedParcel.send(w.relay)))
	stranger := must(must(signer.Derive(viewtest.Seed(), 1)).Mint(1))[0]
	tokenless := exchange.AskRequest(w.token())
	tokenless.Header = nil

	for _, c := range []struct {
		what string
		err  error
		want problem.Code
	}{
		{"the same bytes again", send(usedParcel), problem.TokenSpent},
		{"a spent token, newly sealed", w.ask(w.gateways[2], w.seal(1, used.token)), problem.TokenSpent},
		{"an old envelope with a new token", spoilt(func(s *sealed) { s.envelope = used.envelope }), problem.Malformed},
		{"a forged token", spoilt(func(s *sealed) { s.token.Nonce[0]++ }), problem.TokenInvalid},
		{"another issuer's token", spoilt(func(s *sealed) { s.token = stranger }), problem.TokenExpired},
		{"no token", send(w.wrap(tokenless.Append(nil, used.envelope))), problem.TokenInvalid},
		{"a flipped bit in the envelope", spoilt(func(s *sealed) { s.envelope[len(s.envelope)-1]++ }), problem.Malformed},
		{"half an envelope", spoilt(func(s *sealed) { s.envelope = s.envelope[:len(s.envelope)/2] }), problem.Malformed},
		{"an envelope of a later version", spoilt(func(s *sealed) { s.envelope[0] = byte(envelope.V2) + 1 }), problem.UpdateApp},
		{"a seat that does not exist", spoilt(func(s *sealed) { s.envelope[1] = 0x7f }), problem.SeatUnavailable},
		{"an envelope over the limit", send(w.wrap(append(exchange.AskRequest(w.token()).AppendHead(nil, envelope.MaxRequestSize+1), slices.Concat(used.envelope, make([]byte, 100<<10))...))), problem.TooLarge},
		{"a flipped bit outside", damaged(func(b []byte) []byte { b[60]++; return b }), problem.Malformed},
		{"half a request", damaged(func(b []byte) []byte { return b[:len(b)/2] }), problem.Malformed},
		{"an unknown gateway key", damaged(func(b []byte) []byte { b[0] += 100; return b }), problem.UnknownGatewayKey},
		{"no binary HTTP", send(w.wrap([]byte("GET / HTTP/1.1\r\n\r\n"))), problem.Malformed},
		{"another path", send(w.wrap((&bhttp.Request{Method: "GET", Scheme: "https", Authority: exchange.Authority, Path: "/"}).Append(nil, nil))), problem.NotFound},
		{"no body", post("message/ohttp-req", nil), problem.Malformed},
		{"another media type", post("text/plain", []byte("hello")), problem.Malformed},
	} {
		wantProblem(t, c.what, c.err, c.want)
	}

	// A server may refuse before the upload ends, so the client asks first.
	req := must(http.NewRequest(http.MethodPost, w.relay.url+exchange.OHTTPPath, zeros{}))
	req.Header, req.ContentLength = http.Header{"Content-Type": {"message/ohttp-chunked-req"}, "Expect": {"100-continue"}}, 100<<20
	client := f.public()
	client.Transport.(*http.Transport).ExpectContinueTimeout = patience
	resp := must(client.Do(req))
	defer resp.Body.Close()
	wantProblem(t, "100 MiB", problem.Read(resp), problem.TooLarge)

	for what, jwt := range map[string]string{
		"no JWT":               "nonsense",
		"an expired JWT":       must(must(f.Accounts()).Mint("ada", time.Now().Add(-time.Hour))),
		"another signer's JWT": must(account.NewMinter(viewtest.Seed()).Mint("ada", time.Now().Add(time.Hour))),
	} {
		t.Log(what)
		wantFailure(t, run(f.phone().with(map[string]any{"account_token": jwt}).args("hello")...), 1, "unauthorized")
	}
	if _, err := (route{f.public(), w.gateways[0].url}).post(exchange.OHTTPPath, nil, nil); err == nil {
		t.Error("a gateway served a caller with no certificate")
	}
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) { clear(p); return len(p), nil }

func TestTheQuotaHoldsAcrossIssuersAndRestarts(t *testing.T) {
	takeTurn(t)
	const quota = 100
	f := startFleet(t, 1)
	issuers := []string{"issuer-1", "issuer-2", "issuer-3"}
	f.kill(issuers...)
	for _, name := range issuers {
		f.editConfig(name, map[string]any{"daily_quota": quota})
	}
	f.restart(issuers...)
	if left := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); left < time.Minute {
		time.Sleep(left + time.Second) // the quota renews at midnight
	}

	key, jwt := f.wire().issuer.Public(), must(must(f.Accounts()).Mint("ada", time.Now().Add(time.Hour)))
	drain := func() (total int64) {
		var wg sync.WaitGroup
		for _, url := range slices.Repeat(f.root().Issuers, 2) {
			wg.Go(func() {
				header := http.Header{"Content-Type": {token.BatchRequestType}, "Authorization": {"Bearer " + jwt}}
				for range 1000 {
					request := must(token.NewRequest(key, 8))
					reply, err := route{f.public(), url}.post(token.RequestPath, header, request.Body())
					if errors.Is(err, problem.QuotaExceeded) {
						return
					} else if err == nil {
						atomic.AddInt64(&total, int64(len(must(request.Finalize(reply)))))
					}
				}
				t.Errorf("%s never said that the quota is used up", url)
			})
		}
		wg.Wait()
		return total
	}
	// Issuers that race for one batch may all lose it.
	if got := drain(); got > quota || got == 0 {
		t.Errorf("an account with a quota of %d got %d tokens", quota, got)
	}
	f.kill(issuers...)
	f.restart(issuers...)
	if got := drain(); got > 0 {
		t.Errorf("restarted issuers gave %d more", got)
	}
	wantFailure(t, run(f.phone().with(map[string]any{"account_token": jwt}).args("hello")...), 1, "quota")
	f.phone().with(map[string]any{"account_token": must(must(f.Accounts()).Mint("grace", time.Now().Add(time.Hour)))}).ask()
}
