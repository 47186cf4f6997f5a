package model

import (
	"strings"

	"larchmere.example/blindlot/internal/node/model/schema"
	"larchmere.example/blindlot/internal/wire/chat"
)

// A callReader parts the text of one answer into its words and its calls, as it comes. It passes over white space in a form's marks.
type callReader struct {
	form  *callForm
	tools map[chat.Name]schema.Parameters

	// step reads from the start of unread, and reports whether it has got to the next step.
	step   func() bool
	unread string
	// given is how much of unread the app has written itself.
	given int
	// hasStops says that a stop string may end the answer.
	hasStops bool
	out      chat.Output
	err      error

	// spoke says that the answer has had words, and guess is set while it may or may not go on with bare calls.
	spoke bool
	guess *guess

	stage callStage
	calls int // that have been named
	// unopened says that the first call lacks its opening mark.
	unopened bool
	// name is that of the latest call, until it has been passed on.
	name    chat.Name
	nesting nesting
	tagged  *tagged
}

type callStage int

const (
	inWords callStage = iota
	inCall
	afterCall
)

func (f *callForm) reader(tools map[chat.Name]schema.Parameters) *callReader {
	c := &callReader{form: f, tools: tools}
	c.step = c.words
	return c
}

// read takes the next piece of text, and returns what is now known to be words or pieces of calls.
func (c *callReader) read(text string) (chat.Output, error) {
	c.unread, c.out = c.unread+text, chat.Output{}
	if c.guess != nil {
		c.guess.text.WriteString(text)
	}
	for c.err == nil && c.step() || c.holdGuess() {
		continue
	}
	return c.out, c.err
}

// rewrite moves the calls out of an event's text. A nil reader leaves the event as it is.
func (c *callReader) rewrite(event *chat.Completion) error {
	if c == nil || len(event.Choices) == 0 {
		return nil
	}
	choice, said, reason := &event.Choices[0], output(event), finishReason(event)
	if _, err := c.read(said.Text()); err != nil {
		return err
	}
	if reason != "" {
		c.settleGuess()
	}
	switch {
	case reason == "stop" && (!c.whole() || c.hasStops && c.stage == inWords && strings.Contains(c.unread, c.form.mark)):
		return errBrokenCall
	case reason == "stop" && c.calls > 0:
		choice.FinishReason = new("tool_calls")
	case reason != "" && c.stage == inWords && c.unread != "": // which might have begun a call
		c.say(len(c.unread))
	}
	said.Content, said.ToolCalls = c.out.Content, c.out.ToolCalls
	choice.Delta, choice.Message = &said, nil
	return nil
}

// whole reports whether an answer that ends here has begun no call that it has not finished.
func (c *callReader) whole() bool {
	return c.stage == inWords || c.stage == afterCall && strings.HasPrefix(withoutSpace(c.form.close), withoutSpace(c.unread))
}

func (c *callReader) take(length int) (text string) {
	text, c.unread, c.given = c.unread[:length], c.unread[length:], max(c.given-length, 0)
	return text
}

func (c *callReader) then(step func() bool) bool {
	c.step = step
	return true
}

// sees reports whether a text starts with some marks, and their length. While it cannot tell, it says that it may.
func sees(text, marks string) (length int, does, may bool) {
	rest := text
	for _, r := range withoutSpace(marks) {
		if rest = strings.TrimLeft(rest, " \t\r\n"); rest == "" {
			return 0, false, true
		}
		if rest, does = strings.CutPrefix(rest, string(r)); !does {
			return 0, false, false
		}
	}
	return len(text) - len(rest), true, true
}

// firstOf returns the first of some marks in a text, and its index. If there is none, it returns the index from which the text may yet become one.
func firstOf(text string, marks ...string) (at int, found string) {
	at = len(text)
	for _, mark := range marks {
		if index := strings.Index(text, mark); index >= 0 && (found == "" || index < at) {
			at, found = index, mark
		} else if found == "" {
			at = min(at, len(text)-overlap(text, mark))
		}
	}
	return at, found
}

