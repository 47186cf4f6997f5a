package mobile

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/traced"
)

// A Call is one question, which another thread can cancel. Use it for one thing, once.
type Call struct {
	client     *client.Client
	ctx        context.Context
	cancel     context.CancelFunc
	chatName   string
	answerName string
	raw        bool
	trace      call.Trace
	file       bool
}

// NewCall starts a call that ends after the given time, or with 0 after the client's own limits.
func (c *Client) NewCall(timeoutMillis int64) *Call {
	call := &Call{client: c.client}
	ctx := context.WithValue(context.Background(), client.TraceKey{}, &call.trace)
	if timeoutMillis > 0 {
		call.ctx, call.cancel = context.WithTimeout(ctx, min(time.Duration(timeoutMillis), math.MaxInt64/time.Millisecond)*time.Millisecond)
	} else {
		call.ctx, call.cancel = context.WithCancel(ctx)
	}
	return call
}

// NameChat says which chat the call belongs to, by a name such as its ID in the app's database. Call it before asking.
// Calls under one name go to one node whatever their words, and a new name is a new chat. The name stays on the device.
func (c *Call) NameChat(name string) { c.chatName = name }

// NameAnswer lets the answer outlive the call and the app, so Cancel does not stop it. Call it before asking. The same request under
// the same name reads the same answer from its start, until ten minutes after its end, and is otherwise asked again.
func (c *Call) NameAnswer(name string) { c.answerName = name }

// AllowRawBytes lets the question be other bytes than text or a photo. Those are sent with any metadata in them. Call it before asking.
func (c *Call) AllowRawBytes() { c.raw = true }

// MarkAsFile says that the question is a file's bytes. Only a photo is then sent, since any other file may name its author,
// even one that reads as text. Call it before asking.
func (c *Call) MarkAsFile() { c.file = true }

func (c *Call) plain(question []byte) client.Question {
	return client.Question{Body: question, Raw: c.raw, File: c.file, ChatName: c.chatName, AnswerName: c.answerName}
}

// Timing says where the call spent its time until its answer began or it failed, and its node's release, in the form of
// the header Server-Timing. Call it once the method that asks has returned. Nothing of it is sent.
func (c *Call) Timing() string { return traced.ServerTiming(c.trace) }

// Cancel ends the call, and frees the node.
func (c *Call) Cancel() { c.cancel() }

// Refill is the client's Refill, as a call that can be cancelled.
func (c *Call) Refill() error {
	defer c.cancel()
	return c.client.RefillFor(c.ctx, "")
}

// An Answer says that an answer came whole, and where from.
type Answer struct {
	Body           []byte // empty if it went to a Listener
	Status         int    // of a Chat, as in HTTP; otherwise 200
	Seat           int64
	Pool           string // empty if the fleet names none
	Hardware       string // "sev-snp" or "tdx"; empty if the trust root demands none
	LiveSeats      int    // how many the seat was drawn from
	Measurement    string
	LogSize        int64 // of the witnessed checkpoint that lists the measurement
	LogRoot        string
	SealedAtMillis int64  // since 1970, by the device's clock
	Receipt        []byte // JSON, for "blindlot verify"
	LingerRefused  bool   // the node had no room to wait for a sleeping app, and waits only the usual 8 s
}

// A Listener receives an answer in pieces, on the thread of the call. If the answer is UTF-8, so is each piece.
// The answer is whole only if the call then returns no error. On iOS a piece's bytes are only lent, so copy what you keep.
type Listener interface {
	OnPiece(piece []byte)
}

// Ask sends a question and returns the whole answer.
func (c *Call) Ask(question []byte) (*Answer, error) {
	defer c.cancel()
	answer, err := c.client.Ask(c.ctx, c.plain(question))
	if err != nil {
		return nil, err
	}
	return newAnswer(answer.Body, http.StatusOK, answer.Details)
}

// Stream sends a question and passes the answer to a listener as it comes.
func (c *Call) Stream(question []byte, listener Listener) (*Answer, error) {
	defer c.cancel()
	stream, err := c.client.Stream(c.ctx, c.plain(question))
	if err != nil {
		return nil, err
	}
	return deliver(stream, http.StatusOK, listener)
}

// Chat sends the JSON of an OpenAI chat completion request, less any field that identifies the user.
// The response's body goes to the listener, or without one into the Answer.
func (c *Call) Chat(request []byte, listener Listener) (*Answer, error) {
	defer c.cancel()
	stream, status, err := c.post(request)
	if err != nil {
		return nil, err
	}
	return deliver(stream, status, listener)
}

// post sends a chat completion request. The caller closes the stream.
func (c *Call) post(request []byte) (stream *client.Stream, status int, err error) {
	// On iOS the request's bytes are only lent, and a Reply outlives the call that brought them.
	stream, err = c.client.Stream(c.ctx, client.Question{Body: bytes.Clone(request), Chat: true, ChatName: c.chatName, AnswerName: c.answerName})
	if err != nil {
		return nil, 0, err
	}
	return stream, stream.Status, nil
}

func deliver(stream *client.Stream, status int, listener Listener) (*Answer, error) {
	defer stream.Close()
	var body []byte
	for in := newPieces(stream); ; {
		piece, err := in.next()
		if listener == nil {
			body = append(body, piece...)
		} else if len(piece) > 0 {
			listener.OnPiece(piece)
		}
		switch {
		case isEnd(err):
			return newAnswer(body, status, stream.Details)
		case err != nil:
			return nil, err
		case len(body) > client.MaxAnswer:
			return nil, &call.Error{Code: call.TooLarge, Err: errors.New("the answer needs a listener")}
		}
	}
}

func newAnswer(body []byte, status int, d client.Details) (*Answer, error) {
	receipt, err := json.Marshal(d.Receipt)
	return &Answer{
		Body: body, Status: status, Pool: d.Pool, Hardware: d.Hardware, Seat: int64(d.Seat), LiveSeats: d.LiveSeats, Measurement: d.Measurement,
		LogSize: int64(d.Checkpoint.Size), LogRoot: d.Checkpoint.Root, SealedAtMillis: d.Receipt.SealedAt.UnixMilli(), Receipt: receipt,
		LingerRefused: d.LingerRefused,
	}, err
}
