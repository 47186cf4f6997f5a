package scenario

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/exchange"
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

func TestKnownIssueTheStateConfirmsAGuessAtAnUnansweredQuestion(t *testing.T) {
	const guess = "Am I pregnant?"
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = breakOff
		p.ask(guess)
		st := p.state()
		question := sha256.Sum256([]byte(exchange.AskPath + "\x00" + guess))
		mac := hmac.New(sha256.New, st.Draws.Key[:])
		mac.Write(question[:])
		known.Issue(t, bytes.Contains(st.Marshal(), mac.Sum(nil)[:8]), "a copy of the state confirms %q", guess)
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
