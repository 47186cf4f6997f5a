//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/outer"
)

const (
	warmUp   = 6 * time.Second
	overhead = 1700 // of the sealed key and the token
)

// A question is what one phone does.
type question struct {
	script
	size                             int
	later, prepared, cold, connected bool
}

func lognormal(median, sigma, most float64) float64 {
	return min(most, median*math.Exp(sigma*rand.NormFloat64()))
}

func draw() question {
	if *flow != "mix" {
		return question{script: script{chunks: uint16(*chunks)}, size: *size, later: *flow == "turn", cold: *flow == "cold"}
	}
	q := question{prepared: rand.N(100) < 50, cold: rand.N(100) < 12, connected: rand.N(100) < 30}
	var bytes, tokens float64
	switch kind := rand.N(100); {
	case kind < 65:
		bytes, tokens, q.firstTicks = lognormal(3000, .9, 60000), lognormal(140, .7, 1000), 18
	case kind < 91:
		bytes, q.firstTicks = lognormal(500, .6, 6000), 6
	case kind < 96:
		bytes, tokens, q.firstTicks = lognormal(3000, .6, 30000), 1100, 18
	default:
		bytes, tokens, q.firstTicks = lognormal(280000, .7, 4e6), lognormal(100, .5, 600), 60
	}
	q.size = int(bytes)
	q.chunks = uint16(1 + tokens*18/150)
	return q
}

// A fleet lends its phones the connections and tickets that earlier ones left.
type fleet struct {
	roots *x509.CertPool

	mu       sync.Mutex
	kept     []http.RoundTripper // with a connection
	warm     []http.RoundTripper // with tickets
	waits    []time.Duration
	refusals []time.Duration
	failure  error
}

func dial(ctx context.Context, network, _ string) (net.Conn, error) {
	addr := address(0)
	if *rtt > 0 {
		addr = net.JoinHostPort(lineAddress(relayEnd), strconv.Itoa(*port))
	}
	return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, addr)
}

func (f *fleet) lend(q question) http.RoundTripper {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := len(f.kept); q.connected && !q.cold && n > 0 {
		t := f.kept[n-1]
		f.kept = f.kept[:n-1]
		return t
	}
	if *via == "standard" {
		t := transport.NewStandard(f.roots)
		t.DialContext = dial
		return t
	}
	if n := len(f.warm); !q.cold && n > 0 {
		t := f.warm[n-1]
		f.warm = f.warm[:n-1]
		return t
	}
	return transport.New(transport.Config{Roots: f.roots, Dial: dial})
}

// takeBack keeps a few transports with their connections, and the rest with only their tickets.
func (f *fleet) takeBack(t http.RoundTripper) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.kept = append(f.kept, t)
	if len(f.kept) <= 50 && *flow == "mix" {
		return
	}
	t, f.kept = f.kept[0], f.kept[1:]
	switch t := t.(type) {
	case *http.Transport:
		t.CloseIdleConnections()
	case *transport.Transport:
		kept := t.Release()
		for _, c := range kept.Conns {
			c.Close()
		}
		t.Adopt(transport.Kept{Tickets: kept.Tickets})
		f.warm = append(f.warm, t)
	}
}

// do sends a request, and returns when its response's first byte came.
func do(ctx context.Context, t http.RoundTripper, path string, body []byte, ask *joint.Ask, o transport.Options) (first time.Time, err error) {
	if *via == "tcp" {
		o.QUIC, o.Urgent = false, false
	}
	req := must(http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address(0)+path, nil))
	if body != nil {
		req = must(http.NewRequestWithContext(ctx, http.MethodPost, req.URL.String(), bytes.NewReader(body)))
		req.Header.Set("Content-Type", outer.Chunked.RequestType())
	}
	if ask != nil {
		req.Header.Set(joint.Field, ask.String())
	}
	resp, err := t.RoundTrip(transport.With(req, o))
	if replaced, ok := errors.AsType[transport.Replaced](err); ok {
		o.Urgent = o.Urgent && !replaced.ByTCP
		return do(ctx, t, path, body, ask, o)
	}
	if err != nil {
		return first, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return first, fmt.Errorf("status %d", resp.StatusCode)
	}
	if _, err := joint.TakeView(resp, ""); err != nil {
		return first, err
	}
	_, _ = resp.Body.Read(make([]byte, 1)) // the copy reports a failure
	first = time.Now()
	_, err = io.Copy(io.Discard, resp.Body)
	return first, err
}

// fetch gets the view and the bundle.
func (q question) fetch(ctx context.Context, t http.RoundTripper) error {
	o := transport.Options{Urgent: !q.prepared, AcceptPush: !*noPush}
	if q.cold || *separate {
		if _, err := do(ctx, t, "/v1/view?size=1&root=1", nil, nil, o); err != nil {
			return err
		}
	}
	ask := &joint.Ask{Size: 1, Root: 1}
	if *separate {
		ask = nil
	}
	o.AcceptPush = false
	_, err := do(ctx, t, outer.Path, script{}.body(200), ask, o)
	return err
}

// ask returns the wait for the first byte, less the node's time.
func (q question) ask(t http.RoundTripper) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	began := time.Now()
	ask := &joint.Ask{Size: 1 << 40, Root: 1, Guard: true}
	path := ask.Path()
	if !q.later {
		ask, path = nil, outer.Path
		if err := q.fetch(ctx, t); err != nil {
			return 0, err
		}
	}
	if q.prepared {
		time.Sleep(time.Second)
		began = time.Now()
	}
	first, err := do(ctx, t, path, q.body(q.size+overhead), ask, transport.Options{Urgent: true, Heartbeat: func() {}})
	return first.Sub(began) - time.Duration(q.firstTicks)*tick, err
}

func (f *fleet) run(scored bool) {
	q := draw()
	t := f.lend(q)
	began := time.Now()
	wait, err := q.ask(t)
	took := time.Since(began)
	if *flow != "mix" {
		time.Sleep(4 * *rtt) // the ticket follows a short answer
	}
	f.takeBack(t)
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case !scored:
	case err != nil:
		f.refusals = append(f.refusals, took)
		f.failure = err
	default:
		f.waits = append(f.waits, wait)
	}
}

func runPhones() {
	f := &fleet{roots: x509.NewCertPool()}
	f.roots.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(machine("relay-1"), "relays-ca.pem"))))
	if *rtt > 0 {
		raiseLine(phoneEnd)
	}
	if *burst > 0 {
		var phones sync.WaitGroup
		for range *burst {
			phones.Go(func() { f.run(true) })
		}
		phones.Wait()
	} else {
		f.arrive()
	}
	f.mu.Lock()
	slices.Sort(f.waits)
	at := func(share float64) float64 { return f.waits[int(share*float64(len(f.waits)))].Seconds() * 1e3 }
	fmt.Printf("%d answered: wait p50 %.1f ms, p90 %.1f, p99 %.1f", len(f.waits), at(.5), at(.9), at(.99))
	if n := len(f.refusals); n > 0 {
		slices.Sort(f.refusals)
		fmt.Printf("; %d failed, 99%% within %.0f ms (%v)", n, f.refusals[n*99/100].Seconds()*1e3, f.failure)
	}
}

func (f *fleet) arrive() {
	began := time.Now()
	for due := time.Duration(0); due < warmUp+*length+time.Second; due += time.Duration(rand.ExpFloat64() / *rate * 1e9) {
		time.Sleep(due - time.Since(began))
		go f.run(due > warmUp)
	}
}
