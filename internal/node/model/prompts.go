package model

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A sketch returns a chat that has the given text at each of its marks, which it numbers from 0.
type sketch func(text func(mark int) string) chat.Request

// A renderer finds out what a server puts into its prompts. Both servers hand those out without running their model.
type renderer struct {
	server *server
	// whole holds the digests of outlines that are known to lose nothing. No user's is added, or the time would tell the shape of another's chat.
	whole map[[sha256.Size]byte]bool
}

// rehearsedTurns is the length of the longest plain chat that need not wait for its outline.
const rehearsedTurns = 32

// outlineTools stand for a chat's tools in its outline. The real ones can be thousands of tokens long.
var outlineTools = []chat.Tool{{Type: "function", Function: chat.Function{Name: "f", Description: "a", Parameters: chat.Schema(noArguments)}}}

// newRenderer tries the outlines of plain chats, with tools and without. In those, user and assistant take turns after one system message or none.
func newRenderer(ctx context.Context, s *server) (*renderer, error) {
	p := &renderer{s, map[[sha256.Size]byte]bool{}}
	// The node reads calls itself, so the server always gets tools with a choice of none.
	for _, empty := range []chat.Request{{}, {Tools: outlineTools, ToolChoice: &chat.ToolChoice{Mode: "none"}}} {
		for _, roles := range [][]string{{chat.User}, {chat.System, chat.User}} {
			if err := p.rehearse(ctx, empty, roles); err != nil && !declined(err) {
				return nil, err
			}
		}
	}
	return p, nil
}

// rehearse notes ever longer chats that begin with the given roles, until one loses a message.
func (p *renderer) rehearse(ctx context.Context, empty chat.Request, roles []string) error {
	plain := sketch(func(text func(int) string) chat.Request {
		r := empty
		for mark, role := range roles {
			r.Messages = append(r.Messages, chat.Message{Role: role, Content: &chat.Content{Text: text(mark)}})
		}
		return r
	})
	for range rehearsedTurns {
		if lost, err := p.lost(ctx, plain); err != nil || len(lost) > 0 {
			return err
		}
		p.whole[plain.digest()] = true
		roles = append(roles, chat.Assistant, chat.User)
	}
	return nil
}

func (s sketch) digest() [sha256.Size]byte {
	r := s(strconv.Itoa)
	return sha256.Sum256(r.Encode())
}

// shows reports whether the prompt has the word that stands at %s in a request.
func (p *renderer) shows(ctx context.Context, request string) (bool, error) {
	var rendered [2]string
	for i, word := range []string{"low", "high"} {
		var err error
		if rendered[i], err = render(ctx, p.server, fmt.Appendf(nil, request, word)); err != nil && !declined(err) {
			return false, err
		}
	}
	return rendered[0] != rendered[1], nil
}

// lost returns the marks that the prompt lacks.
func (p *renderer) lost(ctx context.Context, s sketch) (map[int]bool, error) {
	if p.whole[s.digest()] {
		return nil, nil
	}
	prefix, lost := rand.Text()[:6], map[int]bool{}
	marked := s(func(mark int) string {
		lost[mark] = true
		return prefix + strconv.Itoa(mark) + "X"
	})
	prompt, err := render(ctx, p.server, marked.Encode())
	for _, match := range regexp.MustCompile(prefix+`(\d+)X`).FindAllStringSubmatch(prompt, -1) {
		mark, _ := strconv.Atoi(match[1]) // the node wrote it
		delete(lost, mark)
	}
	return lost, err
}

// render returns the prompt that the server makes of a request.
func render(ctx context.Context, s *server, request []byte) (string, error) {
	if s.isVLLM {
		return renderByVLLM(ctx, s, request)
	}
	var rendered struct {
		Prompt string `json:"prompt"`
	}
	err := s.fetch(ctx, "/apply-template", request, &rendered)
	return rendered.Prompt, err
}

var errOtherPrompts = errors.New("vLLM's /tokenize does not show the prompts of its chats, so a message could be left out unseen: use vLLM 0.36")

// checkAgainstChats fails if vLLM hands out a word that its model would not get. That server renders a chat by another route than /tokenize,
// and tells only how many tokens it came to. So each word that is handed out must add to that count when it grows.
func (p *renderer) checkAgainstChats(ctx context.Context, model chat.Name) error {
	const firstSystem, laterSystem = `{"messages":[{"role":"system","content":"%s"},` + hello + `]}`,
		`{"messages":[` + hello + `,{"role":"assistant","content":"a"},{"role":"system","content":"%s"},` + hello + `]}`
	const question = `{"messages":[{"role":"user","content":"%s"}]}`
	for _, request := range []string{question, firstSystem, laterSystem, chatOfTools, chatOfCall, chatOfUser, chatOfAssistant} {
		shown, err := p.shows(ctx, request)
		switch {
		case err != nil:
			return err
		case !shown && request == question:
			return errOtherPrompts
		case !shown:
			continue
		}
		grown, err := p.growth(ctx, model, request)
		switch {
		case declined(err): // The server then refuses a user's chat of this shape too, and so drops nothing.
		case err != nil:
			return err
		case grown <= 0:
			return errOtherPrompts
		}
	}
	return nil
}

// growth has the server answer a request with a short word at %s and with a long one, and returns how many more tokens it has read of the second.
func (p *renderer) growth(ctx context.Context, model chat.Name, request string) (int, error) {
	var counts [2]int
	for i, word := range []string{"a", "a" + strings.Repeat("-1", 16)} {
		r := oneToken()
		if err := chat.Decode(fmt.Appendf(nil, request, word), &r); err != nil {
			return 0, err
		}
		if r.Model = model; len(r.Tools) > 0 {
			r.ToolChoice = &chat.ToolChoice{Mode: "none"}
		}
		err := p.server.completeAt(ctx, unshared(), r, func(event *chat.Completion) error {
			if event.Usage != nil {
				counts[i] = event.Usage.PromptTokens
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	return counts[1] - counts[0], nil
}
