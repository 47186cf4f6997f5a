package model

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"image"
	"image/png"
	"regexp"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/photo"
)

// testQuestion is longer than a block of vLLM's prompt cache, so that asking it twice shows whether a cache is in use.
// No model can finish its answer within testTokens.
const testQuestion = "This is a test, and not a user's question. Go on counting, up to 100: 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12,"

// testTokens makes the test a real answer. A server that can no longer decode still gives the first token, which comes with reading the prompt.
const testTokens = 48

// A medium is a kind of question. A server can fall sick for one alone.
type medium int

const (
	textMedium medium = iota
	photoMedium
	vectorMedium
	speechMedium
	media // how many there are
)

// A shape is how much a question asks of the server, apart from what it says. The zero one is that of the plain test.
type shape struct {
	text   int // in bytes of padding
	tokens int // that the answer may have
	medium medium
}

// shapeOf returns the shape of a request that has been translated for the server. Its text is as much padding as has about the prompt's tokens.
// That estimate may be high, so it adds nothing beyond the longest prompt that the server has read.
func (t *tester) shapeOf(r *chat.Request) shape {
	s, padded := shape{tokens: *r.MaxTokens}, 0
	for _, tool := range r.Tools {
		padded += asPadding(tool.Function.Description) + asPadding(string(tool.Function.Parameters))
	}
	for _, m := range r.Messages {
		words := wordsOf(m)
		s.text, padded = s.text+len(words), padded+asPadding(words)+asPadding(m.ReasoningContent)
		for _, call := range m.ToolCalls {
			padded += asPadding(call.Function.Arguments)
		}
		if m.Content != nil && slices.ContainsFunc(m.Content.Parts, func(p chat.Part) bool { return p.Type == chat.ImagePart }) {
			s.medium = photoMedium
		}
	}
	s.text = max(s.text, min(padded, t.longestRead))
	return s
}

// asPadding returns how many bytes of padding have about a text's tokens. It takes each character but a Latin letter or a space for a token.
func asPadding(text string) (length int) {
	for _, r := range text {
		if r == ' ' || 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' {
			length++
		} else {
			length += len(padding)
		}
	}
	return length
}

var (
	errCached = errors.New("it has reused an earlier prompt, which would let one phone read another's question: turn its prompt cache off")
	errWrong  = errors.New("its answer is not the one that the release expects")
	errEnough = errors.New("the test has had its tokens")
)

// padding is about one token.
const padding = "word "

// fillContext has the server read the longest prompt that it takes, to within a 64th. It refuses longer ones before any work.
// So a release whose machines cannot serve its context never starts, and a later failure at any length is the seat's own.
func (t *tester) fillContext(ctx context.Context, tokens int) error {
	for text := tokens * len(padding); ; text -= text / 64 {
		if err := t.askLong(ctx, text); !errors.Is(err, errContextExceeded) {
			t.longestRead = text
			return err
		}
	}
}

// askLong has the server read that much text, and begin an answer.
func (t *tester) askLong(ctx context.Context, text int) error {
	if text <= len(testQuestion) {
		return nil
	}
	if _, err := t.complete(ctx, padded(text), testTokens, 1); !errors.Is(err, faultNoToken) {
		return err
	}
	return nil // A sound model may have nothing to say to padding.
}

// padded returns the test question, lengthened to about that many bytes.
func padded(text int) *chat.Content {
	return &chat.Content{Text: strings.Repeat(padding, max(text-len(testQuestion), 0)/len(padding)) + testQuestion}
}

// askChat asks the test question in a shape, and reads testTokens of its answer.
func (t *tester) askChat(ctx context.Context, like shape) error {
	content := padded(like.text)
	if like.medium == photoMedium {
		content = &chat.Content{Parts: chat.List[chat.Part]{{Type: chat.ImagePart, ImageURL: testPhoto()}, {Type: chat.TextPart, Text: &content.Text}}}
	}
	_, err := t.complete(ctx, content, max(like.tokens, testTokens), testTokens)
	return err
}

// askKnown asks one of the release's questions. The error never quotes the answer, which on a sick server could hold a user's words.
func (t *tester) askKnown(ctx context.Context, index int) error {
	q := t.config.Questions[index]
	limit := int(cmp.Or(q.MaxTokens, 256))
	answer, err := t.complete(ctx, &chat.Content{Text: q.Ask}, limit, limit)
	if err != nil {
		return err
	}
	if right, _ := regexp.MatchString(q.Expect, answer); !right { // The node's configuration has been validated.
		return errWrong
	}
	return nil
}

// rateSlack is how far a test may fall behind the release's rate, as it may while the server reads somebody's long prompt.
const rateSlack = 5 * time.Second

// complete returns the text of an answer that may have limit tokens, of which it reads no more than enough.
func (t *tester) complete(ctx context.Context, content *chat.Content, limit, enough int) (string, error) {
	r := chat.Request{
		Model: t.name, MaxTokens: &limit, Temperature: new(0.0), Stream: true,
		Messages: chat.List[chat.Message]{{Role: chat.User, Content: content}},
	}
	var text strings.Builder
	var tokens int
	var first time.Time
	lap := lap{watch: &t.stopwatch}
	defer lap.end()
	err := t.server.complete(ctx, r, func(event *chat.Completion) error {
		if event.Usage != nil && event.Usage.PromptDetails.CachedTokens > 0 {
			return errCached
		}
		if !hasTokens(event) {
			return nil
		}
		if lap.note(event.Tokens); tokens == 0 {
			first = time.Now()
		}
		// A quick release's whole test takes less than rateSlack, so it gets only a quarter of that time as slack.
		each := t.config.TokenTime()
		if time.Since(first) > time.Duration(tokens+event.Tokens-1)*each+min(rateSlack, testTokens/4*each) {
			return faultSlow
		}
		out := output(event)
		text.WriteString(out.Text())
		if tokens += event.Tokens; tokens >= enough && limit > enough {
			return errEnough
		}
		return nil
	})
	switch {
	case errors.Is(err, errEnough):
		err = nil
	case err == nil && tokens == 0:
		err = faultNoToken
	}
	return text.String(), err
}

func (t *tester) askVector(ctx context.Context) error {
	_, err := t.server.embed(ctx, &chat.Embeddings{Model: t.name, Input: chat.Inputs{testQuestion}})
	return err
}

// testPhoto is new noise each time, so that no cache can spare the server the work.
func testPhoto() *chat.Image {
	noise := image.NewGray(image.Rect(0, 0, 64, 64))
	rand.Read(noise.Pix)
	var file bytes.Buffer
	_ = png.Encode(&file, noise) // a buffer takes everything
	return &chat.Image{URL: chat.DataURL{Photo: photo.Photo{Type: "image/png", Data: file.Bytes()}}}
}
