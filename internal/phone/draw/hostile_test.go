package draw

import "testing"

// The servers have seen a held draw when they take a retry. If they answer it the user goes on with the chat,
// and if they fail it the user starts another. Either way the draw must go to the next new chat.
func TestServersCannotHaveAPinnedDrawDropped(t *testing.T) {
	p := newPhone()
	c := newChat("I have a rash")
	p.end(p.wantOf(t, c.content(), 0, Free), Unanswered)
	p.prepare()
	p.turn(t, c, 0, Retry, "Since when?")
	p.turn(t, c.say("a week"), 0, Later, "")
	p.want(t, 1, 1, Prepared)
}

func TestAChatIsKnownWhileItsAnswerHasNoRecordedEnd(t *testing.T) {
	for _, kept := range []string{"", "Since", "Since when have you had it?"} {
		p := newPhone()
		p.turn(t, newChat("Hi"), 0, Free, kept)
		c := newChat("Hi")
		p.wantOf(t, c.content(), 1, Free) // Its stream stays open, or its process dies.
		p.wantOf(t, c.hear(kept).say("my knee").content(), 1, Later)
	}
}

func TestASeatCannotKeepChatsByNeverEndingTheirOpening(t *testing.T) {
	for name, ends := range map[string]bool{"it stays open": false, "it fails after the next turn": true} {
		t.Run(name, func(t *testing.T) {
			p := newPhone()
			c := newChat("Hi")
			opening := p.wantOf(t, c.content(), 0, Free)
			p.turn(t, c.hear("").say("my knee"), 0, Later, "Which one?")
			if ends {
				p.end(opening, Unanswered)
			}
			p.wantOf(t, newChat("Hi").content(), 1, Free)
		})
	}
}
