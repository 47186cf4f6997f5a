package view_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
)

func TestBundles(t *testing.T) {
	const seat = 4
	quote := func(change func(*phone, *attest.Quote)) func(*phone) []byte {
		return func(p *phone) []byte {
			q := p.Quote(seat, nodeKey, p.now)
			change(p, &q)
			return p.Sign(q)
		}
	}
	signed := func(by attest.Seat, cert func(*phone) attest.Certificate) func(*phone) []byte {
		return func(p *phone) []byte { return p.SeatKey(by).Bundle(cert(p).Certificate, p.Quote(seat, nodeKey, p.now)) }
	}
	anchor := func(d time.Duration) func(*phone) []byte {
		return quote(func(p *phone, q *attest.Quote) { q.Checkpoint = p.Log.Checkpoint(p.now.Add(d)) })
	}
	for name, c := range map[string]struct {
		want error
		make func(*phone) []byte
	}{
		"honest":                   {nil, anchor(0)},
		"an hour-old checkpoint":   {nil, anchor(-time.Hour)},
		"an older checkpoint":      {view.QuoteExpired, anchor(-time.Hour - time.Second)},
		"a checkpoint from later":  {view.BadQuote, anchor(3 * time.Minute)},
		"expired":                  {view.QuoteExpired, quote(func(p *phone, q *attest.Quote) { q.Expiry = p.now })},
		"another release":          {view.WrongRelease, quote(func(_ *phone, q *attest.Quote) { q.Measurement[0]++ })},
		"another seat's bundle":    {view.WrongSeat, quote(func(_ *phone, q *attest.Quote) { q.Seat++ })},
		"too few cosignatures":     {view.BadQuote, quote(func(_ *phone, q *attest.Quote) { q.Checkpoint.Cosignatures = q.Checkpoint.Cosignatures[:4] })},
		"another log's checkpoint": {view.BadQuote, quote(func(p *phone, q *attest.Quote) { q.Checkpoint = viewtest.NewFleet(1, start).Log.Checkpoint(p.now) })},
		"a forked checkpoint":      {view.Fork, quote(func(p *phone, q *attest.Quote) { q.Checkpoint = p.fork(1).Checkpoint })},
		"another seat quotes":      {view.WrongSeat, signed(5, func(p *phone) attest.Certificate { return p.Certificate(5) })},
		"a borrowed certificate":   {view.BadQuote, signed(5, func(p *phone) attest.Certificate { return p.Certificate(seat) })},
		"another fleet's machine":  {view.Uncertified, signed(seat, func(p *phone) attest.Certificate { return p.Authority.Certify("other", seat, p.SeatKey(seat).Key()) })},
		"another authority": {view.Uncertified, signed(seat, func(p *phone) attest.Certificate {
			return attester.NewAuthoritySigner(viewtest.Seed()).Certify(p.Root.Fleet, seat, p.SeatKey(seat).Key())
		})},
		"nothing": {view.Malformed, func(*phone) []byte { return nil }},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPhone(t)
			if r, err := p.accept().Admit(seat, c.make(p), p.now); !errors.Is(err, c.want) || (r == nil) != (c.want != nil) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestEverySealIsChecked(t *testing.T) {
	p := newPhone(t)
	r := p.Recipient(2, nodeKey, start)
	if key, err := r.Key(start.Add(10 * time.Minute)); !bytes.Equal(key, nodeKey) {
		t.Fatal(err)
	}
	for d, want := range map[time.Duration]error{11 * time.Minute: view.Stale, -3 * time.Minute: view.WrongClock} {
		if key, err := r.Key(start.Add(d)); key != nil || !errors.Is(err, want) {
			t.Errorf("after %s: %v", d, err)
		}
	}
	for _, forged := range []*view.Recipient{nil, {}} {
		if _, err := forged.Key(start); err == nil {
			t.Error("a made-up recipient gave a key")
		}
	}
	if _, err := new(view.Verified).Admit(2, r.Bundle(), start); err == nil {
		t.Error("a made-up view admitted a bundle")
	}
}

func TestRenew(t *testing.T) {
	seat := func(e manifest.SeatEntry) func(*phone) {
		return func(p *phone) {
			p.Log.Update(func(m *manifest.Manifest) {
				m.Releases, m.Seats[2] = append(m.Releases, attest.Measurement{1}), e
				p.Approve(m)
			})
		}
	}
	for name, c := range map[string]struct {
		want   error
		change func(*phone)
	}{
		"draining":        {nil, seat(manifest.SeatEntry{State: manifest.Draining})},
		"out":             {view.SeatOut, seat(manifest.SeatEntry{})},
		"another release": {view.WrongRelease, seat(manifest.SeatEntry{State: manifest.Live, Release: 1})},
		"expired":         {view.QuoteExpired, func(p *phone) { p.now = p.now.Add(30 * time.Minute) }},
		"authority retired": {view.Uncertified, func(p *phone) {
			p.Succeed(p.Root, func(r *trustroot.Root) { r.HardwareAuthorities = []attest.AuthorityKey{{1}} })
		}},
	} {
		p := newPhone(t)
		r := p.Recipient(2, nodeKey, start)
		c.change(p)
		if _, err := p.accept().Renew(r, p.now); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestLiveSeatsAreExactlyTheLiveOnes(t *testing.T) {
	p := newPhone(t)
	p.Log.Update(func(m *manifest.Manifest) {
		m.Seats[0].State, m.Seats[4].State, m.Seats[9].State = manifest.Out, manifest.Draining, manifest.Out
	})
	v, want := p.accept(), []attest.Seat{1, 2, 3, 5, 6, 7, 8}
	if v.LiveSeats() != len(want) {
		t.Fatal(v.LiveSeats())
	}
	for i, seat := range want {
		if v.LiveSeat(i) != seat {
			t.Errorf("live seat %d is %d", i, v.LiveSeat(i))
		}
	}
}
