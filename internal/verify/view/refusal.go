package view

import (
	"errors"
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/wire/problem"
)

// A Reason says why something cannot be trusted. Test for one with errors.Is.
// The strings are stable.
type Reason string

// Reasons to refuse a view.
const (
	Malformed   Reason = "malformed"       // not a view or bundle at all
	ForeignLog  Reason = "foreign-log"     // not signed by the trust root's log
	NoQuorum    Reason = "no-quorum"       // too few good cosignatures by different witnesses
	Stale       Reason = "stale"           // cosigned too long ago
	WrongClock  Reason = "wrong-clock"     // this device's clock is evidently wrong
	Behind      Reason = "behind"          // older than what this device has accepted, or than a seat's quote; another relay may do
	Fork        Reason = "fork"            // proven to conflict with what this device has accepted
	Unproven    Reason = "unproven"        // its consistency proof fails, which any relay can cause
	BadProof    Reason = "bad-proof"       // an entry is not where it should be in the log
	BadRoot     Reason = "bad-trust-root"  // a successor of the trust root is withheld or invalid
	BelowFloor  Reason = "below-floor"     // too few live seats
	KeyLifetime Reason = "short-lived-key" // a gateway or token key is so short-lived that it could mark a device

	Unapproved      Reason = "unapproved"       // the app team's approval is missing, not theirs, or replaced
	ApprovalExpired Reason = "approval-expired" // the app team has not renewed its approval
)

// Reasons to refuse a seat.
const (
	Uncertified  Reason = "uncertified"   // no hardware authority certified it for this fleet
	WrongSeat    Reason = "wrong-seat"    // the bundle is another seat's
	BadQuote     Reason = "bad-quote"     // the quote's signature or checkpoint is invalid
	QuoteExpired Reason = "quote-expired" // the quote, or the checkpoint in it, is too old
	WrongRelease Reason = "wrong-release" // the seat does not run the release that the manifest gives it
	SeatOut      Reason = "seat-out"      // the seat is out, outside the roster, or on a release that is not approved
)

func (r Reason) Error() string { return string(r) }

// A Refusal is a Reason with words for a person.
type Refusal struct {
	Reason Reason
	Detail string
	// Conflict is set for Fork and Unproven. The device should keep it.
	Conflict *Conflict
	// Memory is set for BelowFloor, Unapproved and ApprovalExpired, where the
	// checkpoint is good but the fleet is not. The device should keep it, so that
	// nobody can lead it back to an earlier manifest.
	Memory *Memory

	cosigned time.Time // for Stale
	maxAge   time.Duration
}

// A Conflict is two checkpoints, as C2SP notes, that the log signed and did not
// show to be consistent. A monitor can tell which, if either, is the public one.
type Conflict struct {
	Accepted string `json:"accepted"`
	Offered  string `json:"offered"`
	// Proven is set if the two cannot both be true. Otherwise a proof between them only failed.
	Proven bool `json:"proven,omitempty"`
}

func (r *Refusal) Error() string { return string(r.Reason) + ": " + r.Detail }
func (r *Refusal) Unwrap() error { return r.Reason }

func refuse(reason Reason, format string, args ...any) *Refusal {
	return &Refusal{Reason: reason, Detail: fmt.Sprintf(format, args...)}
}

// unreadable gives err a reason, unless it says that the app is too old.
func unreadable(reason Reason, err error) error {
	if errors.Is(err, problem.UpdateApp) {
		return err
	}
	return refuse(reason, "%v", err)
}

// BlameClock turns a Stale refusal into WrongClock if the view was fresh by
// serverTime, the Date header that came with it. A clock that runs ahead looks
// just like a frozen view, so it takes a second opinion. That opinion is not
// trusted: it only chooses the words of a refusal.
func BlameClock(err error, serverTime, now time.Time) error {
	r, ok := errors.AsType[*Refusal](err)
	if !ok || r.Reason != Stale || serverTime.Sub(r.cosigned).Abs() > r.maxAge || now.Sub(serverTime) <= ClockSlack {
		return err
	}
	return refuse(WrongClock, "this device's clock is about %s ahead of the relay's and the witnesses'", now.Sub(serverTime).Round(time.Minute))
}
