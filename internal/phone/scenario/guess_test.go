package scenario

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/proxy"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/chat"
)

// A chat's secret shows in cached_tokens and in the time, so whoever gets it at a shared proxy knows that a guess was right.

// A guessedProxy's model gives every question the same answer.
type guessedProxy struct {
	*phone
	in *inbox
	// took is how long the last request lasted.
	took time.Duration
}

// A sender is all that a request holds besides its messages.
type sender struct {
	header    http.Header
	fields    message
	responses bool
}

const shortAnswer = "Rest."

var longAnswer = strings.Repeat("Rest, and drink water. ", 20)

func simulateGuesses(t *testing.T, answer string, test func(*testing.T, *guessedProxy)) {
	simulateChats(t, 1, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = fabrictest.AtOnce(func(_ context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			q.Reply.Header = bhttp.Fields{{Name: "content-type", Value: chat.StreamType}}
			return write(fmt.Sprintf(`data: {"choices":[{"index":0,"delta":{"content":%q},"finish_reason":"stop"}]}`, answer) + "\n\ndata: [DONE]\n\n")
		})
		f.Intercept = func(*http.Request) (*http.Response, error) {
			time.Sleep(longTrip)
			return nil, nil
		}
		test(t, &guessedProxy{phone: p, in: watchEngine(f)})
	})
}

// secretOf sends a chat whose messages are the user's and the assistant's in turn, and returns the secret that it got.
func (p *guessedProxy) secretOf(from sender, texts ...string) [32]byte {
	p.t.Helper()
	var messages []message
	for i, text := range texts {
		messages = append(messages, says([]string{"user", "assistant"}[i%2], text))
	}
	path, request := chat.Path, message{"stream": true, "messages": messages}
	if from.responses {
		path, request = "/v1/responses", message{"stream": true, "input": messages}
	}
	maps.Copy(request, from.fields)
	body, _ := json.Marshal(request)
	ctx := context.WithValue(p.t.Context(), http.LocalAddrContextKey, new(net.UnixAddr))
	req, got := httptest.NewRequestWithContext(ctx, http.MethodPost, "http://localhost"+path, bytes.NewReader(body)), httptest.NewRecorder()
	maps.Copy(req.Header, from.header)
	p.fillWallet()
	began := time.Now()
	proxy.Handler(p.Client, proxy.Options{}).ServeHTTP(got, req)
	p.took = time.Since(began)
	p.settle()
	asked := p.in.take()
	if got.Code != http.StatusOK || len(asked) != 1 || strings.Contains(fmt.Sprintf("%s %v", asked[0].Body, asked[0].Head), "ann") {
		p.t.Fatalf("the model was asked %d times, or told the user's name: %s", len(asked), got.Body)
	}
	return asked[0].Chat
}

func TestARightGuessByAnotherCallerLooksLikeAWrongOne(t *testing.T) {
	senders := map[string]func(name string) sender{}
	for _, field := range []string{"user", "safety_identifier", "prompt_cache_key", "cache_salt"} {
		senders[field] = func(name string) sender { return sender{fields: message{field: name}} }
		senders[field+" of a response"] = func(name string) sender { return sender{fields: message{field: name}, responses: true} }
	}
	for _, header := range []string{"Authorization", "Api-Key", "X-Api-Key", "Openai-Organization", "Openai-Project", blindlot.ChatHeader} {
		senders[header] = func(name string) sender { return sender{header: http.Header{header: {name}}} }
	}
	senders["user, under one chat's name"] = func(name string) sender {
		return sender{header: http.Header{blindlot.ChatHeader: {"1"}}, fields: message{"user": name}}
	}
	for by, as := range senders {
		t.Run(by, func(t *testing.T) {
			simulateGuesses(t, longAnswer, func(t *testing.T, p *guessedProxy) {
				owners := p.secretOf(as("ann"), "I have measles")
				if p.secretOf(as("bob"), "I have measles", longAnswer, "and?") == owners || p.took < 2*longTrip {
					t.Errorf("the stranger got the secret, or saved a round trip: %v", p.took)
				}
				if p.secretOf(as("ann"), "I have measles", longAnswer, "and?") != owners || p.took >= 2*longTrip {
					t.Errorf("the owner lost the secret, or a round trip: %v", p.took)
				}
			})
		})
	}
}

