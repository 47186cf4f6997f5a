package scenario

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// These tests show known issues of the draw, and are expected to fail. journal/bugs says why each is open.

// The bound is that of TestAVictimAtTheFloorKeepsNearItsShare, whose chats come minutes apart.
func burstAtTheFloor(t *testing.T, oldView bool) {
	simulateChats(t, 15, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.SetSeats(manifest.Out, aboveTheFloor...)
		if oldView {
			stopTheLog(f)
			time.Sleep(time.Minute)
		}
		err := victimKeepsItsShare(p, f, func(*phone, *fabrictest.Fabric, int, bool) {})
		known.Issue(t, err != nil, "%v", err)
	})
}

func TestKnownIssueABurstOfChatsAtTheFloorExceedsItsShare(t *testing.T) { burstAtTheFloor(t, false) }

func TestKnownIssueABurstOfChatsAtTheFloorExceedsItsShareUnderAnOldView(t *testing.T) {
	burstAtTheFloor(t, true)
}

func TestKnownIssueADrawnSeatCanBeMovedToALaterRelease(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		c := p.chat()
		before := c.mustSay("before")
		p.settle()
		restartSeat(f, before.Seat, time.Second)
		time.Sleep(time.Minute)
		after := c.mustSay("after")
		known.Issue(t, after.Measurement != before.Measurement, "the chat went from release %.8s to %.8s, which one seat runs", before.Measurement, after.Measurement)
	})
}

func TestKnownIssueTheStateConfirmsAGuessAtARecentQuestion(t *testing.T) {
	const guess = "Am I pregnant?"
	simulateChats(t, 20, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.chat().mustSay(guess)
		st := p.state()
		once := sha256.Sum256([]byte(guess))
		twice := sha256.Sum256(once[:])
		mac := hmac.New(sha256.New, st.Draws.Key[:])
		mac.Write(twice[:])
		known.Issue(t, bytes.Contains(st.Marshal(), mac.Sum(nil)[:8]), "a copy of the state confirms %q", guess)
	})
}

func TestKnownIssueChatsThatAreAlikeInAllButAnEditedAnswerSwapSeats(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		swapped := swappedSeats(p, func(int) string { return "One system message for all." })
		known.Issue(t, swapped > 0, "%d chats went on at another's seat", swapped)
	})
}

func TestKnownIssueAnUnnamedChatEndsTheRetryTieOfAnIdenticalOne(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		opening := says("user", "Hi")
		p.send(opening)
		p.settle()
		f.Engine = breakOff
		p.send(opening)
		p.settle()
		f.Engine = sayOK
		p.send(opening, says("assistant", "Very well."), says("user", "my knee"))
		p.send(opening)
		known.Issue(t, p.freeDraws() > 2, "two chats made %d draws", p.freeDraws())
	})
}

// An app that names its chats has no such limit: see TestANamedButtonWorksHoweverOftenItFails.
func TestKnownIssueAnUnnamedButtonThatKeepsFailingIsRefusedForADay(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = breakOff
		for n := range 9 {
			time.Sleep(11 * time.Minute)
			p.send(says("system", fmt.Sprint("results ", n)), says("user", "Explain them"))
			p.settle()
		}
		f.Engine = sayOK
		time.Sleep(time.Hour)
		err := p.send(says("system", "new results"), says("user", "Explain them"))
		known.Issue(t, blindlot.CodeOf(err) == blindlot.SameWords, "an hour after 9 failures, the button gets %v", err)
	})
}

func TestKnownIssueAWindowWithAChangingSystemMessageDrawsAgain(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.send(says("system", "It is 10:00."), says("user", "I feel dizzy"))
		p.send(says("system", "It is 10:01."), says("assistant", "Very well."), says("user", "and sick"))
		known.Issue(t, p.freeDraws() > 1, "one chat made %d draws", p.freeDraws())
	})
}

func TestKnownIssueARestoreOfEveryRecordRefillsTheBudget(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		backup := map[string][]byte{}
		for _, name := range []string{"state", "stamp"} {
			backup[name], _ = p.opts.Storage.Load(name)
		}
		p.emptyBudget()
		for name, data := range backup {
			p.opts.Storage.Save(name, data)
		}
		known.Issue(t, p.state().Draws.Budget > 0, "the restored storage has its redraws")
	})
}

func TestKnownIssueHonestOverloadRaisesTheAlarm(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Gateway = func(fabrictest.Request) error { return problem.Busy }
		var err error
		for n := range 8 {
			p.fillWallet()
			_, err = p.ask(fmt.Sprint(n))
		}
		known.Issue(t, blindlot.CodeOf(err) == blindlot.SteeringSuspected, "full nodes gave %v", err)
	})
}

// The phone cannot tell the next press from a retry of the stopped one, so each stop costs a redraw however many answers lie between.
func TestKnownIssueAnUnnamedButtonThatIsStoppedNowAndThenIsRefused(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var err error
		stops := 0
		for ; err == nil && stops < 12; stops++ {
			f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
				defer func() { <-ctx.Done() }()
				return sayOK(ctx, q, write)
			}
			p.pressAndStop(stops)
			f.Engine = sayOK
			time.Sleep(time.Hour)
			err = p.send(says("system", fmt.Sprint("new results ", stops)), says("user", "Explain them"))
			p.settle()
		}
		known.Issue(t, blindlot.CodeOf(err) == blindlot.SameWords, "an hour after stop %d, the button gets %v", stops, err)
	})
}

// The first try of the opening may have been another chat's, which waits for a second turn.
func TestKnownIssueAnUnnamedChatThatRetriedItsOpeningPaysToRepeatItsSecondTurn(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		opening := says("user", "I have a rash")
		second := []message{opening, says("assistant", "Very well."), says("user", "since Monday")}
		f.Engine = breakOff
		for _, request := range [][]message{{opening}, {opening}, second, second} {
			p.send(request...)
			p.settle()
			f.Engine = sayOK
		}
		known.Issue(t, p.count(client.Paid) > 0, "the chat paid for %d moves", p.count(client.Paid))
	})
}
