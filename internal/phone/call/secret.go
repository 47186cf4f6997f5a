package call

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp/framed"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

// A secret is a question's at one seat. All its envelopes there carry the same one, so that the question runs once
// even if the seat changes its key or its node. Any node that has opened one of them can write the answer.
type secret struct {
	*seal.Question
	// seals has each envelope's recipient. The last is the one that an answer's details name.
	seals    []sealing
	releases []attested.Measurement // of those, and of any earlier call's
	// paying holds the messages that may have started an answer, or may yet.
	paying []*Request
	// inherited says that an earlier call sealed it. useless says that the seat has since refused a paid envelope, as a node
	// of v0.7 does while it holds the end of an answer and not its start.
	inherited, useless bool
}

// A sealing is what had been verified when an envelope was sealed. That of an earlier call has only its key.
type sealing struct {
	key  attested.KeyID
	to   *view.Recipient
	view []byte // as the device stores it
	at   time.Time
}

// Seals is what a later call must know of a named answer's envelopes. It has at least one release.
type Seals struct {
	KeyID    attested.KeyID         `json:"key_id"` // that the stored receipt is for
	Releases []attested.Measurement `json:"releases"`
	Moves    uint8                  `json:"moves"` // that the question has paid for
}

// A Recall is what an earlier call has stored of a named answer.
type Recall struct {
	device.Answer
	Seals
	Seat, Live uint32
}

func (r *Recall) pick() draw.Pick {
	return draw.Pick{Seat: r.Seat, Live: r.Live, Release: r.Releases[len(r.Releases)-1]}
}

func (r *Recall) takeUp() *secret {
	q := seal.TakeUp(attested.Seat(r.Seat), layout.Secret(r.Secret), r.Counter)
	return &secret{Question: q, seals: []sealing{{key: r.KeyID}}, releases: slices.Clone(r.Releases), inherited: true}
}

// serves reports whether the next envelope, to a release, should keep the secret. Another release gets it only while
// the last may be running the question, since a node of v0.7 does not say which envelope it has opened.
func (s *secret) serves(release attested.Measurement) bool {
	return s != nil && !s.useless && (len(s.releases) == 0 || slices.Contains(s.releases, release) || len(s.paying) > 0 || s.inherited)
}

// opened makes the seal that an answer's head names the last, and reports whether that is a change.
// known is false if the call cannot tell which release has written the answer.
func (s *secret) opened(head framed.Fields) (changed, known bool) {
	key := layout.DecodeField(head.Get(layout.KeyField))
	if len(key) != len(attested.KeyID{}) {
		return false, len(s.releases) <= 1
	}
	for i, named := range slices.Backward(s.seals) {
		if named.key == attested.KeyID(key) {
			changed, s.seals = i < len(s.seals)-1, s.seals[:i+1]
			return changed, true
		}
	}
	return false, false
}

// keep returns the action that stores the secret of a named answer.
func (s *secret) keep(at draw.Seating) KeepAnswer {
	secret, counter := s.Secret()
	return KeepAnswer{device.Answer{Secret: secret[:], Counter: counter}, Seals{s.last().key, s.releases, at.Moves}}
}

func (s *secret) last() sealing {
	if s == nil || len(s.seals) == 0 {
		return sealing{}
	}
	return s.seals[len(s.seals)-1]
}

// paidAt returns since when a node may hold the answer to one of this call's envelopes, or zero. s may be nil.
func (s *secret) paidAt() time.Time {
	if s == nil {
		return time.Time{}
	}
	return firstLeft(s.paying)
}
