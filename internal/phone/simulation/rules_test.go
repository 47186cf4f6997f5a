package simulation

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/verify/attest"
)

// This file holds the app's questions, and the rules that each must keep.

const deadline = 30 * time.Second

func (s *story) require(holds bool, otherwise string) {
	if !holds {
		s.broken = cmp.Or(s.broken, otherwise)
	}
}

// stock fills or empties the wallet, and returns the budget.
func (s *story) stock(full bool) (funds int) {
	s.lacksTokens = !full
	s.change(func(st *device.State) {
		if funds, st.Wallet.Tokens = st.Draws.Funds(), nil; full {
			st.Wallet = device.Wallet{Tokens: slices.Repeat(tokens(), 12), Used: 1}
		}
		for _, p := range st.Draws.Others {
			funds = min(funds, draw.MaxBudget-int(max(p.Debt, st.Draws.Debt)))
		}
	})
	return funds
}

func (s *story) works(region string) bool {
	return s.conditions[region] == well || s.conditions[region].lacksIssuers() && !s.lacksTokens
}

func (s *story) answers(seat uint32, model string, at time.Time) bool {
	return s.allows(seat, model, at) && !s.dead[seat] && s.works(s.poolOf(seat).Region) && slices.Contains(s.allowed, s.poolOf(seat).Region)
}

// prospects reports whether some allowed pool works, and lists no dead seat but the chat's own.
func (s *story) prospects(c *chat, at time.Time) bool {
	m := s.Log.Manifest()
	for _, p := range s.table.Pools {
		if p.Models[0] != c.model || !slices.Contains(s.allowed, p.Region) || s.spare(p, at) < 0 || !s.works(p.Region) {
			continue
		}
		sound := true
		for seat := range p.Under(m, at).LiveSeats(m) {
			sound = sound && (!s.dead[uint32(seat)] || !c.used.IsZero() && uint32(seat) == c.seat)
		}
		if sound {
			return true
		}
	}
	return false
}

// drewDead reports whether a call has drawn a seat that is dead and still listed. Nothing could have told the phone.
func (s *story) drewDead(draws []client.Draw) bool {
	return !s.noExcuses && slices.ContainsFunc(draws, func(d client.Draw) bool {
		return s.dead[d.Seat] && d.Kind != call.LaterTurn && d.Kind != call.Remembered
	})
}

// firstChoice names the pool that a model's ties belong to.
func (s *story) firstChoice(model string) string {
	for _, region := range s.allowed {
		for _, p := range s.table.Pools {
			if p.Region == region && p.Models[0] == model {
				return p.Name
			}
		}
	}
	return ""
}

func (s *story) openChat() {
	s.opened++
	c := &chat{name: fmt.Sprint("chat ", s.opened), model: s.model(), began: s.now()}
	funds, drawn := s.stock(s.dice.IntN(12) > 0), len(s.draws)
	code, owed := s.turn(c, funds)
	s.require(code == "" || !owed, "a new chat failed beside a sound pool")
	// Any other draw may be from a view in which the model had another first choice.
	if !c.used.IsZero() && (!s.swapped || s.draws[drawn].Kind == call.Free) {
		s.chats = append(s.chats, c)
	}
	if code == "" && !s.everHadFault {
		s.checkStatus(s.poolOf(c.seat).Region)
	}
}

// goOn has a chat take a turn, and if that fails another after ten minutes.
func (s *story) goOn() {
	s.chats = slices.DeleteFunc(s.chats, func(c *chat) bool {
		return s.now().Sub(c.used) > draw.TieIdle-5*time.Minute || s.now().Sub(c.began) > draw.TieLife/2
	})
	back, full, restarts := pick(s.dice, 1, 1, 2), s.dice.IntN(20) > 0 && !s.drained, s.dice.IntN(2) == 0
	if len(s.chats) == 0 {
		return
	}
	c := s.chats[max(len(s.chats)-back, 0)]
	funds, before, began := s.stock(full), *c, s.now()
	code, owed := s.turn(c, funds)
	s.require(code == "" || !owed, "an open chat that could pay failed beside a sound pool")
	if code == "" || !s.prospects(c, began) || !s.undisturbed || !full || c.moves != before.moves {
		return
	}
	s.pause()
	if s.slept += draw.OverdraftAfter; restarts {
		s.restart()
	}
	code, owed = s.turn(c, min(s.stock(true)-draw.MinBudget, draw.Unit))
	s.require(code == "" || !owed, "an open chat is stranded after ten minutes")
}

