package scenario

import (
	"context"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node/events"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/chat"
)

func TestAPhoneAsksForPhrasesAndGivesTheAppWholeEvents(t *testing.T) {
	simulateChats(t, 4, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		const words = 3000 // which the phone expands in many steps
		f.Engine = func(_ context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			if !q.Phrases {
				t.Error("the phone has not asked for phrases")
			}
			q.Reply.Header = bhttp.Fields{{Name: "content-type", Value: chat.StreamType}}
			w := events.NewWriter(chat.Completion{ID: "chatcmpl-1", Model: "m"}, true)
			var stream []byte
			for range words {
				stream = w.AppendChoice(stream, chat.Choice{Delta: &chat.Output{Content: new("a\x01")}})
			}
			const withinHead = 5
			if err := write(string(stream[:withinHead])); err != nil {
				return err
			}
			time.Sleep(time.Second)
			return write(string(w.AppendEnd(stream[withinHead:], nil)))
		}
		c := p.chat()
		if c.mustSay("Why?"); c.messages[1]["content"] != strings.Repeat("a\x01", words) {
			t.Errorf("the app has read %.100q", c.messages[1]["content"])
		}
	})
}
