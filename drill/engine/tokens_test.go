package engine

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/drill/workload"
)

// modelAnswer returns the tokens with which a seat's model answers a chat.
func modelAnswer(s *script, salt string, c Chat) []string {
	var messages []json.RawMessage
	for _, m := range c {
		raw, _ := json.Marshal(m)
		messages = append(messages, raw)
	}
	tokens, _ := s.answer(context.Background(), time.Now(), salt, messages)
	return tokens
}

func testScript() *script {
	return newScript(Config{Fleet: workload.Nodes{Classes: []workload.Class{{Share: 1, TimeFactor: 1}}, CacheMiB: 1}, Seats: 8}, 7)
}

func textEvent(text string) string {
	return `data: {"id":"a","choices":[{"index":0,"delta":{"content":"` + text + `"},"finish_reason":null}]}` + "\n\n"
}

const (
	stopEvent = `data: {"id":"a","choices":[{"index":0,"delta":{},"finish_reason":"stop"}]}` + "\n\n"
	doneEvent = "data: [DONE]\n\n"
)

func TestOnlyAModelsWholeAnswerToTheWholeChatPasses(t *testing.T) {
	spec := Spec{ID: 1, AnswerBytes: 12, Generation: 60 * time.Millisecond, Streamed: true}
	chat := Chat{}.Ask(spec, 200, 1).Answered("yes").Ask(spec, 200, 2)
	events := func(c Chat) (list []string) {
		for _, token := range modelAnswer(testScript(), "", c) {
			list = append(list, textEvent(token))
		}
		return append(list, stopEvent, doneEvent)
	}
	good := events(chat)
	pick := func(order ...int) (list []string) {
		for _, i := range order {
			list = append(list, good[i])
		}
		return list
	}
	swap := func(old, other string) []string {
		return []string{strings.Replace(strings.Join(good, ""), old, other, 1)}
	}
	for name, c := range map[string]struct {
		events          []string
		wrong, complete bool
	}{
		"a token an event":      {good, false, true},
		"all in one event":      {[]string{textEvent(strings.Join(modelAnswer(testScript(), "", chat), "")), stopEvent, doneEvent}, false, true},
		"with a role":           {swap(`{"content"`, `{"role":"assistant","content"`), false, true},
		"the history was lost":  {events(chat[2:]), true, false},
		"a token is repeated":   {pick(0, 1, 1, 2, 3, 4), true, false},
		"two have changed over": {pick(0, 2, 1, 3, 4), true, false},
		"the last is missing":   {pick(0, 1, 3, 4), false, false},
		"it has no reason":      {pick(0, 1, 2, 4), true, false},
		"it has another reason": {swap(`"stop"`, `"length"`), true, false},
		"it has no end":         {pick(0, 1, 2, 3), false, false},
		"it goes on":            {pick(0, 1, 2, 3, 4, 4), true, false},
		"it has other output":   {swap(`"delta":{}`, `"delta":{"refusal":"no"}`), true, false},
	} {
		for _, size := range []int{1, 1000} {
			v := NewEventVerifier(spec, chat)
			var err error
			for piece := range slices.Chunk([]byte(strings.Join(c.events, "")), size) {
				if err = v.Check(piece, func(Flush) {}); err != nil {
					break
				}
			}
			if errors.Is(err, ErrWrong) != c.wrong || !c.wrong && v.Complete() != c.complete {
				t.Errorf("%s, in pieces of %d: the error is %v, and complete is %v", name, size, err, v.Complete())
			}
		}
	}
}

func TestAModelsAnswerTellsItsSeatItsCacheAndEachTokensTime(t *testing.T) {
	s, spec := testScript(), Spec{ID: 1, AnswerBytes: 12, Generation: 60 * time.Millisecond, Streamed: true}
	first := Chat{}.Ask(spec, 200, 1)
	later := first.Answered(strings.Join(modelAnswer(s, "salt", first), "")).Ask(spec, 200, 2)
	for salt, cached := range map[string]int{"salt": 1, "another": 0} {
		var flushes []Flush
		v, tokens := NewTextVerifier(spec, later), modelAnswer(s, salt, later)
		for _, token := range tokens {
			if err := v.Check([]byte(token), func(f Flush) { flushes = append(flushes, f) }); err != nil {
				t.Fatal(err)
			}
		}
		if f := flushes[2]; f.Seat != 7 || f.Cached != cached || f.At.Sub(flushes[0].At) != 40*time.Millisecond || v.Text() != strings.Join(tokens, "") {
			t.Errorf("under %q the flushes are %v", salt, flushes)
		}
	}
	if tokens := modelAnswer(s, "", Chat{{"user", "This is a test."}}); tokens != nil {
		t.Errorf("the node's own question got %q", tokens)
	}
}