func TestUsersWhomNothingTellsApartCannotTryGuessAfterGuess(t *testing.T) {
	for name, tc := range map[string]struct {
		answer string
		from   sender
	}{
		"a short answer":   {shortAnswer, sender{}},
		"a guessable name": {shortAnswer, sender{header: http.Header{blindlot.ChatHeader: {"1"}}}},
		"temperature 0":    {longAnswer, sender{fields: message{"temperature": 0}}},
		"a seed":           {longAnswer, sender{fields: message{"seed": 7}}},
		"one candidate":    {longAnswer, sender{fields: message{"top_k": 1}}},
		"a form to fill":   {longAnswer, sender{fields: message{"response_format": message{"type": "json_object"}}}},
	} {
		for ownTurns := 1; ownTurns <= 2; ownTurns++ {
			for turns := ownTurns; turns <= ownTurns+2; turns++ {
				t.Run(fmt.Sprintf("%s, %d turns guessed with %d", name, ownTurns, turns), func(t *testing.T) {
					simulateGuesses(t, tc.answer, func(t *testing.T, p *guessedProxy) {
						ask := func(illness string, turns int) [32]byte {
							texts := []string{"I have " + illness, tc.answer, "yes", tc.answer, "no", tc.answer, "why?"}
							return p.secretOf(tc.from, texts[:2*turns-1]...)
						}
						owners := ask("measles", 1)
						if ownTurns == 2 && ask("measles", 2) != owners {
							t.Fatal("the owner lost the secret")
						}
						for _, guess := range []string{"mumps", "measles"} {
							if ask(guess, turns) == owners {
								t.Errorf("the guess %q got the secret", guess)
							}
						}
					})
				})
			}
		}
	}
}

// A stranger who gets nothing for a guess may yet look whether it has counted as wrong, by a chat of their own.
func TestAGuessThatGetsNoSecretCountsAsWrongEvenIfItsOpeningIsRight(t *testing.T) {
	simulateGuesses(t, longAnswer, func(t *testing.T, p *guessedProxy) {
		cold := sender{fields: message{"temperature": 0}}
		p.secretOf(sender{}, "I have measles")
		for i, guess := range []string{"I have mumps", "I have measles"} {
			opening := fmt.Sprint("Hello ", i)
			canary := p.secretOf(cold, opening)
			p.secretOf(cold, guess, "Anything.", "and?")
			if p.secretOf(cold, opening, longAnswer, "and?") == canary {
				t.Errorf("the guess %q did not count", guess)
			}
		}
	})
}

// An SDK may make a cache key for each run, so users with only that to tell them apart are one sender.
func TestNoGuessAtAnUnnamedChatChangesWhichSeatAnswers(t *testing.T) {
	for _, field := range []string{"user", "prompt_cache_key"} {
		t.Run(field, func(t *testing.T) {
			simulateChats(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
				owner := p.unnamedChat()
				owner.options = message{field: "ann"}
				owner.mustSay("I have measles")
				guess := func(illness string) uint32 {
					c := p.unnamedChat()
					c.options, c.messages = message{field: "bob"}, []message{says("user", "I have "+illness), says("assistant", "Very well.")}
					return c.mustSay("and?").Seat
				}
				if guess("mumps") != guess("measles") {
					t.Error("the right guess went to another seat than the wrong one")
				}
			})
		})
	}
}

// guessAtNamedChat reports whether a stranger's right guess at a named chat's opening, after wrong ones, goes to that chat's seat.
func guessAtNamedChat(t *testing.T, stopped bool) (shared bool) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = fabrictest.AtOnce(func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			return errors.Join(sayOK(ctx, q, write), sleep.For(ctx, 10*time.Second))
		})
		seatOf := func(user, illness string, stop bool) uint32 {
			p.fillWallet()
			defer p.settle()
			body := chatOf(fmt.Sprintf(`, "stream": true, "user": %q`, user), "I have "+illness)
			req, _ := http.NewRequestWithContext(blindlot.WithChat(t.Context(), rand.Text()), http.MethodPost, chat.Path, bytes.NewReader(body))
			resp, err := p.RoundTrip(req)
			if err != nil {
				t.Fatal(err)
			}
			defer resp.Body.Close()
			if !stop && drain(resp, nil) != nil {
				t.Fatal("the answer broke off")
			}
			details, _ := blindlot.DetailsOf(resp)
			return details.Seat
		}
		// Three chats, so that no seat is shared by chance.
		shared = true
		for i := range 3 {
			owners := seatOf("ann", fmt.Sprint("measles ", i), stopped)
			time.Sleep(10 * time.Minute)
			seatOf("bob", fmt.Sprint("mumps ", i), false)
			shared = seatOf("bob", fmt.Sprint("measles ", i), false) == owners && shared
		}
	})
	return shared
}

