package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot"
	sealing "larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
)

type signal struct {
	http.RoundTripper
	lost  context.Context
	ended atomic.Bool
}

func (s *signal) RoundTrip(r *http.Request) (*http.Response, error) {
	if s.lost.Err() != nil {
		return nil, errors.New("no signal")
	}
	ctx, cancel := context.WithCancel(r.Context())
	context.AfterFunc(s.lost, cancel)
	return s.RoundTripper.RoundTrip(r.WithContext(ctx))
}

func init() {
	// plain CONFIG RELAY MODE SECONDS...: another client. For each number it asks a question that takes so long, loses its connection, and resumes once,
	// in plain or chunked Oblivious HTTP. The library starts the question.
	commands["plain"] = func(a []string) {
		key, mode := gatewayKey(a[1]), map[string]ohttp.Mode{"plain": ohttp.Plain, "chunked": ohttp.Chunked}[a[2]]
		var codes tally
		var wg sync.WaitGroup
		for _, wait := range a[3:] {
			config := must(blindlot.LoadConfig(a[0]))
			lost, lose := context.WithCancel(context.Background())
			c := must(blindlot.New(config, blindlot.Options{Storage: blindlot.MemoryStorage(), Transport: &signal{RoundTripper: config.NewTransport(), lost: lost}}))
			go c.Ask(context.Background(), fmt.Appendf(nil, "%x @@wait=%s @@brief=1", random(8), wait))
			time.Sleep(time.Second)
			lose()
			seat, secret := sealing.Last()
			resume := envelope.Resume{Seat: seat, Handle: secret.Handle(), Counter: 50}
			resume.Proof = secret.Proof(resume)
			body, opener := seal(key, mode, exchange.MessageRequest(nil).Append(nil, resume.Append(nil)))
			wg.Go(func() {
				req := must(http.NewRequest("POST", "https://"+a[1]+"/v1/ohttp", bytes.NewReader(body)))
				req.Header.Set("Content-Type", mode.RequestType())
				resp, err := (&http.Client{Timeout: time.Minute, Transport: web.Transport}).Do(req)
				codes.add(sealedCode(opener, resp, err))
			})
		}
		fmt.Println("ready")
		wg.Wait()
		say(codes.n)
	}
}