// turn asks, with any trouble of the phone's own, and checks the draws and the error.
// It reports whether an answer was owed to a chat that could spend the given funds.
func (s *story) turn(c *chat, funds int) (_ blindlot.Code, owed bool) {
	before, began, drawn := *c, s.now(), len(s.draws)
	isOwed := func(at time.Time) bool {
		canPay := funds >= draw.Unit && before.moves < draw.MaxMoves && !s.drewDead(s.draws[drawn:])
		return s.prospects(&before, at) && canPay || !before.used.IsZero() && s.answers(before.seat, c.model, at)
	}
	ctx, cancel := context.WithCancel(blindlot.WithChat(blindlot.WithModel(context.Background(), c.model), c.name))
	defer cancel()
	limit := pick(s.dice, 0, deadline)
	if !s.prospects(c, began) && !isOwed(began) {
		limit = deadline / 5 // Calls that must fail would take most of a run's time.
	}
	if limit > 0 {
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	s.note("%s asks %s with deadline %v, funds %d, tokens %v", c.name, c.model, limit, funds, !s.lacksTokens)
	words := fmt.Sprint("question ", len(s.lines))
	calm := s.disturb()
	var err error
	s.await(func() {
		var a *blindlot.Answer
		if a, err = s.client.Ask(ctx, []byte(words)); err == nil && string(a.Body) != words {
			panic("another question's answer")
		}
	})
	hadSignal := s.noSignal.IsZero()
	calm()
	s.note("  ends with %v", err)

	// A change of shift during the call leaves either outcome right.
	throughout := func(holds func(time.Time) bool) bool { return holds(began.Add(-3*cosignEvery)) && holds(s.now()) }
	s.checkDraws(c, s.draws[drawn:], throughout)
	code := blindlot.CodeOf(err)
	if err != nil {
		s.failures++
		s.checkError(code, hadSignal)
	}
	return code, s.undisturbed && throughout(isOwed)
}

// disturb may give the next call trouble of the phone's own, until calm is called. A sleep is no excuse for a failure.
func (s *story) disturb() (calm func()) {
	kind, span := s.dice.IntN(8), time.Duration(s.dice.Int64N(int64(20*time.Second)))
	s.undisturbed = true
	if s.lacksTokens && kind >= 5 {
		s.noSignIn, s.signInHangs, s.undisturbed = time.Now().Add(span), kind == 5, false
		s.note("  the sign-in is down for %v, silent %v", span, s.signInHangs)
	}
	timer := time.AfterFunc(time.Duration(s.dice.Int64N(int64(pick(s.dice, 3*s.trip, 4*time.Second)))), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		switch kind {
		case 0:
			s.note("  the phone sleeps for %v", 10*span)
			s.slept += 10 * span
		case 1:
			s.note("  the phone has no signal for %v", span/2)
			s.noSignal, s.undisturbed = time.Now().Add(span/2), false
		}
	})
	return func() {
		timer.Stop()
		s.noSignal, s.noSignIn = time.Time{}, time.Time{}
	}
}