// expect returns a step that reads marks, and goes on to another.
func (c *callReader) expect(marks string, next func() bool) func() bool {
	return func() bool {
		length, does, may := sees(c.unread, marks)
		if c.take(length); !may {
			c.err = errBrokenCall
		}
		return does && c.then(next)
	}
}

func (c *callReader) words() bool {
	if c.form.mark == "" {
		c.stage = inCall
		return c.then(c.expect(c.form.open, c.toolName))
	}
	at, start := firstOf(c.unread, c.form.starts()...)
	// White space before a call is the template's.
	c.say(len(strings.TrimRight(c.unread[:at], " \n")))
	return start != "" && c.then(func() bool { return c.lead(start) })
}

// lead tells a call from words that only hold its start.
func (c *callReader) lead(start string) bool {
	space, _, _ := strings.Cut(c.unread, start)
	open, leads := c.form.open, c.form.leads(c.tools)
	if start != c.form.mark {
		open, leads = start, namesOf(c.tools, "", c.form.named)
	}
	undecided := false
	for _, lead := range leads {
		_, does, may := sees(c.unread, start+lead)
		if does {
			if c.stage, c.unopened = inCall, start != c.form.mark; c.form.bare && c.spoke {
				c.guess = &guess{given: c.given}
				c.guess.text.WriteString(c.unread)
			}
			return c.then(c.expect(open, c.toolName))
		}
		undecided = undecided || may
	}
	if !undecided {
		c.say(len(space) + len(start))
	}
	return !undecided && c.then(c.words)
}

// say passes on the start of unread as words.
func (c *callReader) say(length int) {
	given := min(c.given, length)
	c.spoke = c.spoke || length > 0
	if words := c.take(length)[given:]; words != "" {
		c.out.Content = new(c.out.Text() + words)
	}
}

func (c *callReader) toolName() bool {
	c.name, c.unread = "", strings.TrimLeft(c.unread, " \t\r\n")
	for name := range c.tools {
		if len(c.unread) < len(name) && strings.HasPrefix(string(name), c.unread) {
			return false
		}
		if len(name) > len(c.name) && strings.HasPrefix(c.unread, string(name)) {
			c.name = name
		}
	}
	if c.take(len(c.name)) == "" {
		c.err = errOtherCall
	}
	if c.calls++; c.form.tags == nil {
		return c.then(c.expect(c.form.named+"{", c.begin(c.object)))
	}
	c.tagged = &tagged{parameters: c.tools[c.name], marks: c.form.valueMarks()}
	return c.then(c.expect(c.form.named, c.begin(c.nextTag)))
}

func (c *callReader) begin(next func() bool) func() bool {
	return func() bool {
		c.nesting = nesting{depth: 1}
		c.pass("{")
		return c.then(next)
	}
}

// pass adds to the latest call's arguments.
func (c *callReader) pass(arguments string) {
	switch last := len(c.out.ToolCalls) - 1; {
	case arguments == "":
	case last >= 0 && c.name == "":
		c.out.ToolCalls[last].Function.Arguments += arguments
	default:
		c.out.ToolCalls = append(c.out.ToolCalls, chat.OutputCall{Index: new(c.calls - 1), Function: chat.OutputFunction{Name: string(c.name), Arguments: arguments}})
		c.name = ""
	}
}

// object passes on arguments that are JSON, byte for byte.
func (c *callReader) object() bool {
	length := 0
	for ; length < len(c.unread) && c.nesting.depth > 0; length++ {
		c.nesting.add(c.unread[length])
	}
	c.pass(c.take(length))
	return c.nesting.depth == 0 && c.then(c.nextCall)
}

func (c *callReader) nextCall() bool {
	c.stage = afterCall
	length, does, _ := sees(c.unread, c.form.between)
	if !does || length == 0 {
		return false
	}
	c.take(length)
	c.stage = inCall
	return c.then(c.toolName)
}

func quoted(text string) string { return string(chat.Encode(text, len(text))) }
