package engine

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/chat"
)

func checkChat(s Spec, c Chat, answer []byte, piece int) (v *ChatVerifier, whole bool) {
	v = NewChatVerifier(s, c)
	for p := range slices.Chunk(answer, piece) {
		if v.Check(p, func(Flush) {}) != nil {
			return v, false
		}
	}
	return v, v.Complete()
}

func TestAChatsAnswerDependsOnEveryTurnAndIsCheckedInEveryByte(t *testing.T) {
	e, _ := newEngine(t)
	for _, streamed := range []bool{true, false} {
		s := Spec{ID: 5, Generation: 10 * time.Millisecond, AnswerBytes: 200, Streamed: streamed}
		earlier := Chat{}.Ask(Spec{ID: 4}, 300, 1)
		turn := earlier.Answered("yes").Ask(s, 400, 2)
		if size := len(turn[2].Content); size < 398 || size > 400 {
			t.Errorf("a message of 400 bytes has %d", size)
		}
		var c chunks
		if err := e.Answer(t.Context(), &node.Question{Method: "POST", Path: ChatPath, Body: turn.Request()}, &c); err != nil {
			t.Fatal(err)
		}
		answer := slices.Concat(c.all...)
		v, whole := checkChat(s, turn, answer, 7)
		if !whole || v.Text() != textOf(t, answer) || len(v.Text()) != 200 {
			t.Fatalf("the verifier read %q in %q", v.Text(), answer)
		}
		if _, whole := checkChat(s, earlier.Answered("no").Ask(s, 400, 2), answer, 7); whole {
			t.Error("the answer fits a chat with another earlier turn")
		}
		for name, spoilt := range map[string][]byte{
			"cut short": answer[:len(answer)-1], "repeated": slices.Concat(answer, answer),
			"with other text": bytes.Replace(answer, []byte(eventMiddle+v.Text()[:1]), []byte(eventMiddle+"!"), 1),
		} {
			if _, whole := checkChat(s, turn, spoilt, len(spoilt)); whole {
				t.Errorf("an answer %s passed", name)
			}
		}
	}
}

// textOf reads a stream as an app would.
func textOf(t *testing.T, stream []byte) (text string) {
	for line := range bytes.Lines(stream) {
		data, ok := bytes.CutPrefix(bytes.TrimSpace(line), []byte("data: "))
		if !ok || string(data) == chat.Done {
			continue
		}
		var event struct {
			Choices []struct{ Delta struct{ Content string } }
		}
		if err := json.Unmarshal(data, &event); err != nil {
			t.Fatal(err)
		}
		text += event.Choices[0].Delta.Content
	}
	return text
}
