package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// An inbox holds the questions that reached an engine.
type inbox struct {
	mu        sync.Mutex
	questions []*fabrictest.Question
}

func watchEngine(f *fabrictest.Fabric) *inbox {
	in, engine := new(inbox), f.Engine
	f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
		in.mu.Lock()
		in.questions = append(in.questions, q)
		in.mu.Unlock()
		return engine(ctx, q, write)
	}
	return in
}

// take returns the questions since the last call.
func (in *inbox) take() (questions []*fabrictest.Question) {
	in.mu.Lock()
	defer in.mu.Unlock()
	questions, in.questions = in.questions, nil
	return questions
}

// postChat sends a request as an SDK does, and reads its answer.
func (p *phone) postChat(name string, body []byte) error {
	req, _ := http.NewRequestWithContext(blindlot.WithChat(p.t.Context(), name), http.MethodPost, chat.Path, bytes.NewReader(body))
	return drain(p.RoundTrip(req))
}

// chatOf returns a request with those messages of the user's, each but the last answered as sayOK does.
func chatOf(options string, texts ...string) []byte {
	var messages []message
	for _, text := range texts {
		messages = append(messages, says("user", text), says("assistant", "Very well."))
	}
	list, _ := json.Marshal(messages[:len(messages)-1])
	return fmt.Appendf(nil, `{"messages": %s%s}`, list, options)
}

func TestOnlyARequestThatBeginsWithTheLastGetsTheChatsSecret(t *testing.T) {
	const tools = `, "tools": [{"type": "function", "function": {"name": "f", "parameters": {"messages":[]}}}]`
	for _, name := range []string{"", "named"} {
		t.Run("name="+name, func(t *testing.T) {
			simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				in, seen := watchEngine(f), [][32]byte{{}}
				var seat uint32
				check := func(what string, same bool, body []byte) {
					t.Helper()
					p.fillWallet()
					if err := p.postChat(name, body); err != nil {
						t.Fatal(what, err)
					}
					p.settle()
					q := in.take()[0]
					if same && q.Chat != seen[len(seen)-1] || !same && slices.Contains(seen, q.Chat) {
						t.Errorf("%s: got the secret %x after %x", what, q.Chat, seen)
					}
					if len(q.Head.Header) != 1 || bytes.Contains(p.state().Marshal(), q.Chat[:]) {
						t.Errorf("%s: the secret is stored, or among the engine's fields %v", what, q.Head.Header)
					}
					seen, seat = append(seen, q.Chat), q.Seat
				}
				check("the first turn", false, chatOf("", "I feel dizzy"))
				check("the second", true, chatOf("", "I feel dizzy", "since Monday"))
				check("the same again", true, chatOf("", "I feel dizzy", "since Monday"))
				check("other options", true, chatOf(`, "max_tokens": 9, "stop": "\"messages\":["`, "I feel dizzy", "since Monday", "why?"))
				check("a guess at the last message", false, chatOf("", "I feel dizzy", "since Monday", "why"))
				check("a guess at an earlier one", false, chatOf("", "I feel dizzy", "since Friday", "why", "and?"))
				check("a shorter history", false, chatOf("", "I feel dizzy", "since Friday"))
				check("other tools", false, chatOf(tools, "I feel dizzy", "since Friday", "3"))
				check("the same tools", true, chatOf(tools, "I feel dizzy", "since Friday", "3", "4"))
				p.restart()
				check("a new start of the app", false, chatOf(tools, "I feel dizzy", "since Friday", "3", "4", "5"))
				dead := seat
				f.Gateway = func(r fabrictest.Request) error {
					if r.Seat == dead {
						return problem.SeatUnavailable
					}
					return nil
				}
				check("another seat", false, chatOf(tools, "I feel dizzy", "since Friday", "3", "4", "5", "6"))
				check("that seat again", true, chatOf(tools, "I feel dizzy", "since Friday", "3", "4", "5", "6", "7"))
			})
		})
	}
}

func TestOfRequestsThatBranchFromOneChatOnlyOneKeepsItsSecret(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		in := watchEngine(f)
		post := func(name string, texts ...string) {
			if err := p.postChat(name, chatOf("", texts...)); err != nil {
				t.Error(err)
			}
		}
		post("one", "Hello")
		post("another", "Hello")
		var branches sync.WaitGroup
		for i := range 8 {
			branches.Go(func() { post("one", "Hello", fmt.Sprint("guess ", i)) })
		}
		branches.Wait()
		secrets := map[[32]byte]bool{}
		for _, q := range in.take() {
			secrets[q.Chat] = true
		}
		if len(secrets) != 9 {
			t.Errorf("ten requests had %d secrets, want 9", len(secrets))
		}
	})
}

func TestAGuessAtAnOpeningAloneGetsNoSecret(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		in, second := watchEngine(f), chatOf("", "I have measles", "and?")
		for _, body := range [][]byte{chatOf("", "I have measles"), bytes.Replace(second, []byte("Very well."), []byte("Very"), 1), second} {
			p.fillWallet()
			if err := p.postChat("", body); err != nil {
				t.Fatal(err)
			}
			p.settle()
		}
		if got := in.take(); got[1].Chat == got[0].Chat || got[2].Chat == got[0].Chat {
			t.Error("a guess with the wrong answer, or a second guess after it, got the opening's secret")
		}
	})
}
