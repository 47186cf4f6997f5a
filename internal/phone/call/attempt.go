package call

import (
	"math"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/timing"
	"larchmere.example/blindlot/internal/wire/token"
)

type tokenState uint8

const (
	noToken     tokenState = iota
	tokenUnused            // it is out of the wallet, and must go back if the call ends
	tokenSealed            // it is in an envelope, so no other question may have it unless End finds that none has left
)

// A heldToken is the one that envelopes are bound to.
type heldToken struct {
	device.Token
	state tokenState
	home  pool.Tag // of that token, or of the one that is awaited
	*carriers
	refusedIn uint32 // the epoch that was in use when a gateway first refused the token, or 0
}

// carriers are the messages that carry one token.
type carriers struct{ copies []*Request }

// GotToken reports the token that TakeToken asked for.
func (c *Call) GotToken(t device.Token) {
	c.token = heldToken{Token: t, state: tokenUnused, home: wallet.HomeOf(t), carriers: new(carriers)}
	c.machine.GotToken()
}

// NoToken reports that there is none.
func (c *Call) NoToken(now Time, fault question.Fault) {
	if code := CodeOf(fault.Err); c.machine.Attempts() > 0 && (code == Unauthorized || code == Barred || code == QuotaExceeded) {
		// The operator has seen the seat and refused a token, and must not now choose what the user is told.
		fault.Err = Errorf(Unavailable, "a token was refused, and no issuer gave another")
	}
	c.machine.NoToken(now.Steady, c.facts(now), fault)
}

// UnusedTokens returns those of the call's tokens that never left the device.
func (c *Call) UnusedTokens() []device.Token {
	if c.token.state == tokenUnused {
		return append(slices.Clip(c.dropped), c.token.Token)
	}
	return slices.Clip(c.dropped)
}

// dropToken follows a change of the call's region, where its token is worth nothing.
func (c *Call) dropToken(home pool.Tag) {
	if c.token.state == tokenSealed {
		c.sealedAway = append(c.sealedAway, c.token)
	}
	c.dropped, c.token = c.UnusedTokens(), heldToken{home: home}
	c.machine.Rerouted()
}

// Retake gives the driver back an unused token that the call had when it was last in its present region.
func (c *Call) Retake() (t device.Token, ok bool) {
	i := slices.IndexFunc(c.dropped, func(t device.Token) bool { return wallet.HomeOf(t) == c.token.home })
	if i >= 0 {
		t = c.dropped[i]
		c.dropped = slices.Delete(c.dropped, i, i+1)
	}
	return t, i >= 0
}

// Listed reports whether a token that has not left may still do so, under the newest manifest.
func Listed(t device.Token, m *manifest.Manifest) bool {
	return wallet.Usable(&device.Wallet{Tokens: []device.Token{t}}, m, wallet.HomeOf(t)) > 0
}

// keyHasCome reports whether the key in use may have come for a fault of the present token's shard: the view has withdrawn the token,
// or has changed its key since the first refusal, or maps that key to other shards. A daily rotation before the fault does none of these.
func (c *Call) keyHasCome() bool {
	m := c.device.manifest
	own, _ := m.LedgerEpoch(manifest.Tokens, c.token.Epoch)
	inUse, _ := m.LedgerEpoch(manifest.Tokens, m.Token.Epoch)
	return !Listed(c.token.Token, m) || c.token.refusedIn < m.Token.Epoch || !slices.Equal(own.Shards, inUse.Shards)
}

// hasOtherShards reports whether another token might lie on another shard of the ledger than the present one.
func (c *Call) hasOtherShards(newKey bool) bool {
	if c.token.state == noToken {
		return false
	}
	epoch, _ := c.device.manifest.LedgerEpoch(manifest.Tokens, c.token.Epoch)
	regional := slices.Contains(epoch.Shards, math.MaxUint16) // Only servers read each region's shards.
	return len(epoch.Shards) > 1 || regional || newKey
}

type attemptState uint8

const (
	noAttempt      attemptState = iota // there has been none, or the Watcher has had the last one's Outcome
	attemptSealed                      // no chunk has come during it
	attemptStarted                     // one has
)

// An attempt is one envelope with one token, however many messages carry it.
type attempt struct {
	state attemptState
	seal  Seal
	token *carriers
	// under is the view that the call's recipient was last verified under.
	under *Snapshot
	// unsettled counts its messages that may have spent the token: all but those that a gateway said did not.
	unsettled int
	fault     error // the latest
}

