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
			answer := answerOf(n, turn)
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

// A buttonApp opens all its chats with the same words.
type buttonApp struct{ *phone }

var buttonWords = says("user", "Check my symptoms")

// ask sends the button's words and any later messages, and returns the seat that gave the answer.
func (a *buttonApp) ask(answer string, later ...message) uint32 {
	return a.seatOf(answer, append([]message{buttonWords}, later...)...)
}

func (a *buttonApp) goOn(kept, words string) uint32 {
	return a.ask("Very well.", says("assistant", kept), says("user", words))
}

func TestARegeneratedSecondTurnKeepsItsSeat(t *testing.T) {
	for name, start := range map[string]string{
		"unlike answers":           "",
		"answers that start alike": "I would be glad to help you with your symptoms, and here is what I make of them so far. ",
	} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
				app := &buttonApp{phone: p}
				var seats []uint32
				answer := func(n int) string { return fmt.Sprint(start, n, " is the number") }
				for n := range 8 {
					seats = append(seats, app.ask(answer(n)))
				}
				for n := range 8 {
					if seat := app.goOn(answer(7), fmt.Sprint("for ", n/2, " days")); seat != seats[7] {
						t.Fatalf("try %d went to seat %d, and the chats drew %d", n, seat, seats)
					}
				}
				if seat := app.goOn(answer(3), "since Monday"); seat != seats[3] {
					t.Errorf("the fourth chat went on at seat %d, and the chats drew %d", seat, seats)
				}
				p.wantRedraws(0)
			})
		})
	}
}

// The app keeps one text in place of every answer, and a seat gives that text.
const keptText = "The answer was shown as a chart."

func TestASeatThatGivesWhatTheAppKeepsAttractsNoOtherChat(t *testing.T) {
	t.Run("that opens later", func(t *testing.T) {
		simulateChats(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
			app := &buttonApp{phone: p}
			app.ask(keptText)
			app.goOn(keptText, "one secret")
			if own := app.ask("an honest answer"); app.goOn(keptText, "another secret") != own {
				t.Error("the chat left its seat")
			}
		})
	})
	t.Run("once another has come back with that text", func(t *testing.T) {
		simulateChats(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
			app := &buttonApp{phone: p}
			app.ask("an honest answer")
			app.goOn(keptText, "one secret")
			own := app.ask("a second honest answer")
			app.ask(keptText)
			if app.goOn(keptText, "another secret"); app.goOn(keptText, "a third secret") != own {
				t.Error("the chat left its seat")
			}
		})
	})
}

// journal/bugs/regenerated-turn-visits-old-seats.md says why these two are left.
func TestKnownIssueASeatThatGivesWhatTheAppKeepsAttractsChatsThatOpenedEarlier(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		app := &buttonApp{phone: p}
		app.ask("an honest answer")
		bad := app.ask(keptText)
		app.goOn(keptText, "one secret")
		known.Issue(t, app.goOn(keptText, "another secret") == bad, "seat %d read both chats", bad)
	})
}

func TestKnownIssueARegeneratedSecondTurnGoesToChatsThatOpenedAlikeSince(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		app := &buttonApp{phone: p}
		app.ask("one answer")
		app.goOn("one answer", "since Monday")
		other := app.ask("another answer")
		known.Issue(t, app.goOn("one answer", "since Monday") == other, "the turn went to the other chat's seat")
	})
}

// seatOf sends a request, and returns the seat that gave the answer.
func (p *phone) seatOf(answer string, messages ...message) uint32 {
	p.fabric.Engine = func(_ context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
		return reply(q, write, answer)
	}
	p.fillWallet()
	if err := p.send(messages...); err != nil {
		p.t.Fatal(err)
	}
	p.settle()
	return p.seals[len(p.seals)-1].Seat
}

// answerOf has enough letters to be known by itself.
func answerOf(chat, turn int) string {
	return fmt.Sprintf("%d%d is what I make of it, as far as anybody can tell from so far away", chat, turn)
}

// journal/bugs/noted-chats-join-on-one-seat.md has the story.
func TestKnownIssueChatsWithAButtonAndNotesJoinOnOneSeat(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		histories, readers := make([][]message, 6), map[uint32]bool{}
		for turn := range 3 {
			clear(readers)
			for n, history := range histories {
				words := []string{"Check my symptoms", "Yes", fmt.Sprint("My secret is ", n)}[turn]
				noted := says("user", fmt.Sprintf("Notes: %d %d\n\n%s", n, turn, words))
				readers[p.seatOf(answerOf(n, turn), append(slices.Clip(history), noted)...)] = true
				histories[n] = append(history, says("user", words), says("assistant", answerOf(n, turn)))
			}
		}
		known.Issue(t, len(readers) <= 2, "the secrets of 6 chats went to %d seats", len(readers))
	})
}

func TestKnownIssueARegeneratedThirdTurnGoesToChatsThatBeganAlike(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		var history []message
		for n := range 6 {
			history = nil
			for turn, words := range []string{"Check my symptoms", "Yes"} {
				history = append(history, says("user", words))
				p.seatOf(answerOf(n, turn), history...)
				history = append(history, says("assistant", answerOf(n, turn)))
			}
		}
		readers := map[uint32]bool{}
		for range 6 {
			readers[p.seatOf("Very well.", append(slices.Clip(history), says("user", "My secret"))...)] = true
		}
		known.Issue(t, len(readers) > 1, "one turn met %d seats", len(readers))
	})
}

func TestKnownIssueAnExtraMessageOfTheUsersPartsAChatWhoseLastAnswerDoesNotComeBack(t *testing.T) {
	first, second := says("user", "I have had a rash since Monday"), says("user", "It has spread to my other arm")
	extra := says("user", "The patient's record: no allergies.")
	again := []message{first, says("assistant", answerOf(0, 0)), second, extra}
	for name, requests := range map[string][][]message{
		"a record, and a summary":            {{extra, first}, {first, says("assistant", "In short: wait."), extra, second}},
		"a reminder, and a regenerated turn": {{first, extra}, again, again},
	} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, 20, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
				for turn, request := range requests {
					p.seatOf(answerOf(0, turn), request...)
				}
				known.Issue(t, p.freeDraws() > 1, "one chat made %d draws", p.freeDraws())
			})
		})
	}
}
