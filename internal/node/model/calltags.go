package model

import (
	"regexp"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/node/model/schema"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Some templates write each argument between tags, and a text with no quotes or escapes. A text that holds one of the form's marks then looks
// like a call in which the model has left a tag out, and the text 5 looks like the number. This file reads such arguments, and fails where it cannot tell.

var (
	errMarkInText = problem.New(problem.Rejected, "the end of a text in the model's call is unclear: the text holds one of the chat template's own tags, or its closing tag is missing")
	errLayout     = problem.New(problem.Rejected, "the model has laid out a text in its call unlike its chat template, so the white space around that text is unclear")
)

// tagged is what a callReader knows of the arguments of one call between tags.
type tagged struct {
	parameters schema.Parameters
	// marks are the form's valueMarks.
	marks []string
	// values are the arguments that have ended. The first sent of them have been passed on, and the rest wait for the call's end to settle a type.
	values []schema.Value
	sent   int

	// name and argument are those of the value that is being read, and written is that value so far.
	name     string
	argument schema.Argument
	written  strings.Builder
	// opened says that the value began with the white space that the template writes there.
	opened bool
}

// streams reports whether the value that is being read can be passed on as it comes.
func (t *tagged) streams() bool { return t.sent == len(t.values) && t.argument.IsText() }

// lead returns the JSON that stands before the value of the next argument to be passed on.
func (t *tagged) lead(name string) string {
	return strings.Repeat(",", min(t.sent, 1)) + quoted(name) + ":"
}

// tag matches a mark, or the start of one that a name follows.
var tag = regexp.MustCompile(`<[^<>]+>?|\[/?[A-Z_]+\]`)

// valueMarks returns the marks that a text would swallow if a tag around it were missing or doubled. The first is its closing tag.
func (f *callForm) valueMarks() []string {
	t := f.tags
	return slices.Concat([]string{strings.TrimSpace(t.AfterValue), t.BeforeName}, tag.FindAllString(t.AfterName, -1), tag.FindAllString(f.close, -1))
}

// nextTag reads the start of an argument, or sees the end of the call.
// A call that lacks its opening mark needs its closing one. With neither, it may be an example that the model only shows.
func (c *callReader) nextTag() bool {
	end := c.form.tags.End
	if c.unopened && c.calls == 1 {
		end = c.form.close
	}
	length, opens, mayOpen := sees(c.unread, c.form.tags.BeforeName)
	_, closes, mayClose := sees(c.unread, end)
	switch {
	case opens:
		c.take(length)
		return c.then(c.argumentName)
	case closes:
		return c.endArguments()
	case !mayOpen && !mayClose:
		c.err = errBrokenCall
	}
	return false
}

func (c *callReader) endArguments() bool {
	t := c.tagged
	if err := t.parameters.Settle(t.values); err != nil {
		c.err = problem.New(problem.Rejected, "an argument of the model's call may be a text or another value, and %v", err)
		return false
	}
	for _, value := range t.values[t.sent:] {
		c.passValue(value)
	}
	c.pass("}")
	return c.then(c.nextCall)
}

func (c *callReader) passValue(value schema.Value) {
	c.pass(c.tagged.lead(value.Name) + value.JSON)
	c.tagged.sent++
}

func (c *callReader) argumentName() bool {
	t, after := c.tagged, c.form.tags.AfterName
	stop := strings.TrimSpace(after)[:1]
	end, known := strings.Index(c.unread, stop), false
	for _, name := range t.parameters.Names() { // which may hold that character
		if strings.HasPrefix(c.unread, name+stop) {
			end, known = max(end, len(name)), true
		} else if strings.HasPrefix(name, c.unread) {
			return false
		}
	}
	if end < 0 {
		return false
	}
	t.name = c.take(end)
	t.written.Reset()
	var err error
	if !known && (strings.ContainsAny(t.name, "\r\n") || strings.Contains(t.name, c.form.tags.BeforeName)) {
		c.err = errBrokenCall
	} else if t.argument, err = t.parameters.Argument(t.name); err != nil {
		c.err = problem.New(problem.Rejected, "an argument of the model's call cannot be read: %v", err)
	}
	return c.then(c.expect(after, c.openValue))
}

// openValue reads the white space that the template writes after a name. Any other is part of the value.
func (c *callReader) openValue() bool {
	t, padding := c.tagged, trailingSpace(c.form.tags.AfterName)
	if len(c.unread) < len(padding) {
		return false
	}
	if c.unread, t.opened = strings.CutPrefix(c.unread, padding); t.streams() {
		c.pass(t.lead(t.name) + `"`)
	}
	return c.then(c.value)
}

// value reads on to the next mark. The value ends at a closing tag, if another argument or the end of the call follows that.
func (c *callReader) value() bool {
	tags, marks := c.form.tags, c.tagged.marks
	at, mark := firstOf(c.unread, marks...)
	if mark == "" {
		c.write(min(at, len(c.unread)-overlap(c.unread, tags.AfterValue)))
		return false
	}
	rest := c.unread[at+len(mark):]
	if mark == marks[0] {
		_, opens, mayOpen := sees(rest, tags.BeforeName)
		_, closes, mayClose := sees(rest, tags.End)
		if opens || closes {
			return c.endValue(at, rest)
		} else if mayOpen || mayClose {
			return false
		}
	}
	if c.write(at); c.tagged.argument.MayBeText() {
		after := strings.TrimLeft(rest, " \t\r")
		if !c.mayQuote(mark) || strings.HasPrefix(after, "\n") {
			c.err = errMarkInText
		}
		if c.err != nil || after == "" {
			return false
		}
	}
	c.write(len(mark))
	return true
}

// mayQuote reports whether a mark at this point of a text can only be part of the text, provided that the line goes on after it.
// That takes a template which gives each tag a line of its own, and other characters before the mark on its line.
func (c *callReader) mayQuote(mark string) bool {
	before := strings.TrimRight(c.tagged.written.String(), " \t")
	return c.tagged.opened && strings.HasSuffix(c.form.tags.AfterName, "\n") && mark != c.form.tags.BeforeName && before != "" && !strings.HasSuffix(before, "\n")
}

// write adds the start of unread to the value.
func (c *callReader) write(length int) {
	text := c.take(length)
	if c.tagged.written.WriteString(text); c.tagged.streams() {
		text = quoted(text)
		c.pass(text[1 : len(text)-1])
	}
}

// endValue ends the value at the closing tag that begins at an index of unread, and that rest follows.
func (c *callReader) endValue(at int, rest string) bool {
	t, tags := c.tagged, c.form.tags
	last, closed := strings.CutSuffix(c.unread[:at], strings.TrimSuffix(tags.AfterValue, strings.TrimSpace(tags.AfterValue)))
	if !t.opened {
		last = c.unread[:at]
	}
	c.write(len(last))
	written := t.written.String()
	value, ok := t.argument.Read(t.name, written, tags)
	// A text is laid out as the template does it, or else stands on one line with both its tags. Models also put a single line break
	// between the tags of an empty text. Under a name that the schema lacks, that may be a text which has run into its name.
	isEmpty := written == "" && slices.Contains(t.parameters.Names(), t.name)
	laidOut := t.opened && (closed || isEmpty) || !t.opened && !strings.Contains(written, "\n")
	switch {
	case !ok:
		c.err = errBrokenCall
	case t.argument.MayBeText() && !laidOut:
		c.err = errLayout
	case t.streams():
		c.pass(`"`)
		t.sent++
	case t.sent == len(t.values) && value.IsSure():
		c.passValue(value)
	}
	t.values, c.unread = append(t.values, value), rest
	return c.then(c.nextTag)
}
