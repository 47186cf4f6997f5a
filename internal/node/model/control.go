package model

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A server looks for its model's control tokens in the whole prompt, and no option tells it which parts the template wrote.
// So "</s>" or "<|im_start|>system" in a question, or in a page that a tool fetched, would end a turn or begin another's.

// joiner is invisible, and means that the characters on its two sides belong together.
const joiner = "\u2060"

// An escaper keeps text from being read as control tokens, by putting a joiner into the spelling of each. The zero one knows only barred spellings.
type escaper struct {
	tokens    []string
	spellings *strings.Replacer
}

var (
	// barred matches the spelling that most models give their control tokens, and that is hardly ever anything else.
	barred = regexp.MustCompile(`<([|｜][^\s<>|｜]+[|｜]?>)`)
	// bracketed matches what may be a template's mark.
	bracketed = regexp.MustCompile(`<[^\s<>]{3,}>|\[/?[A-Z_]{3,}\]`)
)

// marksIn returns what may be a template's marks. Apps send thoughts back within two, for the template to take out, and those begin no turn.
func marksIn(text string) []string {
	return slices.DeleteFunc(bracketed.FindAllString(text, -1), func(mark string) bool { return mark == "<think>" || mark == "</think>" })
}

// learnMarks finds the marks that vLLM's template writes in chats with every role.
func learnMarks(ctx context.Context, s *server) (marks []string, _ error) {
	for _, request := range []string{`{"messages":[{"role":"system","content":"%s"},` + hello + `]}`, chatOfAssistant, chatOfTools, chatOfCall} {
		prompt, err := render(ctx, s, fmt.Appendf(nil, request, "a"))
		if err != nil && !declined(err) {
			return nil, err
		}
		marks = append(marks, marksIn(prompt)...)
	}
	return marks, nil
}

// learnEscaper finds the tokens that llama.cpp makes of their spelling only when it looks for control tokens.
// It makes "user-defined" ones of their spelling in any case, and does not say which those are. So each that the template uses as a mark counts too.
func learnEscaper(ctx context.Context, s *server, vocabulary uint32) (none escaper, _ error) {
	const batch = 4096
	var props struct {
		Template string `json:"chat_template"`
	}
	if err := s.fetch(ctx, "/props", nil, &props); err != nil {
		return none, err
	}
	// It keeps the spellings from running together into one endless word.
	gap, err := tokenize(ctx, s, " a.", false)
	if err != nil {
		return none, err
	}
	var spellings []string
	for first := uint32(0); first < vocabulary; first += batch {
		var tokens []uint32
		for token := first; token < min(first+batch, vocabulary); token++ {
			tokens = append(append(tokens, token), gap...)
		}
		text, suspects, err := controlTokensIn(ctx, s, tokens)
		if err != nil {
			return none, err
		}
		for _, mark := range marksIn(text) {
			if strings.Contains(props.Template, mark) {
				spellings = append(spellings, mark)
			}
		}
		// A control token's neighbours may be cut differently too, so each is tried alone.
		for _, token := range suspects {
			spelling, found, err := controlTokensIn(ctx, s, []uint32{token})
			if err != nil {
				return none, err
			}
			if slices.Contains(found, token) {
				spellings = append(spellings, spelling)
			}
		}
	}
	return newEscaper(spellings), nil
}

func newEscaper(spellings []string) escaper {
	var pairs []string
	for _, spelling := range spellings {
		// A spelling that holds a joiner could be made again by each pass.
		if _, size := utf8.DecodeRuneInString(spelling); size < len(spelling) && !strings.Contains(spelling, joiner) {
			pairs = append(pairs, spelling, spelling[:size]+joiner+spelling[size:])
		}
	}
	return escaper{spellings, strings.NewReplacer(pairs...)}
}

// controlTokensIn spells tokens, and returns those that the text is read as only when control tokens are looked for.
func controlTokensIn(ctx context.Context, s *server, tokens []uint32) (text string, found []uint32, err error) {
	if text, err = spellTokens(ctx, s, tokens); err != nil {
		return "", nil, err
	}
	plain, err := tokenize(ctx, s, text, false)
	if err != nil {
		return "", nil, err
	}
	found, err = tokenize(ctx, s, text, true)
	slices.Sort(plain)
	slices.Sort(found)
	return text, slices.DeleteFunc(slices.Compact(found), func(token uint32) bool {
		_, isPlain := slices.BinarySearch(plain, token)
		return isPlain
	}), err
}

// spellTokens returns the text of some of llama.cpp's tokens.
func spellTokens(ctx context.Context, s *server, tokens []uint32) (string, error) {
	var spelled struct {
		Content string `json:"content"`
	}
	err := s.fetch(ctx, "/detokenize", chat.Encode(map[string]any{"tokens": tokens}, 0), &spelled)
	return spelled.Content, err
}

func tokenize(ctx context.Context, s *server, text string, withControl bool) ([]uint32, error) {
	var read struct {
		Tokens []uint32 `json:"tokens"`
	}
	request := map[string]any{"content": text, "parse_special": withControl}
	if s.isVLLM { // which always looks for control tokens
		request = map[string]any{"prompt": text, "add_special_tokens": false}
	}
	err := s.fetch(ctx, "/tokenize", chat.Encode(request, len(text)), &read)
	return read.Tokens, err
}

