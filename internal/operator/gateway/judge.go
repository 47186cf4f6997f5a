package gateway

import (
	"errors"
	"net/http"
	"strings"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/exchange/replies"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
)

var (
	errNoSuchPath = problem.New(problem.NotFound, "the gateway serves no such method and path")
	errExpect     = problem.New(problem.Malformed, "an encapsulated request cannot expect 100-continue")

	// seatDownReply is made beforehand, as a bundle's reply is, so that the two take a gateway equally long.
	seatDownReply = exchange.Refusal(errSeatDown, true)

	// errWaiting says that the request will be judged again, once a wait is over.
	errWaiting = errors.New("gateway: the request waits")
)

// judge acts on the request, if enough of it has come.
func (q *request) judge() {
	head, content := &q.in.decoder.Request, q.in.pending.B[nodestate.DigestSize:]
	var act func(*request, []byte) error
	var needs int
	switch head.Path {
	case exchange.BundlePath:
		act, needs = serveBundle, 5 // one byte more than the seat, which shows a request that is too long
	case exchange.AskPath:
		act, needs = startAsk, envelope.HeaderSize
	case exchange.MessagePath:
		act, needs = startMessage, messageHeaders
	case exchange.PartPath:
		act, needs = startPart, envelope.PartHeaderSize
	case exchange.LogSizePath:
		act = serveLogSize
	case exchange.RoomPath:
		act = serveRoom
	}
	switch {
	case strings.EqualFold(head.Header.Get("expect"), "100-continue"):
		q.refuse(errExpect)
	case act == nil || head.Method != http.MethodPost:
		q.refuse(errNoSuchPath)
	case !q.whole && len(content) < needs:
	case !q.whole && head.Path == exchange.MessagePath && q.in.received <= freeBytes:
		// An upload that is cut short after the spend has cost its token. So one that needs no room is first taken whole.
	default:
		if err := act(q, content); err != nil && !errors.Is(err, errWaiting) {
			q.refuse(err)
		}
	}
}

// reach returns the seat's node, which may be starting or stopping. It never waits for one: a
// relay can send a phone's request again and again, and the manifest tells it which seats are
// down when, so the time of a reply must not show whether this seat is.
func (q *request) reach(number attest.Seat) (*node, error) {
	q.seat = q.loop().seats.get(number)
	if q.seat == nil {
		return nil, errSeatDown
	}
	n := q.seat.connected()
	if n == nil {
		q.seat.hasten()
		n = q.seat.formers.connected()
	}
	if n == nil {
		return nil, errSeatDown
	}
	return n, nil
}

func serveBundle(q *request, content []byte) error {
	number, err := replies.ParseSeat(content)
	if err != nil {
		return err
	}
	switch n, err := q.reach(number); {
	case err == nil && n.Serving:
		q.reply(n.bundleReply)
		q.loop().bundles.Inc()
	case q.loop().seats.poolOf(number).coldStart.underWay.Load(), q.loop().seats.doubtsItself():
		q.reply(coldStartReply)
		q.loop().outcomes.Refused(errSeatDown)
	default:
		q.reply(seatDownReply)
		q.loop().outcomes.Refused(errSeatDown)
	}
	return nil
}

// serveLogSize gives a phone a second opinion of its view, which its relay cannot forge.
func serveLogSize(q *request, _ []byte) error {
	m, size := q.loop().keys.manifest()
	if m == nil {
		return errNoView
	}
	q.reply(replies.LogSize(size))
	return nil
}
