package blindlot

import (
	"context"
	"errors"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/openai"
)

const (
	// MaxQuestion is the size of the largest question.
	MaxQuestion = client.MaxQuestion
	// MaxAnswer is the size of the largest answer that Ask will hold. A Stream has no limit.
	MaxAnswer = client.MaxAnswer
)

// Options are what an app supplies. Only Storage is required.
type Options struct {
	// Storage holds the device's state. Every client on one device should be given the same one.
	Storage Storage
	// AccountToken returns the user's JWT, which only issuers see. It is called for each batch of tokens,
	// so it can return a fresh one. An error counts as an outage, unless it wraps [Unauthorized].
	// The default is the Config's account_token.
	AccountToken func(ctx context.Context) (string, error)
	// Transport carries requests to relays and issuers. To change the default, start from the Config's NewTransport.
	// The client follows a later trust root's TLS authorities with a copy of that. A wrapper must pass on each request's context,
	// and hold that very transport and not a Clone.
	Transport http.RoundTripper
	// Now is the wall clock. The default is [time.Now].
	Now func() time.Time
	// MaxAttempts limits how often one call seals its question. Resuming an answer is no attempt.
	// By default a call makes at most 8, with at most 4 tokens.
	MaxAttempts int
}

// A Client asks questions for one device. It is safe for concurrent use,
// and runs nothing in the background except to prepare a question, cancel one or refill its tokens.
type Client struct {
	client      *client.Client
	maxAttempts int
	items       openai.Memory
}

// New returns a client. It does no I/O.
func New(cfg *Config, opts Options) (*Client, error) { return newClient(cfg, opts, nil) }

func init() { client.NewWatched = newClient }

func newClient(cfg *Config, opts Options, watcher *client.Watcher) (*Client, error) {
	if opts.MaxAttempts < 0 {
		return nil, &Error{Code: InvalidConfig, Err: errors.New("Options.MaxAttempts is negative")}
	}
	c, err := client.New(cfg, client.Options{
		Storage: opts.Storage, AccountToken: opts.AccountToken, Transport: opts.Transport, Now: opts.Now, Watcher: watcher,
	})
	if err != nil {
		return nil, err
	}
	return &Client{client: c, maxAttempts: opts.MaxAttempts}, nil
}

type (
	rawKey    struct{}
	chatKey   struct{}
	answerKey struct{}
	modelKey  struct{}
	fileKey   struct{}
)

// WithRawBytes returns a context whose questions may be other bytes than text or a photo. Those are sent with any metadata in them.
func WithRawBytes(ctx context.Context) context.Context { return context.WithValue(ctx, rawKey{}, true) }

func (c *Client) plain(ctx context.Context, question []byte) client.Question {
	raw, file := ctx.Value(rawKey{}) != nil, ctx.Value(fileKey{}) != nil
	chat, answer := nameIn(ctx, chatKey{}), nameIn(ctx, answerKey{})
	return client.Question{Body: question, Raw: raw, File: file, ChatName: chat, AnswerName: answer, Model: modelName(ctx), Final: true, MaxAttempts: c.maxAttempts}
}

// Ask sends a question, which is UTF-8 text or a photo, and returns the whole answer. A photo loses its metadata first. For a file, use AskFile.
//
// It tries again, as the rules of the draw allow, until ctx's deadline, or for 30 seconds if there is none.
// After an error, asking again in the same words is safe: it shows the question to no new node for free.
func (c *Client) Ask(ctx context.Context, question []byte) (*Answer, error) {
	return c.client.Ask(ctx, c.plain(ctx, question))
}

// Stream is like Ask, but returns as soon as the answer starts. The caller must close the Stream.
func (c *Client) Stream(ctx context.Context, question []byte) (*Stream, error) {
	return c.client.Stream(ctx, c.plain(ctx, question))
}

// AskFile is Ask for a file's bytes. It sends only a photo, since any other file may name its author, even one that reads as text.
func (c *Client) AskFile(ctx context.Context, file []byte) (*Answer, error) {
	return c.Ask(context.WithValue(ctx, fileKey{}, true), file)
}

// StreamFile is Stream for a file's bytes, which it treats as AskFile does.
func (c *Client) StreamFile(ctx context.Context, file []byte) (*Stream, error) {
	return c.Stream(context.WithValue(ctx, fileKey{}, true), file)
}

// Prepare gets ready for a question, so that one asked in the next 20 seconds takes a single round trip.
// Call it when the chat screen opens and while the user types, as often as is convenient.
// It returns at once and reports nothing. It prepares for the model of the last request.
func (c *Client) Prepare() { c.PrepareContext(context.Background()) }

// PrepareContext is Prepare, with ctx's values passed to the Transport and to AccountToken.
// Cancelling ctx has no effect.
func (c *Client) PrepareContext(ctx context.Context) {
	c.client.PrepareDraft(ctx, client.Question{Model: modelName(ctx)})
}

// PrepareAsk is Prepare for a large question, such as a photo, that Ask or Stream will probably be given.
// It uploads the question now, under a key that stays on the device unless the question is then asked.
func (c *Client) PrepareAsk(question []byte) {
	c.client.PrepareDraft(context.Background(), client.Question{Body: question})
}

// PrepareAskContext is PrepareAsk for the model and the chat that ctx names. Give it the context that the question will have.
func (c *Client) PrepareAskContext(ctx context.Context, question []byte) {
	c.client.PrepareDraft(ctx, c.plain(ctx, question))
}

// PrepareChat is PrepareAsk for the draft of a chat completion request. It uploads the draft's largest photo,
// so the user may go on typing. Call it when the user attaches a photo. A draft has no headers, so name the chat if its requests carry an API key.
func (c *Client) PrepareChat(draft []byte) { c.PrepareChatContext(context.Background(), draft) }

// PrepareChatContext is PrepareChat for a chat that ctx names. See [WithChat] and [Client.PrepareContext].
func (c *Client) PrepareChatContext(ctx context.Context, draft []byte) {
	c.client.PrepareDraft(ctx, client.Question{Body: draft, Chat: true, ChatName: nameIn(ctx, chatKey{}), Model: modelName(ctx)})
}

// Refresh fetches and verifies the newest manifest. Questions do so by themselves.
func (c *Client) Refresh(ctx context.Context) error { return c.client.Refresh(ctx) }

// Refill fetches tokens now, unless the wallet holds a whole batch and its reserve for the coming days. The client refills by itself, later.
// An app that calls Refill from a background job moves that work off peak, and away from the time of any question.
// The tokens are for the region of the model that ctx names, or else of the last request.
// While the service is overloaded it fails with [Busy].
func (c *Client) Refill(ctx context.Context) error { return c.client.RefillFor(ctx, modelName(ctx)) }

// NetworkChanged drops idle connections and transport tickets. An app that is told of a new network should call it,
// so that no relay can follow the device from one to the other. Answers that are under way go on by themselves.
func (c *Client) NetworkChanged() { c.client.NetworkChanged() }

// Status reads the device's state.
func (c *Client) Status() (Status, error) { return c.client.Status() }

// Close stops any preparation, completes any cancel and any refill of tokens that is due, which takes at most a few seconds,
// and closes idle connections. Questions in flight go on, and new ones fail.
func (c *Client) Close() error {
	c.items.Clear()
	return c.client.Close()
}
