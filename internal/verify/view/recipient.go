package view

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/nodeid"
)

// A Recipient is one seat's attested key under one verified view. Only Admit
// and Renew make one that works. It never changes.
type Recipient struct {
	view   *Verified
	bundle []byte
	quote  attested.Quote
	keyID  attested.KeyID
	// anchor holds the times of the cosignatures in the quote.
	anchor span
	// guest is nil unless the trust root demands hardware.
	guest *guest
}

// Admit verifies the bundle that was fetched for seat. If the quote shows that
// the log has grown beyond v, it refuses with Behind: the seat is not at fault,
// and the same bundle may do under a newer view.
func (v *Verified) Admit(seat attested.Seat, bundle []byte, now time.Time) (*Recipient, error) {
	r, err := v.authenticateBundle(seat, bundle, now)
	if err != nil {
		return nil, err
	}
	return r.checked(now)
}

// authenticateBundle checks a bundle's signatures. Its result has yet to be checked against the manifest.
func (v *Verified) authenticateBundle(seat attested.Seat, bundle []byte, now time.Time) (*Recipient, error) {
	if err := v.Fresh(now); err != nil {
		return nil, err
	}
	b, err := attested.ParseBundle(bundle)
	if err != nil {
		return nil, unreadable(Malformed, err)
	}
	cert, quote := b.Certificate, b.Quote
	if cert.Fleet != v.root.Fleet || !slices.ContainsFunc(v.root.HardwareAuthorities, cert.IssuedBy) {
		return nil, refuse(Uncertified, "no trusted hardware authority certified the machine for fleet %s", v.root.Fleet)
	}
	if cert.Seat != seat || quote.Seat != seat {
		return nil, refuse(WrongSeat, "the bundle is not that of the seat that was drawn")
	}
	if !b.QuoteSigned() {
		return nil, refuse(BadQuote, "the quote is not signed by the seat's root key")
	}
	// Nobody can know a quorum's cosignatures in advance, so they date the quote.
	anchor, r := freshQuorum(v.root, quote.Checkpoint, attested.MaxCheckpointAge, now)
	if r != nil && r.Reason == Stale {
		return nil, refuse(QuoteExpired, "in the quote, %s", r.Detail)
	} else if r != nil {
		return nil, refuse(BadQuote, "the checkpoint in the quote has no quorum of cosignatures made by now")
	}
	if c := quote.Checkpoint; c.Size == v.checkpoint.Size && c.Root != v.checkpoint.Root {
		return nil, fork(&Conflict{Accepted: string(v.root.Note(v.checkpoint)), Offered: string(v.root.Note(c))}, v.checkpoint.Tree, c.Tree)
	}
	guest, err := v.authenticateGuest(b, now)
	if err != nil {
		return nil, err
	}
	return &Recipient{v, b.Bytes(), quote, nodeid.KeyIDOf(quote.HPKEKey), anchor, guest}, nil
}

// Renew carries r over to v, without verifying the same signatures again.
func (v *Verified) Renew(r *Recipient, now time.Time) (*Recipient, error) {
	if r.view == nil || r.view.root != v.root {
		return v.Admit(r.quote.Seat, r.bundle, now)
	}
	renewed := *r
	renewed.view = v
	return renewed.checked(now)
}

func (r *Recipient) checked(now time.Time) (*Recipient, error) {
	if quoted := r.quote.Checkpoint.Size; quoted > r.view.checkpoint.Size {
		return nil, refuse(Behind, "the view has %d entries, and the seat has seen %d", r.view.checkpoint.Size, quoted)
	}
	if err := cmp.Or(r.Check(now), r.view.checkGuest(r.guest)); err != nil {
		return nil, err
	}
	return r, nil
}

// Check refuses unless a question may be sealed to r at now: the view is fresh,
// the seat is live or draining, it runs its release, both are approved, its pool
// meets its floor, and the quote still holds.
func (r *Recipient) Check(now time.Time) error {
	if r == nil {
		return refuse(Malformed, "the recipient was never verified")
	}
	if err := r.view.Fresh(now); err != nil {
		return err
	}
	in := r.view.Of(r.quote.Seat)
	switch state, release := in.Seat(r.quote.Seat); {
	case !in.MeetsFloor():
		return in.BelowFloor()
	case state == manifest.Out:
		return refuse(SeatOut, "the seat is out, or the approval does not cover it")
	case release != r.quote.Measurement:
		return refuse(WrongRelease, "the seat runs %s, and the manifest gives it %s", r.quote.Measurement, release)
	case !now.Before(r.quote.Expiry) || r.anchor.check(attested.MaxCheckpointAge, now) != nil:
		return refuse(QuoteExpired, "the seat's quote has expired")
	}
	return nil
}

// Key returns the HPKE public key to seal to, if Check passes.
func (r *Recipient) Key(now time.Time) ([]byte, error) {
	if err := r.Check(now); err != nil {
		return nil, err
	}
	return bytes.Clone(r.quote.HPKEKey), nil
}

// Seat returns the seat that holds the key.
func (r *Recipient) Seat() attested.Seat { return r.quote.Seat }

// Pool returns the name of the seat's pool, which is empty if the approval names none.
func (r *Recipient) Pool() string { return r.view.Of(r.quote.Seat).pool.Name }

// Measurement returns the software that holds the key.
func (r *Recipient) Measurement() attested.Measurement { return r.quote.Measurement }

// KeyID returns the key's ID.
func (r *Recipient) KeyID() attested.KeyID { return r.keyID }

// Bundle returns the bundle that was admitted. Callers must not change it.
func (r *Recipient) Bundle() []byte { return r.bundle }

// View returns the view that r holds under.
func (r *Recipient) View() *Verified { return r.view }
