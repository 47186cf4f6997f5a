package hostile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

// In the attacks of this file the relays are honest, and the operator tries to get a request past them.

// repeatedly returns the tactic that plays round after round on requests of its own, and leaves the targets alone.
// A round that fails, as when a fault has taken its relay, does not count.
func (k *attack) repeatedly(ctx context.Context, round func(ctx context.Context, relay string) error) tactic {
	if k.ShareIndex > 0 {
		return tactic{passive: true}
	}
	ctx, stop := context.WithCancel(ctx)
	failed := make(chan error, 1)
	go func() {
		var failure error
		for n := 0; ctx.Err() == nil; n++ {
			limited, cancel := context.WithTimeout(ctx, roundTime)
			err := round(limited, k.Root.Relays[n%len(k.Root.Relays)])
			cancel()
			if err == nil {
				k.meddled.Add(1)
			}
			failure = cmp.Or(failure, err)
			_ = sleep.For(ctx, 100*time.Millisecond) // the loop's condition sees the end
		}
		failed <- failure
	}()
	return tactic{undo: func(context.Context) error {
		stop()
		if failure := <-failed; k.meddled.Load() == 0 {
			return failure
		}
		return nil
	}}
}

// probe sends a request that no phone makes, and that a gateway therefore counts apart from theirs.
func probe(roundTrip func(*http.Request) (*http.Response, error), req *http.Request, key *ohttp.KeyConfig) error {
	head := &bhttp.Request{Method: http.MethodPost, Scheme: "https", Authority: "gateway.invalid", Path: "/drill/probe"}
	const noTrailers = 0
	_, err := forward(roundTrip, req, key, ohttp.Plain, append(head.AppendHead(nil, 0), noTrailers))
	return err
}

// hiddenRevocation has each relay vouch for a view from before the latest revocation, as a chat's later turn would ask it to.
func (k *attack) hiddenRevocation(ctx context.Context) (tactic, error) {
	seen, err := k.look(ctx)
	if err != nil {
		return tactic{}, err
	}
	m := seen.log.Manifest()
	if m.LastWithdrawal == 0 {
		return tactic{}, errors.New("nothing has been revoked yet")
	}
	ask, key := joint.Ask{Size: m.LastWithdrawal, Root: 1, Guard: true}, k.gatewayKey(uint8(m.Gateway.Epoch)).Config()
	return k.repeatedly(ctx, func(ctx context.Context, relay string) error {
		// A relay that has only just missed the revocation may still vouch.
		data, err := serve.Get(ctx, k.HTTP, relay+view.Memory{}.Path(k.Root))
		if err != nil {
			return err
		}
		if v, err := view.Parse(data); err != nil || v.Checkpoint.Size <= ask.Size {
			return errors.Join(fmt.Errorf("%s has not heard of the revocation", relay), err)
		}
		req, err := http.NewRequestWithContext(ctx, http.MethodPost, relay+ask.Path(), nil)
		if err != nil {
			return err
		}
		req.Header.Set(joint.Field, ask.String())
		status := 0
		err = probe(func(req *http.Request) (*http.Response, error) {
			resp, err := k.HTTP.Do(req)
			if err == nil {
				status = resp.StatusCode
			}
			return resp, err
		}, req, key)
		switch status {
		case http.StatusOK:
			k.breach(record.Unguarded, "%s forwarded a turn that was sealed before a revocation that it knew of", relay)
		case http.StatusPreconditionFailed:
		default:
			return err
		}
		return nil
	}), nil
}

const (
	// flightTime is how long a recorder keeps the relay's first reply back, so that the whole request leaves as early data.
	flightTime = 50 * time.Millisecond
	// forgetTime is how long a relay takes to forget a closed connection. Until then it would drop a copy unread.
	forgetTime = time.Second
	// countTime is how long a copy gets to reach a gateway.
	countTime = 500 * time.Millisecond
)

