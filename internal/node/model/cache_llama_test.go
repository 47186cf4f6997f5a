package model

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A turn is what a phone learns from one answer.
type turn struct {
	read, reused int
	// first is the log of the first token's probability, which depends on all that the model has read.
	first float64
	text  string
}

// secretOf returns the secret of the chat with that number. Chat 0 has none, as on a released phone.
func secretOf(number int) [32]byte { return [32]byte{byte(number)} }

// askTurn asks for one token. A message that begins with "system: " has that role, and the others are the user's and the model's in turn.
func askTurn(ctx context.Context, e node.Engine, number int, texts ...string) (turn, error) {
	r := chat.Request{MaxTokens: new(1), Temperature: new(0.0), Logprobs: true}
	for i, text := range texts {
		role := []string{chat.Assistant, chat.User}[(len(texts)-i)%2]
		if rest, ok := strings.CutPrefix(text, "system: "); ok {
			role, text = chat.System, rest
		}
		r.Messages = append(r.Messages, chat.Message{Role: role, Content: &chat.Content{Text: text}})
	}
	answer := new(recorded)
	if err := e.Answer(ctx, &node.Question{Method: "POST", Path: chat.Path, Body: r.Encode(), Chat: secretOf(number)}, answer); err != nil {
		return turn{}, err
	}
	var whole struct {
		Usage   chat.Usage
		Choices [1]struct {
			Message  struct{ Content string }
			Logprobs struct{ Content [1]struct{ Logprob float64 } }
		}
	}
	err := json.Unmarshal(answer.Bytes(), &whole)
	reused, choice := whole.Usage.PromptDetails.CachedTokens, whole.Choices[0]
	return turn{whole.Usage.PromptTokens - reused, reused, choice.Logprobs.Content[0].Logprob, choice.Message.Content}, err
}

func mustTurn(t *testing.T, e node.Engine, number int, texts ...string) turn {
	t.Helper()
	got, err := askTurn(t.Context(), e, number, texts...)
	if err != nil {
		t.Fatal(err)
	}
	return got
}

// record is a text of 600 tokens for the tiny model.
func record(word string) string { return strings.Repeat(word, 600/len(word)) }

func TestLlamaSharesNothingBetweenChatsWithTheSameWords(t *testing.T) {
	model, projector := tinymodel.Write(t)
	for _, args := range [][]string{{"--model", model}, {"--model", model, "--mmproj", projector}} {
		e := llama(t, args...)
		for _, number := range []int{1, 2, 0, 0, 3, 4, 5} {
			if got := mustTurn(t, e, number, record("rash")); got.reused != 0 {
				t.Errorf("chat %d began with %d tokens of another", number, got.reused)
			}
			if got := mustTurn(t, e, number, record("rash"), "a", "q"); (got.reused >= 600) != (number != 0) || number == 0 && got.reused != 0 {
				t.Errorf("chat %d's second turn: %+v", number, got)
			}
		}
		// The server refuses this before it has emptied the slot, so the slot must not become chat 6's.
		if _, err := askTurn(t.Context(), e, 6, strings.Repeat("a", 5000)); !errors.Is(err, problem.Rejected) {
			t.Fatal(err)
		}
		if got := mustTurn(t, e, 6, record("rash")); got.reused != 0 {
			t.Errorf("after a refusal, a chat met %d tokens of another", got.reused)
		}
	}
}

// Every chat sends longer and longer pieces of one text, so none may reuse more than its last turn had.
func TestCancelledTurnsLeaveNothingInAnotherChatsSlot(t *testing.T) {
	model, _ := tinymodel.Write(t)
	e := llama(t, "--model", model)
	var phones sync.WaitGroup
	for phone := range 6 {
		phones.Go(func() {
			const piece, opening = 200, 50 // the template's opening has fewer tokens
			random := rand.New(rand.NewPCG(uint64(phone), 1))
			for step := range 16 {
				ctx, cancel := context.WithCancel(t.Context())
				if random.IntN(2) == 0 {
					time.AfterFunc(time.Duration(random.IntN(1000)<<random.IntN(8))*time.Microsecond, cancel)
				}
				turn := step % 4
				got, err := askTurn(ctx, e, 1+4*phone+step/4, strings.Repeat("r", piece*(1+turn)))
				if err != nil && ctx.Err() == nil || got.reused > turn*(piece+opening) {
					t.Errorf("turn %d gave %+v, %v", turn, got, err)
				}
				cancel()
			}
		})
	}
	phones.Wait()
}