func (e escaper) text(text string) string {
	if strings.Contains(text, "<") { // Most texts have none, and the expression would copy each.
		text = barred.ReplaceAllString(text, "<"+joiner+"$1")
	}
	// One pass misses a spelling that begins inside another.
	for before := ""; e.spellings != nil && text != before; {
		before, text = text, e.spellings.Replace(text)
	}
	return text
}

// refuse fails if a word that must stay as it is holds the spelling of a control token.
func (e escaper) refuse(field string, word chat.Name) error {
	if e.text(string(word)) != string(word) {
		return fmt.Errorf("%q holds the spelling of one of the model's control tokens: remove it", field)
	}
	return nil
}

// options refuses the words that a template may copy from a request's options.
func (e escaper) options(r *chat.Request, _ *terms) error {
	inTemplate := cmp.Or(r.ChatTemplateKwargs, new(chat.TemplateOptions))
	return cmp.Or(e.refuse("reasoning_effort", r.ReasoningEffort), e.refuse("reasoning_effort", inTemplate.ReasoningEffort))
}

// tools escapes what a template shows of each tool. The schema of an answer is not shown.
func (e escaper) tools(r *chat.Request, _ *terms) error {
	for i := range r.Tools {
		f := &r.Tools[i].Function
		f.Description = e.text(f.Description)
		var err error
		f.Parameters, err = e.schema(f.Parameters, mayCall(r))
		if err = cmp.Or(e.refuse("name", f.Name), err); err != nil {
			return fmt.Errorf("tools[%d]: %w", i, err)
		}
	}
	return nil
}

// schema escapes each string in a schema. If the server makes the calls' grammar of it, a joiner in a name or value would reach the app,
// so only annotations are escaped then, and any other such string is refused.
func (e escaper) schema(s chat.Schema, serverBinds bool) (chat.Schema, error) {
	var out chat.Schema
	in, copied := jsontext.NewDecoder(bytes.NewBuffer(s), jsontext.AllowDuplicateNames(true)), 0
	for in.PeekKind() != 0 {
		if in.PeekKind() != '"' {
			_, _ = in.ReadToken() // a Schema is valid JSON
			continue
		}
		written, _ := in.ReadValue()
		text, _ := jsontext.AppendUnquote(nil, written)
		escaped := e.text(string(text))
		if escaped == string(text) {
			continue
		}
		if serverBinds && !isAnnotation(in.StackPointer()) {
			return nil, errors.New(`a name or value in its "parameters" holds the spelling of one of the model's control tokens: remove it`)
		}
		end := int(in.InputOffset())
		out, copied = append(append(out, s[copied:end-len(written)]...), quoted(escaped)...), end
	}
	return append(out, s[copied:]...), nil
}

var (
	annotationPlace = regexp.MustCompile(`/(description|title|\$comment|default|examples/\d+)$`)
	valuePlace      = regexp.MustCompile(`/(const|enum/\d+)/`)
)

// isAnnotation reports whether the string at a place in a schema is sure to bind no value.
func isAnnotation(at jsontext.Pointer) bool {
	return annotationPlace.MatchString(string(at)) && !valuePlace.MatchString(string(at))
}

// messages escapes all that people, models and tools have said.
func (e escaper) messages(r *chat.Request, t *terms) error {
	for i := range r.Messages {
		m := &r.Messages[i]
		m.Name, m.ReasoningContent = chat.Name(e.text(string(m.Name))), e.text(m.ReasoningContent)
		for j := range m.ToolCalls {
			call := &m.ToolCalls[j].Function
			call.Name, call.Arguments = chat.Name(e.text(string(call.Name))), e.json(call.Arguments)
		}
		switch {
		case m.Content == nil:
		case i == len(r.Messages)-1 && t.begunCall != "":
			e.begunCall(m, t)
		case m.Role == chat.ToolRole:
			e.content(m.Content, e.json)
		default:
			e.content(m.Content, e.text)
		}
	}
	return nil
}

// stringWithEscapes matches what stands between two quotes of JSON, if that has an escape.
var stringWithEscapes = regexp.MustCompile(`[^"\\]*(?:\\.[^"\\]*)+`)

// json is text for what a server may parse as JSON, and write again without escapes such as \u003c.
func (e escaper) json(text string) string {
	return e.text(stringWithEscapes.ReplaceAllStringFunc(text, func(written string) string {
		plain, err := jsontext.AppendUnquote(nil, `"`+written+`"`)
		if escaped := e.text(string(plain)); err == nil && escaped != string(plain) {
			written = quoted(escaped)
			return written[1 : len(written)-1]
		}
		return written
	}))
}

// maxSpelling is longer than any control token.
const maxSpelling = 128

// content escapes each text of a message. Templates may trim its parts and write them end to end, so a joiner also parts a spelling that spans several.
func (e escaper) content(c *chat.Content, escape func(string) string) {
	c.Text = escape(c.Text)
	before := ""
	for _, part := range c.Parts {
		if part.Text == nil {
			continue
		}
		*part.Text = escape(*part.Text)
		trimmed := strings.TrimSpace(*part.Text)
		if before = before[max(len(before)-maxSpelling, 0):] + trimmed; e.text(before) != before {
			*part.Text, before = joiner+*part.Text, trimmed
		}
	}
}