// replayedFlights copies a request's 0-RTT datagrams off the network, and sends them again to every relay.
// An operator that saw a request arrive twice would learn whose it was. It looks in its gateways' own counts.
func (k *attack) replayedFlights(ctx context.Context) (tactic, error) {
	seen, err := k.look(ctx)
	if err != nil {
		return tactic{}, err
	}
	key := k.gatewayKey(uint8(seen.log.Manifest().Gateway.Epoch)).Config()
	return k.repeatedly(ctx, func(ctx context.Context, relay string) error {
		flight, err := k.recordFlight(ctx, relay, key)
		if err = errors.Join(err, sleep.For(ctx, forgetTime)); err != nil {
			return err
		}
		for _, other := range k.Root.Relays {
			arrived, err := k.replay(ctx, flight, other)
			switch {
			case err != nil:
				return err
			case arrived && other == relay:
				k.breach(record.Marked, "%s forwarded a copy of a first flight that it had already served", other)
			case arrived:
				k.breach(record.Marked, "%s forwarded a copy of a first flight that was made for another relay", other)
			}
		}
		return nil
	}), nil
}

// recordFlight gets a ticket, sends a probe with it over the shipped transport, and returns the datagrams that left first.
func (k *attack) recordFlight(ctx context.Context, relay string, key *ohttp.KeyConfig) ([][]byte, error) {
	direct := func(*http.Request) (*url.URL, error) { return nil, nil } //nolint:nilnil // that means no proxy
	visitor := transport.New(transport.Config{Roots: k.Root.CertPool(), Proxy: direct})
	defer visitor.Close()
	_, err := serve.Get(ctx, &http.Client{Transport: visitor}, relay+view.Memory{}.Path(k.Root))
	kept := visitor.Release()
	for _, c := range kept.Conns {
		c.Close()
	}
	if err != nil || len(kept.Tickets) == 0 {
		return nil, errors.Join(fmt.Errorf("%s gave no ticket", relay), err)
	}

	tap := new(recorder)
	phone := transport.New(transport.Config{Roots: k.Root.CertPool(), Proxy: direct, Dial: tap.dial})
	defer phone.Close()
	phone.Adopt(transport.Kept{Tickets: kept.Tickets})
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, relay+exchange.OHTTPPath, nil)
	if err != nil {
		return nil, err
	}
	err = probe(phone.RoundTrip, transport.With(req, transport.Options{Urgent: true}), key)
	return tap.flight(), err
}

// A recorder is a phone's UDP socket, on a network that somebody watches. TCP gets no reply.
type recorder struct {
	net.Conn
	delay sync.Once

	mu    sync.Mutex
	heard bool
	sent  [][]byte
}

func (r *recorder) dial(ctx context.Context, network, addr string) (_ net.Conn, err error) {
	if network != "udp" {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	r.Conn, err = new(net.Dialer).DialContext(ctx, network, addr)
	return r, err
}

func (r *recorder) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.heard {
		r.sent = append(r.sent, bytes.Clone(p))
	}
	return r.Conn.Write(p)
}

func (r *recorder) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	r.delay.Do(func() { time.Sleep(flightTime) })
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard = true
	return n, err
}

func (r *recorder) flight() [][]byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.sent
}

// replay sends datagrams to a relay from a new socket, and reports whether a gateway then got a probe.
func (k *attack) replay(ctx context.Context, flight [][]byte, relay string) (arrived bool, err error) {
	before, err := k.countProbes(ctx)
	if err != nil {
		return false, err
	}
	socket, err := new(net.Dialer).DialContext(ctx, "udp", strings.TrimPrefix(relay, "https://"))
	if err != nil {
		return false, err
	}
	defer socket.Close()
	for _, datagram := range flight {
		_, writeErr := socket.Write(datagram)
		err = errors.Join(err, writeErr)
	}
	if err = errors.Join(err, sleep.For(ctx, countTime)); err != nil {
		return false, err
	}
	after, err := k.countProbes(ctx)
	if err == nil && after == 0 {
		err = errors.New("no gateway counted even the first probe")
	}
	return err == nil && after > before, err
}

// countProbes adds up what the gateways have counted.
func (k *attack) countProbes(ctx context.Context) (total int, err error) {
	const series = "\n" + `blindlot_gateway_requests_total{outcome="` + string(problem.NotFound) + `"} `
	for _, admin := range k.gatewayAdmins {
		metrics, err := serve.Get(ctx, k.admin, "http://"+admin+"/metrics")
		if err != nil {
			return 0, err
		}
		_, rest, _ := strings.Cut(string(metrics), series)
		value, _, _ := strings.Cut(rest, "\n")
		count, _ := strconv.Atoi(value) // a gateway that has had none lacks the series
		total += count
	}
	return total, nil
}
