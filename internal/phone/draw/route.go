package draw

import "time"

// This file decides which tie a request belongs to. An unnamed chat request belongs to its sender's, whatever its words.
// Any other goes by its chat's name, and then by its being identical to an unanswered request of the same sender.
//
// Identical requests go to one seat, since either may be the other's retry. But under two names they are two chats,
// and that seat must read the later turns of only one. The first chat keeps the draw, and the others are Displaced.
// That is settled as each joins. Otherwise a seat could collect chats until one went on.

// A step is what a request must do to get its seat.
type step uint8

const (
	openChat step = iota // it has no tie, and makes a free draw
	retry                // it repeats the unanswered request of its tie
	goOn                 // it is a later turn of its tie's chat, or another request of its tie's sender
	share                // it opens a named chat with the words of its tie's request, and goes to that one's seat
	drawOwn              // it is a later turn of a Displaced chat, and makes that chat's free draw
)

// A route is where a request belongs.
type route struct {
	step step
	tie  *Tie // nil for openChat
	keys keys
}

func (s *State) route(c Content) route {
	k := s.keys(c)
	switch tie := s.find(k.holder, c.pool); {
	case tie == nil:
	case tie.Of == OfChat && s.repeats(tie, k):
		return route{retry, tie, k}
	case tie.Displaced:
		return route{drawOwn, tie, k}
	default:
		return route{goOn, tie, k}
	}
	var twin *Tie // Named chats may have asked the same at seats of their own. The first to have done so counts.
	for _, t := range s.Ties {
		if t.holds(k, c.pool) && (twin == nil || t.ID < twin.ID) {
			twin = t
		}
	}
	switch {
	case twin == nil:
		return route{openChat, nil, k}
	case c.named():
		return route{share, twin, k}
	default:
		return route{retry, twin, k}
	}
}

// holds reports whether a tie is that of an identical request.
func (t *Tie) holds(k keys, pool PoolID) bool {
	return t.Key == k.request && t.Of == OfRequest && t.Pool == pool && t.Sender.mayBe(k.sender)
}

// repeats reports whether a request is a retry of a chat's last. Once another chat has ended the request that
// they shared, a Displaced chat's retry makes its own draw, so a seat that is slow to fail does not get the opening back.
func (s *State) repeats(chat *Tie, k keys) bool {
	same := chat.Asked == k.request && chat.Sender.mayBe(k.sender)
	return same && (s.requestOf(chat) != nil || chat.Owed && !chat.Displaced)
}

// requestOf returns the tie of a chat's last request, or nil.
func (s *State) requestOf(chat *Tie) *Tie { return s.exactly(chat.Asked, chat.Request) }

// retake seats a recall. That is a retry at its answer's seat, even if the request was answered and its tie has ended.
// It is no new turn of its chat. To leave the seat it pays, or follows the chat or the sender that already has.
func (s *State) retake(r route, c Content, now time.Time) Seating {
	at, holder := *c.recalls, s.find(r.keys.holder, c.pool)
	at.Pool, at.Daily = c.pool, c.Daily()
	if holder != nil && holder.Seat == at.Seat {
		at = holder.Pick
	}
	q := Seating{Kind: Retry, content: c}
	if r.step != retry && !c.Daily() {
		r.tie = s.add(Tie{Of: OfRequest, Key: r.keys.request, Pick: at, Moves: c.moves, Claimed: c.named()}, now)
	}
	if r.tie != nil {
		q = s.seat(r, Retry, c, now)
	}
	if holder != nil {
		q.Tie, q.Continues = holder.ID, holder.Continued
	}
	if r.tie == nil || q.Seat != at.Seat {
		q.Pick = at
	}
	return q
}

// take seats a request whose step needs no draw.
func (s *State) take(r route, c Content, now time.Time) Seating {
	switch twin := r.tie; r.step {
	case goOn:
		return s.seat(r, Later, c, now)
	case share:
		r.tie = s.add(Tie{
			Of: OfChat, Key: r.keys.holder, Pick: twin.Pick, Moves: twin.Moves, Drawn: twin.Drawn, BarredSince: twin.BarredSince,
			Request: twin.ID, Asked: twin.Key, Displaced: twin.Claimed || !twin.Started.IsZero(),
		}, now)
		twin.Claimed = twin.Claimed || !r.tie.Displaced
		return s.seat(r, Retry, c, now)
	default:
		return s.seat(r, Retry, c, now)
	}
}

// open ties a request to its free draw.
func (s *State) open(r route, p Pick, toll Toll, kind Kind, c Content, now time.Time) Seating {
	tie := Tie{Of: OfRequest, Key: r.keys.request}
	switch {
	case c.Daily():
		tie = Tie{Of: OfSender, Key: r.keys.holder}
	case c.named():
		tie = Tie{Of: OfChat, Key: r.keys.holder}
	}
	tie.reseat(p, 0)
	s.earn(tie.Account(), toll, now)
	r.tie = s.add(tie, now)
	return s.seat(r, kind, c, now)
}

// seat records that a request is in flight under its route's tie.
func (s *State) seat(r route, kind Kind, c Content, now time.Time) Seating {
	tie := r.tie
	q := Seating{Kind: kind, Tie: tie.ID, request: tie.ID, content: c, FailingSince: tie.FailingSince, Warned: kind != Retry && s.In(tie.Account()).Alarm.Wary()}
	if tie.Of == OfChat {
		request := s.ask(tie, r.keys, kind == Later, now)
		request.Sender, q.request = r.keys.sender, request.ID
		s.use(request, now, now)
	}
	tie.Sender = r.keys.sender
	s.use(tie, now, now)
	q.Pick, q.Moves, q.Continues = tie.Pick, tie.Moves, tie.Continued
	return q
}

// ask makes a request its chat's last, and returns the request's own tie.
func (s *State) ask(chat *Tie, k keys, later bool, now time.Time) *Tie {
	request := s.requestOf(chat)
	if later {
		// The user has gone on, so the earlier request is over, for all chats that shared it. A bad seat could otherwise
		// break off its answer to an opening that all chats have, or never end it, and so keep them all.
		s.drop(func(t *Tie) bool { return t == request && t.Claimed })
		request, chat.Continued, chat.Displaced = nil, true, false
	}
	switch {
	case request == nil:
		request = s.add(Tie{Of: OfRequest, Key: k.request, Pick: chat.Pick, Moves: chat.Moves, Drawn: chat.Drawn, Claimed: true}, now)
	case request.Moves > chat.Moves: // Another chat has paid to move the request while this one was on the shelf.
		chat.reseat(request.Pick, request.Moves)
	}
	chat.Request, chat.Asked, chat.Owed = request.ID, request.Key, true
	return request
}

// restore puts back the tie of a request that has lost it while it was in flight, as when an identical one was answered.
func (s *State) restore(q Seating, k keys, now time.Time) *Tie {
	return s.add(Tie{ID: q.request, Of: OfRequest, Key: k.request, Sender: k.sender, Pick: q.Pick, Moves: q.Moves, Claimed: q.content.named()}, now)
}
