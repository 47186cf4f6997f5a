package model

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"regexp"
	"strconv"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A promptReader finds out what a server puts into its prompts.
type promptReader interface {
	// shows reports whether the prompt has the word that stands at %s in a request.
	shows(ctx context.Context, request string) (bool, error)
	// lost returns the marks that the prompt lacks.
	lost(ctx context.Context, s sketch) (map[int]bool, error)
}

// A sketch returns a chat that has the given text at each of its marks, which it numbers from 0.
type sketch func(text func(mark int) string) chat.Request

// A renderer reads llama.cpp's prompts, which that server hands out.
type renderer struct {
	server *server
	// whole holds the digests of outlines that are known to lose nothing. No user's is added, or the time would tell the shape of another's chat.
	whole map[[sha256.Size]byte]bool
}

// rehearsedTurns is the length of the longest plain chat that need not wait for its outline.
const rehearsedTurns = 32

// learnRenderer tries the outlines of plain chats, in which user and assistant take turns after one system message or none.
func learnRenderer(ctx context.Context, s *server) (promptReader, error) {
	p := renderer{s, map[[sha256.Size]byte]bool{}}
	for _, roles := range [][]string{{chat.User}, {chat.System, chat.User}} {
		plain := sketch(func(text func(int) string) (r chat.Request) {
			for mark, role := range roles {
				r.Messages = append(r.Messages, chat.Message{Role: role, Content: &chat.Content{Text: text(mark)}})
			}
			return r
		})
		for range rehearsedTurns {
			lost, err := p.lost(ctx, plain)
			if err != nil && !declined(err) {
				return nil, err
			}
			if err != nil || len(lost) > 0 {
				break
			}
			p.whole[plain.digest()] = true
			roles = append(roles, chat.Assistant, chat.User)
		}
	}
	return p, nil
}

func (s sketch) digest() [sha256.Size]byte {
	r := s(strconv.Itoa)
	r.Model = "" // llama.cpp has one template, whatever the name.
	return sha256.Sum256(r.Encode())
}

func (p renderer) shows(ctx context.Context, request string) (bool, error) {
	var rendered [2]string
	for i, word := range []string{"low", "high"} {
		var err error
		if rendered[i], err = render(ctx, p.server, fmt.Appendf(nil, request, word)); err != nil && !declined(err) {
			return false, err
		}
	}
	return rendered[0] != rendered[1], nil
}

