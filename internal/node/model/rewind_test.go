package model

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

func TestNoRepeatEndsALlamaWithARecurrentState(t *testing.T) {
	hybrid := tinymodel.WriteHybrid(t)
	e, _ := llamaWith(t, launch.Cache{PublicPrefix: record("kind")}, "--model", hybrid)
	for _, texts := range [][]string{{record("rash")}, {"system: " + record("kind"), "."}} {
		want := mustTurn(t, e, 0, texts...)
		// Three chats on two slots meet their last turn both in a slot and in a file.
		for _, number := range []int{1, 1, 2, 3, 1, 2, 2} {
			if got := mustTurn(t, e, number, texts...); math.Abs(got.first-want.first) > 0.005 {
				t.Errorf("chat %d got %+v, and with no cache %+v", number, got, want)
			}
		}
	}
	// Each start of an answer, sent back for the model to go on from. One of them is all that the slot holds. The bias is for "a".
	for _, ending := range []string{`"max_tokens":6`, `"stop":"aaaa"`} {
		for length := range 9 {
			for _, body := range []string{
				chatOf("q", `"temperature":0,"logit_bias":{"324":100},`+ending),
				`{"max_tokens":1,"messages":[{"role":"user","content":"q"},{"role":"assistant","content":"` + "aaaaaaaa"[:length] + `"}]}`,
			} {
				if err := e.Answer(t.Context(), &node.Question{Method: "POST", Path: chat.Path, Body: []byte(body), Chat: secretOf(4)}, new(recorded)); err != nil && !errors.Is(err, errEmpty) {
					t.Fatalf("%s: %v", body, err)
				}
			}
		}
	}
	mustTurn(t, e, 5, record("rash"))
	if got := mustTurn(t, e, 5, record("rash"), "a", "q"); got.reused < 600 {
		t.Errorf("a later turn got %+v", got)
	}
}

func TestAStopStringCostsARecurrentModelNoCache(t *testing.T) {
	e := llama(t, "--model", tinymodel.WriteHybrid(t), "--no-slots")
	// The bias is for "a".
	reusedAfter := func(number int, ending string) int {
		body := chatOf(record("rash"), `"temperature":0,"logit_bias":{"324":100},`+ending)
		if err := e.Answer(t.Context(), &node.Question{Method: "POST", Path: chat.Path, Body: []byte(body), Chat: secretOf(number)}, new(recorded)); err != nil && !errors.Is(err, errEmpty) { // the stop string is all that it says
			t.Fatal(err)
		}
		return mustTurn(t, e, number, record("rash"), "a", "q").reused
	}
	if reused := reusedAfter(1, `"max_tokens":1`); reused < 600 {
		t.Fatalf("with no stop string, the next turn reused %d tokens", reused)
	}
	if reused := reusedAfter(2, `"max_tokens":500,"stop":"aaaa"`); reused < 600 {
		t.Errorf("after a stop string, the next turn reused %d tokens", reused)
	}
}

func TestAChatThatIsSavedAsItsTurnEndsKeepsItsCacheAfterAStop(t *testing.T) {
	e := llama(t, "--model", tinymodel.WriteHybrid(t))
	messages := `{"role":"user","content":"` + record("rash") + `"}`
	for round := range 3 {
		for number := 1; number <= 3; number++ {
			// The bias is for "a".
			body := `{"max_tokens":1,"stop":"a","logit_bias":{"324":100},"messages":[` + messages + `]}`
			if err := e.Answer(t.Context(), &node.Question{Method: "POST", Path: chat.Path, Body: []byte(body), Chat: secretOf(number)}, new(recorded)); !errors.Is(err, errEmpty) {
				t.Fatal(err)
			}
			e.slots.saved.mu.Lock()
			if f := e.slots.saved.find(func(f *savedFile) bool { return f.extent.upTo > f.extent.prompt }); f != nil {
				t.Errorf("in round %d, a chat was saved with the extent %+v", round, f.extent)
			}
			e.slots.saved.mu.Unlock()
		}
		messages += `,{"role":"assistant","content":"a"},` + hello
	}
}

// The server writes on after a stop string. This sends back all that its slot then holds, which a saved copy shows.
func TestNoRepeatOfAStoppedAnswerEndsALlamaWithARecurrentState(t *testing.T) {
	e := llama(t, "--model", tinymodel.WriteHybrid(t))
	for number := 1; number <= 3; number++ {
		ask := func(body string) hearing {
			a := new(recorded)
			if err := e.Answer(t.Context(), &node.Question{Method: "POST", Path: chat.Path, Body: []byte(body), Chat: secretOf(number)}, a); err != nil {
				t.Fatalf("%s: %v", body, err)
			}
			return hear(t, a.Bytes())
		}
		prompt := ask(chatOf("q", `"grammar":"root ::= \"b\" \"a\"*","temperature":0,"logit_bias":{"324":100,"325":100},"stop":"aa"`)).usage.PromptTokens
		var held struct {
			Tokens int `json:"n_saved"`
		}
		slot := e.slots.slots[len(e.slots.slots)-1].id
		if err := e.server.fetch(t.Context(), fmt.Sprintf("/slots/%d?action=save", slot), []byte(`{"filename":"copy"}`), &held); err != nil {
			t.Fatal(err)
		}
		again := ask(`{"max_tokens":1,"messages":[{"role":"user","content":"q"},{"role":"assistant","content":"b` + strings.Repeat("a", held.Tokens-prompt-1) + `"}]}`)
		if again.usage.PromptTokens != held.Tokens {
			t.Errorf("the slot held %d tokens, and the repeat had %d", held.Tokens, again.usage.PromptTokens)
		}
	}
}

func TestARepeatedPhotoEndsNoLlamaWithARecurrentState(t *testing.T) {
	_, projector := tinymodel.Write(t)
	e := llama(t, "--model", tinymodel.WriteHybrid(t), "--mmproj", projector)
	for range 3 {
		q := &node.Question{Method: "POST", Path: chat.Path, Body: []byte(withPhoto([]byte(aPhoto()), `"max_tokens":1`)), Chat: secretOf(1)}
		if err := e.Answer(t.Context(), q, new(recorded)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAModelThatRewindsReusesARepeatedTurn(t *testing.T) {
	plain, _ := tinymodel.Write(t)
	for _, model := range []string{plain, tinymodel.WriteWindowed(t)} {
		e := llama(t, "--model", model)
		mustTurn(t, e, 1, record("rash"))
		if got := mustTurn(t, e, 1, record("rash")); got.reused < 600 {
			t.Errorf("%s got %+v", model, got)
		}
	}
}

func TestARecurrentModelEmbedsOnlyFromTheStartOfEachText(t *testing.T) {
	hybrid := tinymodel.WriteHybrid(t)
	if _, _, err := startLlama(t, launch.Cache{}, "--model", hybrid, "--embeddings", "--pooling", "last"); !errors.Is(err, errRecurrentEmbeds) {
		t.Errorf("got %v", err)
	}
	e := llama(t, "--model", hybrid, "--embeddings", "--pooling", "mean")
	if _, err := put(t, e, chat.EmbeddingsPath, `{"input":[".",".",".",".","."]}`); err != nil {
		t.Error(err)
	}
}
