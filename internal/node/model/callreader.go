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
	// name is that of the latest call, until it has been passed on.
	name       chat.Name
	parameters schema.Parameters
	nesting    nesting
	// argument is the one between whose tags the reader is. comma comes before the next.
	argument schema.Argument
	comma    string
	// key is that argument's name, and passed as much of its JSON as has been passed on.
	key, passed string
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

// sees reports whether some marks come next, and their length. While it cannot tell, it says that they may.
func (c *callReader) sees(marks string) (length int, does, may bool) {
	rest := c.unread
	for _, r := range withoutSpace(marks) {
		if rest = strings.TrimLeft(rest, " \t\r\n"); rest == "" {
			return 0, false, true
		}
		if rest, does = strings.CutPrefix(rest, string(r)); !does {
			return 0, false, false
		}
	}
	return len(c.unread) - len(rest), true, true
}

// expect returns a step that reads marks, and goes on to another.
func (c *callReader) expect(marks string, next func() bool) func() bool {
	return func() bool {
		length, does, may := c.sees(marks)
		if c.take(length); !may {
			c.err = errBrokenCall
		}
		return does && c.then(next)
	}
}

func (c *callReader) words() bool {
	length := strings.Index(c.unread, c.form.mark)
	found := length >= 0
	if !found {
		length = len(c.unread) - overlap(c.unread, c.form.mark)
	}
	// White space before a call is the template's.
	c.say(len(strings.TrimRight(c.unread[:length], " \n")))
	return found && c.then(c.lead)
}

// lead tells a call from words that only hold its mark.
func (c *callReader) lead() bool {
	space, _, _ := strings.Cut(c.unread, c.form.mark)
	undecided := false
	for _, lead := range c.form.leads(c.tools) {
		_, does, may := c.sees(c.form.mark + lead)
		if c.form.mark == "" || does {
			if c.stage = inCall; c.form.bare && c.spoke {
				c.guess = &guess{given: c.given}
				c.guess.text.WriteString(c.unread)
			}
			return c.then(c.expect(c.form.open, c.toolName))
		}
		undecided = undecided || may
	}
	if !undecided {
		c.say(len(space) + len(c.form.mark))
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
	c.calls, c.parameters, c.comma = c.calls+1, c.tools[c.name], ""
	if c.form.tags == nil {
		return c.then(c.expect(c.form.named+"{", c.begin(c.object)))
	}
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
	c.passed += arguments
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
	length, does, _ := c.sees(c.form.between)
	if !does || length == 0 {
		return false
	}
	c.take(length)
	c.stage = inCall
	return c.then(c.toolName)
}

func (c *callReader) nextTag() bool {
	length, does, may := c.sees(c.form.tags.BeforeName)
	if c.take(length); may {
		return does && c.then(c.argumentName)
	}
	c.pass("}")
	return c.then(c.nextCall)
}

func (c *callReader) argumentName() bool {
	after := c.form.tags.AfterName
	stop := strings.TrimSpace(after)[:1]
	end := strings.Index(c.unread, stop)
	for _, known := range c.parameters.Names() { // which may hold that character
		if strings.HasPrefix(c.unread, known+stop) {
			end = max(end, len(known))
		} else if strings.HasPrefix(known, c.unread) {
			return false
		}
	}
	if end < 0 {
		return false
	}
	name := c.take(end)
	var err error
	if c.argument, err = c.parameters.Argument(name); err != nil {
		c.err = errBrokenCall
	}
	c.pass(c.comma + quoted(name) + ":")
	c.comma, c.key, c.passed = ",", name, ""
	// Only the white space that the template itself writes after a name is no part of the value.
	padding := after[len(strings.TrimRight(after, " \n")):]
	return c.then(c.expect(after, func() bool {
		if len(c.unread) < len(padding) {
			return false
		}
		if c.unread = strings.TrimPrefix(c.unread, padding); c.argument.IsText() {
			c.pass(`"`)
		}
		return c.then(c.value)
	}))
}

// value passes on a text as it comes, and any other value once it is whole.
func (c *callReader) value() bool {
	after := c.form.tags.AfterValue
	tag := strings.TrimSpace(after)
	inQuotes := func(text string) string { text = quoted(text); return text[1 : len(text)-1] }
	written, rest, ends := strings.Cut(c.unread, tag)
	if !ends {
		if c.argument.IsText() {
			c.pass(inQuotes(c.take(len(c.unread) - max(overlap(c.unread, after), overlap(c.unread, tag)))))
		}
		return false
	}
	written, c.unread = strings.TrimSuffix(written, strings.TrimSuffix(after, tag)), rest
	switch value, isValue := c.argument.Value(written, c.form.tags); {
	case c.argument.IsText():
		c.pass(inQuotes(written) + `"`)
	case isValue:
		c.pass(value)
	default:
		c.pass(quoted(written))
	}
	c.parameters = c.parameters.After(c.key, c.passed)
	return c.then(c.nextTag)
}

func quoted(text string) string { return string(chat.Encode(text, len(text))) }