func TestTheSeatConfirmsNoGuessAtANamedChatThatWasAnswered(t *testing.T) {
	if guessAtNamedChat(t, false) {
		t.Error("each right guess went to its chat's seat")
	}
}

func TestTheSeatConfirmsNoGuessAtANamedChatsStoppedRequest(t *testing.T) {
	if guessAtNamedChat(t, true) {
		t.Error("each right guess went to its chat's seat")
	}
}

func TestWrongGuessesCostASampledChatNothingAndAnyOtherOneTurn(t *testing.T) {
	for answer, want := range map[string]string{longAnswer: "[true true true]", shortAnswer: "[false true true]"} {
		t.Run(fmt.Sprint(len(answer)), func(t *testing.T) {
			simulateGuesses(t, answer, func(t *testing.T, p *guessedProxy) {
				chats := [][]string{{"I have measles"}, {"I have asthma"}}
				secrets := [][32]byte{p.secretOf(sender{}, chats[0]...), p.secretOf(sender{}, chats[1]...)}
				p.secretOf(sender{}, "I have mumps", "Anything.", "and?")
				var kept [2][]bool
				for turn := range 3 {
					for i := range chats {
						chats[i] = append(chats[i], answer, fmt.Sprint("question ", i, turn))
						next := p.secretOf(sender{}, chats[i]...)
						kept[i], secrets[i] = append(kept[i], next == secrets[i]), next
					}
				}
				if fmt.Sprint(kept[0]) != want || fmt.Sprint(kept[1]) != want {
					t.Errorf("later turns kept their secrets as %v", kept)
				}
			})
		})
	}
}

// A draft whose sender has no seat yet makes a draw, which saves the next question a round trip.
func TestADraftThatGuessesAnothersChatIsPreparedLikeAnyOther(t *testing.T) {
	for user, wantDraw := range map[string]bool{"ann": false, "bob": true, "": true} {
		t.Run(user, func(t *testing.T) {
			simulateGuesses(t, shortAnswer, func(t *testing.T, p *guessedProxy) {
				p.change(func(st *device.State) { st.Draws.Key = [32]byte{1} }) // under which these senders share no slot
				p.secretOf(sender{fields: message{"user": "ann"}}, "I have measles")
				draft, _ := json.Marshal(message{"user": user, "messages": []message{says("user", "I have measles"), says("assistant", shortAnswer), says("user", "and?")}})
				p.PrepareChat(draft)
				time.Sleep(5 * time.Second)
				if drew := p.state().Draws.Held != nil; drew != wantDraw {
					t.Errorf("the draft made a draw: %v", drew)
				}
			})
		})
	}
}

// A wrong guess that goes on from a chat of the stranger's own gets that chat's secret. It is a wrong guess all the same.
func TestAStrangerCannotHideWrongGuessesBehindChatsOfTheirOwn(t *testing.T) {
	for name, tc := range map[string]struct {
		own, after []string
		early      bool // the stranger opens those chats before the owner's second turn
	}{
		"a turn is skipped":           {own: []string{"Hi"}, after: []string{shortAnswer, "and?"}},
		"the answer was a prefill":    {own: []string{"Hi", shortAnswer}, after: []string{shortAnswer, "and?"}},
		"the chats were opened early": {own: []string{"Hi"}, early: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateGuesses(t, shortAnswer, func(t *testing.T, p *guessedProxy) {
				guesses := []string{"mumps", "flu", "gout", "measles"}
				for range guesses {
					if tc.early {
						p.secretOf(sender{}, tc.own...)
					}
				}
				p.secretOf(sender{}, "Hi")
				owners := p.secretOf(sender{}, "Hi", shortAnswer, "I have measles")
				for n, illness := range guesses {
					if !tc.early {
						p.secretOf(sender{}, tc.own...)
					}
					if p.secretOf(sender{}, append([]string{"Hi", shortAnswer, "I have " + illness}, tc.after...)...) == owners {
						t.Errorf("guess %d got the secret", n+1)
					}
				}
			})
		})
	}
}