func (p renderer) lost(ctx context.Context, s sketch) (map[int]bool, error) {
	if p.whole[s.digest()] {
		return nil, nil
	}
	prefix, lost := rand.Text()[:12], map[int]bool{}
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

// A counter reads vLLM's prompts by their length, which it reports: a text that is left out adds no tokens when it grows.
// It asks for answers of one token, so the prompts are made just as a user's is.
type counter struct {
	server *server
	model  chat.Name
	// unit is how many tokens one more piece of filler adds.
	unit int
	// repeats says that the template shows some later message twice, which in a sum could make up for one that is lost.
	repeats bool
	// owner is the chat whose outlines these are, if they may be cached. Each turn's goes on from the last one's.
	owner salt
}

// maxCounts bounds the requests for one outline.
const maxCounts = 24

// maxSingleCounts bounds the marks of an outline that are each counted alone.
const maxSingleCounts = 256

// filler can be a text or a name. Tokenizers cut it before and after each digit, so its tokens are in proportion.
func filler(pieces int) string { return "a1" + strings.Repeat("-1", pieces) + "a" }

// learnCounter returns nil for a server whose counts tell nothing.
func learnCounter(ctx context.Context, s *server, model chat.Name) (promptReader, error) {
	c := counter{server: s, model: model}
	// A tokenizer that joins the pieces, or a server that only estimates from the letters, is not in proportion.
	const many = 16
	grown := map[int]int{}
	for _, pieces := range []int{1, many} {
		var err error
		if grown[pieces], err = c.growth(ctx, `{"messages":[{"role":"user","content":"`+testQuestion+` %s"}]}`, pieces); err != nil && !declined(err) {
			return nil, err
		}
	}
	if c.unit = grown[1]; c.unit <= 0 || grown[many] != many*c.unit {
		return nil, nil
	}
	for _, roles := range [][]string{{chat.User, chat.Assistant, chat.User}, {chat.System, chat.User, chat.Assistant, chat.System, chat.User}} {
		for marked := 1; marked < len(roles); marked++ {
			var r chat.Request
			for _, role := range roles {
				r.Messages = append(r.Messages, chat.Message{Role: role, Content: &chat.Content{Text: "a"}})
			}
			r.Messages[marked].Content.Text = "%s"
			grown, err := c.growth(ctx, string(r.Encode()), 1)
			if err != nil && !declined(err) {
				return nil, err
			}
			c.repeats = c.repeats || grown > c.unit
		}
	}
	return c, nil
}

// growth returns how many tokens some pieces of filler add, at %s in a request.
func (c counter) growth(ctx context.Context, request string, pieces int) (int, error) {
	var counts [2]int
	for i := range counts {
		r := chat.Request{Model: c.model}
		err := chat.Decode(fmt.Appendf(nil, request, filler(i*pieces)), &r)
		if err == nil {
			counts[i], err = c.count(ctx, r)
		}
		if err != nil {
			return 0, err
		}
	}
	return counts[1] - counts[0], nil
}

func (c counter) count(ctx context.Context, r chat.Request) (tokens int, err error) {
	r.MaxTokens, r.Stream = new(1), true
	err = c.server.completeAt(ctx, c.owner.placement(), r, func(event *chat.Completion) error {
		if event.Usage != nil {
			tokens = event.Usage.PromptTokens
		}
		return nil
	})
	if err == nil && tokens == 0 {
		return 0, faultError
	}
	return tokens, err
}

// shows leaves it to the server to refuse what it has refused here. vLLM takes some choices of a tool and not others.
func (c counter) shows(ctx context.Context, request string) (bool, error) {
	grown, err := c.growth(ctx, request, 1)
	if declined(err) {
		return true, nil
	}
	return grown > 0, err
}

// lost lengthens all marks, and parts a range of them for as long as it has not grown as it should.
func (c counter) lost(ctx context.Context, s sketch) (map[int]bool, error) {
	marks := 0
	s(func(int) string { marks++; return "" })
	if c.repeats && marks > maxSingleCounts {
		return nil, problem.New(problem.Rejected, "with this model's chat template, a chat may have %d texts and calls", maxSingleCounts)
	}
	// pieces is the filler of the marks before one. The first outweighs the rest, since templates that repeat a system message could make up for those.
	// Its weight is rounded up, so that it seldom changes from turn to turn.
	pieces := func(mark int) int { return mark + min(mark, 1)<<bits.Len(uint(marks)) }
	// lengthened counts the prompt with the marks before one lengthened.
	lengthened := func(end int) (int, error) {
		r := s(func(mark int) string { return filler(pieces(min(mark+1, end)) - pieces(min(mark, end))) })
		// The real tools could be thousands of tokens, and a call that ends after one could fail the server.
		if len(r.Tools) > 0 {
			r.ToolChoice = &chat.ToolChoice{Mode: "none"}
			r.Tools = []chat.Tool{{Type: "function", Function: chat.Function{Name: r.Tools[0].Function.Name, Description: "a", Parameters: chat.Schema(noArguments)}}}
		}
		return c.count(ctx, r)
	}
	counts := map[int]int{}
	lost := map[int]bool{}
	for ranges := [][2]int{{0, marks}}; len(ranges) > 0; ranges = ranges[1:] {
		from, to := ranges[0][0], ranges[0][1]
		for _, end := range ranges[0] {
			if counts[end] == 0 {
				var err error
				if counts[end], err = lengthened(end); err != nil {
					return nil, err
				}
			}
		}
		grown, due := counts[to]-counts[from], c.unit*(pieces(to)-pieces(from))
		middle := (from + to) / 2
		if from == 0 {
			middle = 1
		}
		switch {
		case grown == due && !c.repeats, grown > 0 && to-from == 1:
		case grown > 0 && (c.repeats || len(counts)+len(ranges) < maxCounts):
			ranges = append(ranges, [2]int{from, middle}, [2]int{middle, to})
		case grown < due:
			for mark := from; mark < to; mark++ {
				lost[mark] = true
			}
		}
	}
	return lost, nil
}