func (s *story) checkDraws(c *chat, draws []client.Draw, throughout func(func(time.Time) bool) bool) {
	var left []string // pools that the call has found dead
	for i, d := range draws {
		from, to := s.poolOf(c.seat), s.poolOf(d.Seat)
		if d.Kind == client.Paid {
			c.moves++
			barred := !throughout(func(at time.Time) bool { return s.allows(c.seat, c.model, at) }) || !slices.Contains(s.allowed, from.Region)
			startingCold := s.conditions[from.Region] == deadNodes && throughout(func(at time.Time) bool { return s.spare(from, at) == 0 })
			if !barred && !s.works(from.Region) && !s.dead[c.seat] {
				left = append(left, from.Name)
			}
			offShift := throughout(func(at time.Time) bool { return !from.At(at).Roster.Has(attest.Seat(c.seat)) })
			s.require(!throughout(func(at time.Time) bool { return s.answers(c.seat, c.model, at) }), "a redraw was spent to leave a sound seat")
			s.require(!slices.Contains(left, to.Name) && (!startingCold || to.Name != from.Name), "a redraw was spent in a dead pool")
			forTokens := s.lacksTokens && !barred && !s.dead[c.seat] && s.conditions[from.Region].lacksIssuers()
			s.require(!forTokens || !s.conditions[to.Region].lacksIssuers(), "a redraw was spent to go from one region without issuers to another")
			s.require(draws[i-1].Kind != call.Prepared || !offShift || s.movedSeat || s.swapped, "a redraw was spent for a held draw that went off shift")
			s.require(c.moves <= draw.MaxMoves || barred && c.moves <= 2*draw.MaxMoves, "a chat met too many seats")
		} else {
			s.require(c.used.IsZero() || d.Seat == c.seat, "a chat changed its seat for nothing")
		}
		c.seat, c.used = d.Seat, s.now()
	}
}

func (s *story) checkError(code blindlot.Code, hadSignal bool) {
	answering := slices.ContainsFunc(s.allowed, func(region string) bool { return s.conditions[region].givesViews() })
	s.require(code != blindlot.Offline || !answering || !hadSignal, "the user was told to check the internet while a server answers")
	s.require(code != blindlot.SteeringSuspected || s.failures >= draw.AlarmRun, "steering was suspected with no cause")
}

func (s *story) checkStatus(region string) {
	var want int
	var status blindlot.Status
	s.change(func(st *device.State) { want = wallet.Usable(&st.Wallet, s.Log.Manifest(), homeOf(region)) })
	s.await(func() { status = must(s.client.Status()) })
	s.require(status.Tokens == want, "Status counts another region's tokens")
}

func (s *story) checkBounds() {
	draws := slices.DeleteFunc(s.draws, func(d client.Draw) bool { return d.Kind == call.Remembered || d.Kind == call.LaterTurn })
	s.require(len(draws) <= 8+s.opened*33/32, "the chats made too many draws")
	for region := range s.contacted {
		s.require(slices.Contains(s.allowed, region), "the phone contacted a region that the app does not allow")
	}
}

// pressAndStop has the user press a button with fixed words in unnamed chats, and stop each at once.
func (s *story) pressAndStop() {
	model := s.model()
	s.note("the user presses a button for %s, and stops it", model)
	for range draw.MaxMoves + 2 {
		s.opened++
		s.stock(true)
		ctx, cancel := context.WithCancel(context.Background())
		s.stopAtSeal = cancel
		timer := time.AfterFunc(time.Second, cancel)
		body := fmt.Sprintf(`{"model":%q,"messages":[{"role":"system","content":"results %d"},{"role":"user","content":"Explain"}]}`, model, s.opened)
		var told string
		s.await(func() {
			resp, err := s.client.RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodPost, "https://blindlot/v1/chat/completions", strings.NewReader(body))))
			if told = fmt.Sprint(err); err == nil {
				defer resp.Body.Close()
				reply, _ := io.ReadAll(resp.Body)
				told = string(reply)
			}
		})
		timer.Stop()
		cancel()
		s.require(!strings.Contains(told, string(blindlot.SteeringSuspected)) || s.failures >= draw.AlarmRun, "steering was suspected for the user's own stops")
	}
}