func TestLlamaKeepsMoreChatsThanSlotsAndAnswersAlike(t *testing.T) {
	plain, _ := tinymodel.Write(t)
	windowed := tinymodel.WriteWindowed(t)
	for name, args := range map[string][]string{
		"plain": {"--model", plain}, "windowed": {"--model", windowed}, "no checkpoints": {"--model", windowed, "--ctx-checkpoints", "0"},
	} {
		e := llama(t, args...)
		if clears := e.slots.saved.checkpoints; clears != (name == "windowed") {
			t.Errorf("%s: the model reads a token before each restore: %t", name, clears)
		}
		type asked struct {
			texts []string
			got   turn
		}
		var all []asked
		// The third round edits the history, which sends a windowed model back to a checkpoint.
		for round, rest := range [][]string{{}, {record("one"), record("two")}, {"three", "four"}} {
			for i, word := range []string{"rash", "cough", "fever"} {
				texts := append([]string{record(word) + strings.Repeat(word, 4*(2-i))}, rest...)
				got := mustTurn(t, e, 1+i, texts...)
				if got.reused < 600 && (round == 1 || round == 2 && name == "plain") {
					t.Errorf("%s: round %d of chat %d: %+v", name, round, 1+i, got)
				}
				all = append(all, asked{texts, got})
			}
		}
		for i, turn := range all[3:] {
			if want := mustTurn(t, e, 0, turn.texts...); math.Abs(turn.got.first-want.first) > 0.005 || turn.got.read+turn.got.reused != want.read {
				t.Errorf("%s: turn %d gave %+v, and with no cache %+v", name, i, turn.got, want)
			}
		}
	}
}

func folderSize(t *testing.T, dir string) (size int64) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		info, err := file.Info()
		if err != nil {
			t.Fatal(err)
		}
		size += info.Size()
	}
	return size
}

func TestLlamasSavedChatsStayWithinTheirMemory(t *testing.T) {
	model, _ := tinymodel.Write(t)
	e, home := llamaWith(t, launch.Cache{MiB: 2}, "--model", model) // which holds five chats
	for number := 1; number <= 9; number++ {
		mustTurn(t, e, number, record("rash"))
		if size := folderSize(t, home); size > 2<<20 {
			t.Fatalf("%d chats take %d bytes", number, size)
		}
	}
	var kept []int
	for _, number := range []int{9, 8, 7, 6, 1, 2} {
		if mustTurn(t, e, number, record("rash"), "a", "q").reused > 0 {
			kept = append(kept, number)
		}
	}
	if !slices.Equal(kept, []int{9, 8, 7, 6}) {
		t.Errorf("chats %v were kept", kept)
	}
}

func TestNewChatsShareThePublicPrefixAndNoMore(t *testing.T) {
	model, _ := tinymodel.Write(t)
	e, _ := llamaWith(t, launch.Cache{PublicPrefix: record("kind")}, "--model", model)
	texts := []string{"system: " + record("kind") + record("mine"), "q"}
	first, second, none := mustTurn(t, e, 1, texts...), mustTurn(t, e, 2, texts...), mustTurn(t, e, 0, texts...)
	if first.reused < 600 || first.read < 600 || second != first || none.reused != 0 || math.Abs(first.first-none.first) > 0.005 {
		t.Errorf("two chats got %+v and %+v, and a request with no secret %+v", first, second, none)
	}
}

func TestALlamaThatEmbedsOrIsToldNotToCachesNothing(t *testing.T) {
	model, _ := tinymodel.Write(t)
	off, _ := llamaWith(t, launch.Cache{Off: true}, "--model", model)
	for _, e := range []*Engine{off, llama(t, "--model", model, "--embeddings", "--pooling", "mean")} {
		mustTurn(t, e, 1, "a rash")
		if got := mustTurn(t, e, 1, "a rash", "a", "q"); got.reused != 0 {
			t.Errorf("got %+v", got)
		}
	}
}
