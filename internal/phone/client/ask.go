package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/wire/bhttp/framed"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/exchange/asks"
)

const (
	// MaxQuestion is the size of the largest question.
	MaxQuestion = layout.MaxQuestion
	// MaxAnswer is the size of the largest answer that Ask will hold. A Stream has no limit.
	MaxAnswer = call.MaxAnswer
)

// ErrTooLarge refuses a question that is over MaxQuestion.
var ErrTooLarge = call.Wrap(call.TooLarge, errors.New("the question is over the limit"))

var errUnnamed = call.Errorf(call.Rejected,
	`this app's configuration has "require_chat_names", and the request names no chat: `+
		`give it a Blindlot-Chat header or use WithChat, with one name for all of the chat's turns and retries, and a new one for each new chat`)

// A Question is what an app asks.
type Question struct {
	Body []byte
	// Chat says that Body is a request of the OpenAI chat API. Only those have later turns.
	Chat bool
	// Path, if Chat is not set, names another JSON API of the node's, for a Body that the caller has cleaned.
	// With neither, Body is a plain question: text, or a photo.
	Path string
	// Raw lets a plain question be other bytes than those. File says that it is a file's bytes, and so no text.
	Raw, File bool
	// ChatName is the app's name for the chat that the question belongs to, if it gave one.
	ChatName string
	// Headers, and Fields that Body no longer has, tell its sender from others who share the client. Like the name, they are not sent.
	Headers, Fields chat.Caller
	// Model chooses the pool, unless Body is a chat request that names its own. It is not sent.
	Model string
	// Final says that a draft's Model is its question's even if it is empty. Otherwise that stands for the last request's.
	Final bool
	// UntilEOF says that the app learns of the answer's end only once the Stream has returned io.EOF.
	UntilEOF bool
	// MaxAttempts limits how many envelopes the call seals. Zero means the default.
	MaxAttempts int
	// AnswerName, if set, lets a later call read the same answer. It is not sent.
	AnswerName string
}

// A Checkpoint names one state of the public log.
type Checkpoint struct {
	Size uint64 `json:"size"`
	Root string `json:"root"` // in base64, as in the log's own checkpoints
}

// Details say where a question went, and what the client had verified when it sealed it.
type Details struct {
	Pool        string     `json:"pool,omitempty"`     // empty if the fleet names none
	Hardware    string     `json:"hardware,omitempty"` // "sev-snp" or "tdx"; empty if the trust root demands none
	Seat        uint32     `json:"seat"`
	LiveSeats   int        `json:"live_seats"`  // how many the seat was drawn from
	Measurement string     `json:"measurement"` // of the seat's software, in hex
	Checkpoint  Checkpoint `json:"checkpoint"`
	Draws       int        `json:"draws"`    // seats that this call held, the first included
	Attempts    int        `json:"attempts"` // times that this call sealed the question; resuming is none
	// Advice is for the app's author. It is set if the request had to wait on this device behind its sender's others.
	Advice string `json:"advice,omitempty"`
	// LingerRefused says that the node had no room to wait for a sleeping app, or it or the device none to keep a named answer.
	LingerRefused bool `json:"linger_refused,omitempty"`
	// Receipt lets anyone check the seat, the measurement and the checkpoint offline.
	Receipt *Receipt `json:"-"`
}

// An Answer is a whole, authenticated answer.
type Answer struct {
	Body []byte
	Details
}

// A CleanerKey holds, in a context, the proxy's func(*Question) that cleans a kind of request which only the proxy serves.
type CleanerKey struct{}

// A TraceKey holds, in a context, the *call.Trace of its question.
type TraceKey struct{}

// clean returns a question as it is sealed, with all that could identify its sender taken out.
func (q Question) clean() (call.Question, error) {
	if len(q.Body) > MaxQuestion {
		return call.Question{}, ErrTooLarge
	}
	c := call.Question{Model: q.Model}
	head := &framed.Request{Method: http.MethodPost, Scheme: "https", Authority: "node.invalid", Path: q.Path}
	body := q.Body
	switch {
	case q.Chat:
		request, caller, err := chat.ParseWithCaller(body)
		if err != nil {
			return c, call.Wrap(call.Rejected, err)
		}
		head.Path = chat.Path
		// Both of these read the whole history, and take about as long.
		var encoding sync.WaitGroup
		encoding.Go(func() { body, c.Prompt = request.EncodeTurn() })
		describeChat(request, &c)
		q.Fields = cmp.Or(q.Fields, caller)
		encoding.Wait()
		c.Model = cmp.Or(string(request.Model), q.Model)
	case q.Path == "":
		scrubbed, err := chat.ScrubAsk(body, !q.File, q.Raw)
		if err != nil {
			return c, call.Wrap(call.Rejected, err)
		}
		head.Path = asks.AskPath
		body = scrubbed
	}
	if len(body) > MaxQuestion {
		return c, ErrTooLarge
	}
	if head.Path != asks.AskPath {
		head.Header = framed.Fields{{Name: "content-type", Value: chat.JSONType}}
	}
	c.Request = seal.Request{Head: head, Body: body}
	if !c.Chat {
		c.Content = draw.Single(head.Path, body)
	}
	c.Caller = sha256.Sum256(fmt.Appendf(nil, "%t %q %q %q", q.Chat, q.Headers, q.Fields, q.ChatName))
	c.Content = c.Content.Named(q.ChatName).From(sha256.Sum256(fmt.Appendf(nil, "%q %q", q.Headers.Lasting, q.Fields.Lasting)))
	return c, nil
}

