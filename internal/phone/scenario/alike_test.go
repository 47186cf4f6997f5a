package scenario

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/known"
)

// swappedSeats opens chats with the same words and edits their answers. It counts those whose second turn meets another seat.
func swappedSeats(p *phone, system func(chat int) string) (swapped int) {
	var (
		chats []*conversation
		seats []uint32
	)
	for n := range 6 {
		p.fillWallet()
		c := p.chat()
		c.messages = []message{says("system", system(n))}
		seats = append(seats, c.mustSay("Explain my results").Seat)
		c.messages[2] = says("assistant", fmt.Sprint("What the app made of answer ", n))
		chats = append(chats, c)
	}
	for n, c := range chats {
		p.fillWallet()
		if c.mustSay(fmt.Sprint("And number ", n)).Seat != seats[n] {
			swapped++
		}
	}
	return swapped
}

func TestChatsThatOpenAlikeAreKnownByTheirSystemMessages(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		if swapped := swappedSeats(p, func(n int) string { return fmt.Sprint("The results of patient ", n) }); swapped > 0 {
			t.Errorf("%d chats went on at another's seat", swapped)
		}
	})
}

// A habit is what an app puts around the newest question, and does not keep, and what it puts before each answer that it keeps.
type habit struct {
	before, after []message
	disclaimer    string
}

// draws holds chats of three turns that open alike and get unlike answers, and counts their draws.
func (h habit) draws(p *phone, f *fabrictest.Fabric, chats int) int {
	for n := range chats {
		history := []message{says("system", "Be kind.")}
		for turn, words := range []string{"Check my symptoms", fmt.Sprint("My secret is ", n), fmt.Sprint("And another is ", n)} {
			answer := fmt.Sprintf("%d%d is what I make of it, as far as anybody can tell from so far away", n, turn)
			f.Engine = func(_ context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
				return reply(q, write, answer)
			}
			p.fillWallet()
			if err := p.send(slices.Concat(history, h.before, []message{says("user", words)}, h.after)...); err != nil {
				p.t.Fatal(err)
			}
			p.settle()
			history = append(history, says("user", words), says("assistant", h.disclaimer+answer))
		}
	}
	return p.freeDraws()
}

func TestMessagesAroundAQuestionNeitherPartNorJoinChats(t *testing.T) {
	const disclaimer = "I am not a doctor. "
	empty, reminder := says("assistant", ""), says("user", "Remember: be brief, and name your sources.")
	for name, h := range map[string]habit{
		"an empty message":                  {after: []message{empty}},
		"a blank message and a disclaimer":  {after: []message{says("assistant", "\n")}, disclaimer: disclaimer},
		"a system message":                  {after: []message{says("system", "Be brief.")}},
		"a reminder":                        {after: []message{reminder}},
		"a reminder and an empty message":   {after: []message{reminder, empty}},
		"a record before, and a disclaimer": {before: []message{says("user", "The patient's record: no allergies.")}, disclaimer: disclaimer},
	} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				if draws := h.draws(p, f, 4); draws != 4 || p.count(client.Paid) > 0 {
					t.Errorf("4 chats made %d draws, and paid for %d", draws, p.count(client.Paid))
				}
			})
		})
	}
}

// The phone cannot tell a prefill from the start of an answer that the app wants continued, or an app's own call from the model's.
func TestKnownIssueMessagesThatTheAppWritesForTheAssistantPartOrJoinChats(t *testing.T) {
	call := message{"role": "assistant", "tool_calls": []message{{"id": "1", "type": "function", "function": message{"name": "record", "arguments": "{}"}}}}
	for name, after := range map[string][]message{
		"a prefill": {says("assistant", "Answer: ")},
		"a call":    {call, {"role": "tool", "tool_call_id": "1", "content": "no allergies"}},
	} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				draws := habit{after: after}.draws(p, f, 4)
				known.Issue(t, draws != 4, "4 chats made %d draws", draws)
			})
		})
	}
}

// journal/bugs/regenerated-turn-visits-old-seats.md says why this is left.
func TestKnownIssueARegeneratedSecondTurnGoesToChatsThatOpenedAlike(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		opening, answer := says("user", "Check my symptoms"), ""
		f.Engine = func(_ context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			return reply(q, write, answer)
		}
		for n := range 8 {
			p.fillWallet()
			answer = fmt.Sprint(n, " is what I make of it")
			p.send(opening)
			p.settle()
		}
		history, seats := []message{opening, says("assistant", answer), says("user", "since Monday")}, map[uint32]bool{}
		for range 8 {
			p.fillWallet()
			p.send(history...)
			p.settle()
			seats[p.seals[len(p.seals)-1].Seat] = true
		}
		known.Issue(t, len(seats) > 1, "one turn met %d seats", len(seats))
	})
}
