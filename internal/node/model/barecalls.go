package model

import (
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/chat/gather"
)

// Some templates, such as Llama 3's, write a call as bare JSON, which words can hold too. An answer that begins like a call of an offered tool,
// up to its arguments, is one. After words, it is one only if it is whole and ends the answer. No grammar binds such an answer.

// amongWords returns the form in which a call is read that the request does not demand.
func (f *callForm) amongWords() *callForm {
	free := *f
	if f.mark == "" {
		free.mark, free.bare = f.open[:1], true
	} else {
		free.markless = f.tags != nil && tag.MatchString(f.afterMark())
	}
	return &free
}

// A guess is text that has begun like a bare call, after some words.
type guess struct {
	text strings.Builder
	// given is how much of the text the app has written itself.
	given int
	calls chat.List[chat.OutputCall]
}

// holdGuess keeps back the pieces of calls that may yet be words. It reports whether it has found them to be words.
func (c *callReader) holdGuess() (dropped bool) {
	if c.guess == nil {
		return false
	}
	c.guess.calls, c.out.ToolCalls = append(c.guess.calls, c.out.ToolCalls...), nil
	_, _, another := sees(c.unread, c.form.between)
	if c.err == nil && (c.stage != afterCall || c.whole() || another && c.form.between != "") {
		return false
	}
	c.dropGuess()
	return true
}

// dropGuess passes on as words all that has been read as calls.
func (c *callReader) dropGuess() {
	read := c.guess.text.Len() - len(c.unread)
	c.unread, c.given = c.guess.text.String(), c.guess.given
	c.guess, c.err, c.calls, c.stage, c.step = nil, nil, 0, inWords, c.words
	c.say(read)
}

// settleGuess decides what an answer that ends here has ended with.
func (c *callReader) settleGuess() {
	if c.guess == nil {
		return
	}
	var calls gather.Answer
	if calls.Add(chat.Choice{Delta: &chat.Output{ToolCalls: c.guess.calls}}); c.whole() && calls.CallsWhole() {
		c.out.ToolCalls, c.guess = c.guess.calls, nil
	} else {
		c.dropGuess()
	}
}