// describeChat fills in what the draw and the chat's secret go by.
func describeChat(request *chat.Request, c *call.Question) {
	h := request.History()
	c.Chat, c.Content, c.Said = true, draw.Chat(h.Users, h.Setting), h.Said
	c.Claim = call.Claim{Answers: h.Answers, LastAnswer: h.LastAnswer, Messages: len(request.Messages), BeforeAnswer: h.BeforeAnswer, Sampled: request.Sampled()}
}

// An asking is a run for an answer, from the app's call until its end is recorded.
type asking struct {
	*run
	question call.Question
	cancel   context.CancelFunc
	over     chan struct{} // closes when end returns
	// reopen gives the question its seat back. It is nil unless the question is on record as answered.
	reopen func(draw.Ending)
}

// begin claims the seat that is already a question's own, if any. It waits for no server,
// so that none can choose whether the question is in time for a prepared draw.
func (c *Client) begin(ctx context.Context, q Question, streamed bool) (*asking, error) {
	began := time.Now()
	switch {
	case c.isClosed():
		return nil, errClosed
	case ctx.Err() != nil:
		return nil, call.Explain(call.Wrap(call.Unavailable, ctx.Err()), ctx.Err())
	}
	if q.Chat && q.ChatName == "" && c.config.requireChatNames {
		return nil, errUnnamed
	}
	cleaned, err := q.clean()
	if err != nil {
		return nil, err
	}
	cleaned.Trace, _ = ctx.Value(TraceKey{}).(*call.Trace)
	var named naming
	if q.AnswerName != "" {
		err = c.entrance.pass(ctx, func() (err error) {
			named, err = c.lookUp(ctx, q.AnswerName, &cleaned)
			return err
		})
		if err != nil {
			return nil, call.Explain(call.StorageError(err), ctx.Err())
		}
	}
	pass, err := c.gates.enter(ctx, cleaned)
	if err != nil {
		return nil, err
	}
	cleaned.Streamed, cleaned.AnyStatus = streamed, streamed && (q.Chat || q.Path != "")
	if head := cleaned.Request.Head; c.config.linger > 0 {
		head.Header = append(head.Header, layout.Linger(c.config.linger))
	}
	spec := question.Call{MaxAttempts: q.MaxAttempts, Linger: c.config.linger, Attended: ctx.Value(AttendedKey{}) != nil}
	spec.Deadline, _ = ctx.Deadline()
	ctx, cancel := context.WithCancel(ctx)

	a := &asking{run: c.newRun(ctx), question: cleaned, cancel: cancel, over: make(chan struct{})}
	a.wanted, a.forAnswer, a.content, a.pass, a.named = cleaned.Recall == nil, true, &a.question.Content, pass, named
	err = c.entrance.pass(ctx, func() error {
		heard := c.askings.heard(cleaned)
		c.askings.Store(a, nil)
		var claim *call.Update
		c.with(func(now call.Time) { a.call, claim = c.device.Ask(now, a.run, spec, cleaned, heard) })
		return a.update(claim)
	})
	if t := cleaned.Trace; t != nil {
		defer func() { t.Device += time.Since(began) }()
	}
	if err != nil {
		if pass.leave(); a.call == nil {
			cancel()
			return nil, err
		}
		return nil, a.end(err, call.Ending{})
	}
	if stock := a.Stock(); stock.Empty && stock.FirstContact && !stock.Spare {
		a.connectIssuer()
	}
	return a, nil
}

// Ask sends a question and returns the whole answer. Nothing reaches the app before,
// so an answer that is lost with its node is asked for again.
func (c *Client) Ask(ctx context.Context, q Question) (*Answer, error) {
	began := time.Now()
	a, err := c.begin(ctx, q, false)
	if err != nil {
		return nil, err
	}
	err = a.pursue()
	if err = a.end(err, call.Ending{Waited: time.Since(began)}); err != nil {
		return nil, err
	}
	_, content := a.call.Response()
	return &Answer{content, a.details()}, nil
}

func newDetails(d call.Destination) Details {
	receipt := newReceipt(d.Recipient, d.View, d.SealedAt)
	return Details{
		Pool:        d.Recipient.Pool(),
		Hardware:    receipt.Hardware,
		Seat:        d.Seating.Seat,
		LiveSeats:   int(d.Seating.Live),
		Measurement: receipt.Measurement,
		Checkpoint:  receipt.Checkpoint,
		Draws:       d.Draws,
		Attempts:    d.Attempts,
		Receipt:     receipt,
	}
}
