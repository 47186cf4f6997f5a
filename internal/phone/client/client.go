// Package client runs a phone's questions. The root package is its public front.
package client

import (
	"bytes"
	"context"
	"net/http"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/probe"
)

// Options are what a client is given. Only Storage is required.
type Options struct {
	Storage      device.Storage
	AccountToken func(ctx context.Context) (string, error)
	Transport    http.RoundTripper
	Now          func() time.Time
	Watcher      *Watcher
}

// A Question is what an app asks.
type Question struct {
	Body []byte
	// Chat says that Body is a request of the OpenAI chat API. Only those have later turns.
	Chat bool
	// MaxAttempts limits how many envelopes the call seals. Zero means the default.
	MaxAttempts int
}

// The types that the root package shares with this one.
type (
	Config = blindlot.Config
	Stream = blindlot.Stream
)

// A Client asks questions for one device.
type Client struct{ front *blindlot.Client }

// New returns a client. It does no I/O.
func New(cfg *Config, opts Options) (*Client, error) {
	front, err := blindlot.New(cfg, blindlot.Options{
		Storage: opts.Storage, AccountToken: opts.AccountToken, Transport: opts.Transport, Now: opts.Now, Probe: hooks(opts.Watcher),
	})
	return &Client{front}, err
}

// Stream asks a question, and returns as soon as its answer starts.
func (c *Client) Stream(ctx context.Context, q Question) (*Stream, error) {
	ctx = probe.LimitAttempts(ctx, q.MaxAttempts)
	if !q.Chat {
		return c.front.Stream(ctx, q.Body)
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "/v1/chat/completions", bytes.NewReader(q.Body))
	if err != nil {
		return nil, err
	}
	resp, err := c.front.RoundTrip(req) //nolint:bodyclose // the caller closes the stream
	if err != nil {
		return nil, err
	}
	return resp.Body.(*Stream), nil
}

// Prepare gets ready for a question. It returns at once.
func (c *Client) Prepare(ctx context.Context) { c.front.PrepareContext(ctx) }

// Refresh fetches and verifies the newest manifest.
func (c *Client) Refresh(ctx context.Context) error { return c.front.Refresh(ctx) }

// Refill fetches tokens now, if the wallet has room.
func (c *Client) Refill(ctx context.Context) error { return c.front.Refill(ctx) }

// NetworkChanged drops idle connections.
func (c *Client) NetworkChanged() { c.front.NetworkChanged() }

// Close ends the client's work in the background.
func (c *Client) Close() error { return c.front.Close() }

func hooks(w *Watcher) *probe.Hooks {
	h := new(probe.Hooks)
	if w == nil {
		return h
	}
	kinds := map[probe.DrawKind]DrawKind{probe.Free: Free, probe.Prepared: Prepared, probe.Paid: Paid, probe.Remembered: Remembered}
	h.View = func(ctx context.Context, v probe.View) {
		report(ctx, w.View, View{v.Checkpoint.Size, v.Checkpoint.Root, v.LiveSeats, v.Relay, v.Raw})
	}
	h.Draw = func(ctx context.Context, d probe.Draw) { report(ctx, w.Draw, Draw{kinds[d.Kind], d.Seat, d.LiveSeats}) }
	h.Seal = func(ctx context.Context, s probe.Seal) {
		report(ctx, w.Seal, sealOf(s))
		report(ctx, w.Message, Message{s.Relay, true})
	}
	h.Outcome = func(ctx context.Context, o probe.Outcome) {
		report(ctx, w.Outcome, Outcome{sealOf(o.Seal), o.Started, o.Unspent, o.Err})
	}
	return h
}

func sealOf(s probe.Seal) Seal {
	return Seal{s.Attempt, s.Seat, s.Measurement, s.KeyID, s.Checkpoint.Size, s.Checkpoint.Root, s.LiveSeats, s.Token.Bytes, s.TokenDigest, s.At}
}

func report[T any](ctx context.Context, to func(context.Context, T), event T) {
	if to != nil {
		to(ctx, event)
	}
}