// seal verifies the recipient once more, and seals a new envelope to it.
func (c *Call) seal(now Time, action question.Seal) {
	c.verifyRecipient(now, 0, c.seat.recipient.Bundle(), func(now Time) {
		if c.token.state != noToken && !Listed(c.token.Token, c.device.manifest) {
			c.token.state = noToken
			c.NoToken(now, question.Fault{Superseded: true})
			return
		}
		c.sealEnvelope(now.Wall, action)
	})
}

func (c *Call) sealEnvelope(at time.Time, action question.Seal) {
	paying, _ := token.Parse(c.token.Bytes) // The wallet gives only tokens that it has parsed.
	release := c.seat.recipient.Measurement()
	if !c.seat.sealed.serves(release) {
		c.newSecret()
	}
	if t := c.seat.turn; t != nil {
		c.question.Request.Chat = t.secretFor(release)
	}
	var err error
	c.enqueue(Compute(func() {
		request := c.question.Request
		if request.Part = nil; action.WithPart {
			request.Part = c.makePart()
		}
		if request.History = nil; action.WithHistory {
			request.History = c.sealHistory()
		}
		_, err = c.seat.sealed.Seal(c.seat.recipient, paying, request, at)
	}), step(func(now Time) {
		if err != nil {
			c.fail(now, 0, c.seatFault(err))
			return
		}
		c.endAttempt(c.attempt.fault)
		c.token.state = tokenSealed
		c.machine.Sealed()

		to, under := c.seat.recipient, c.attempt.under
		tree := under.verified.Checkpoint()
		c.attempt = attempt{state: attemptSealed, token: c.token.carriers, under: under, seal: Seal{
			Attempt: c.machine.Attempts(), Seat: c.seat.seating.Seat, Measurement: to.Measurement(), KeyID: to.KeyID(),
			Size: tree.Size, Root: tree.Root, LiveSeats: int(c.seat.seating.Live),
			Token: c.token.Bytes, TokenDigest: paying.Digest(), At: at,
		}}
		c.notify(c.attempt.seal)
		s, e := c.seat.sealed, c.seat.exposure
		s.seals = append(s.seals, sealing{to.KeyID(), to, under.stored, at})
		s.releases, e.releases = putLast(s.releases, release), putLast(e.releases, release)
		if c.question.Named {
			c.enqueue(s.keep(c.seat.seating))
		}
	}))
}

func (c *Call) newSecret() { c.seat.sealed = &secret{Question: seal.NewQuestion(c.seat.number())} }

// makePart seals the stretch of the body that travels apart, once for each seat.
func (c *Call) makePart() *seal.Part {
	request := &c.question.Request
	if request.Part == nil {
		request.Part, _ = seal.NewPart(c.seat.number(), c.prepared.span) // It fails only over envelope.MaxPart.
	}
	return request.Part
}

// endAttempt reports the outcome of the present attempt, if it has not been reported.
func (c *Call) endAttempt(err error) {
	a := &c.attempt
	if a.state == noAttempt {
		return
	}
	if err == nil && !c.Whole() {
		err = c.Reason()
	}
	c.notify(Outcome{Seal: a.seal, Started: a.state == attemptStarted, Unspent: a.unsettled == 0, Unsent: firstLeft(a.token.copies).IsZero(), Err: err})
	a.state = noAttempt
}

// restart forgets an answer of which the app has seen nothing.
func (c *Call) restart(now Time, action question.Restart) {
	if c.device.gate(now, c.seat.exposure) == question.Revoked {
		c.prepared.stopUpload()
		c.question.Request.Part, c.question.Request.History, c.seat.exposure, action.NewSecret = nil, nil, new(exposure), true
	}
	// A killed app's envelope may still be on its way, so for a short while a recall keeps its secret.
	recall := c.question.Recall
	if action.NewSecret || c.seat.sealed == nil || recall != nil && !within(timing.SealAge, recall.Sealed, now) {
		c.newSecret()
	}
	c.seat.sealed.Restart()
	c.answer, c.question.Recall, c.seat.sealed.paying = newAnswer(), nil, nil
	if recall != nil {
		s := question.Seating{PartSize: len(c.prepared.span)}
		c.continueChat(&s, func(Time) { c.machine.Divided(s.History, s.PartSize) })
	}
}

// A Destination says where a question went, and what had been verified when the envelope that its node opened was sealed.
// Recipient is nil if an earlier call sealed that.
type Destination struct {
	Seating         draw.Seating
	Draws, Attempts int
	Recipient       *view.Recipient
	View            []byte // as the device stores it
	SealedAt        time.Time
}

// Destination is for a call whose answer has begun.
func (c *Call) Destination() Destination {
	s := c.seat.sealed.last()
	return Destination{c.seat.seating, c.seat.draws, c.machine.Attempts(), s.to, s.view, s.at}
}
