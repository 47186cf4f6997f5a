package model

import (
	"net/http"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/node/events"
	"larchmere.example/blindlot/internal/wire/chat"
)

// A textReply streams the text alone, for a plain question. It has no place for a finish reason, so any but the usual one is an error.
type textReply struct {
	out     node.Answer
	started bool
	space   string // held back until a word comes, so that an empty answer has no output
}

func (r *textReply) add(choice chat.Choice, _ *ending) error {
	text := r.space + choice.Output().Text() + choice.Output().Refusal
	r.space = ""
	if !r.started && strings.TrimSpace(text) == "" {
		r.space = text
		return nil
	}
	if !r.started {
		r.started = true
		r.out.WriteHeader(http.StatusOK, http.Header{"Content-Type": {"text/plain; charset=utf-8"}})
	}
	_, err := r.out.Write([]byte(text))
	return err
}

func (r *textReply) flows() bool { return r.started }

func (r *textReply) finish(e *ending) error {
	switch {
	case e.reason != "stop":
		return errTruncated
	case !r.started:
		return errEmpty
	default:
		return nil
	}
}

// An eventReply streams a chat. Its finish reason leaves last, so that no SDK takes a failed answer for a finished one.
type eventReply struct {
	out       node.Answer
	withUsage bool
	events    *events.Writer          // nil until the first event
	padding   func(frame, tokens int) // the question's Pad
	buffer    []byte
}

// begin returns the first event's role, and otherwise nothing.
func (r *eventReply) begin(e *ending) string {
	if r.events != nil {
		return ""
	}
	r.events = events.NewWriter(e.head)
	r.out.WriteHeader(http.StatusOK, http.Header{"Content-Type": {chat.StreamType}})
	return chat.Assistant
}

func (r *eventReply) add(choice chat.Choice, e *ending) error {
	delta, tokens := choice.Output(), e.unsent
	delta.Role, r.buffer, e.unsent = r.begin(e), r.buffer[:0], 0
	frame := r.events.Frame()
	if delta.Role != "" && choice.Logprobs != nil { // OpenAI's SDK for JavaScript would count the first event's log probabilities twice
		r.buffer, delta.Role = r.events.AppendChoice(r.buffer, chat.Choice{Delta: &chat.Output{Role: delta.Role}}), ""
	}
	r.buffer = r.events.AppendChoice(r.buffer, chat.Choice{Delta: &delta, Logprobs: choice.Logprobs})
	if choice.Logprobs != nil { // These have no usual size. They weigh as they did when each token had an event.
		frame, tokens = len(r.buffer)+tokens*frame, 0
	}
	if r.padding != nil {
		r.padding(frame, tokens)
	}
	_, err := r.out.Write(r.buffer)
	return err
}

func (r *eventReply) flows() bool { return r.events != nil }

func (r *eventReply) finish(e *ending) error {
	delta, usage := &chat.Output{Role: r.begin(e)}, e.usage
	if !r.withUsage {
		usage = nil
	}
	return r.out.Finish(r.events.AppendEnd(r.events.AppendChoice(nil, chat.Choice{Delta: delta, FinishReason: &e.reason}), usage))
}

// A wholeReply sends a chat that the app did not ask to have streamed, once it has ended.
type wholeReply struct {
	out node.Answer
	// hasStops says that any token may end the answer, though the server goes on.
	hasStops bool
	// logprobs can take 2 KB a token, so they count against the question's memory. size is theirs.
	question *node.Question
	logprobs *chat.Logprobs
	size     int
}

func (r *wholeReply) add(choice chat.Choice, _ *ending) error {
	if choice.Logprobs == nil {
		return nil
	}
	r.logprobs = appendLogprobs(r.logprobs, choice.Logprobs.Content)
	more := 0
	for _, entry := range choice.Logprobs.Content {
		more += len(entry)
	}
	if r.size += more; r.size > maxWhole {
		return errTruncated
	}
	return reserve(r.question, 2*more) // The answer's JSON holds them a second time.
}

func (r *wholeReply) flows() bool { return !r.hasStops }

func (r *wholeReply) finish(e *ending) error {
	choice := e.gathered.Choice()
	choice.Message, choice.Logprobs, choice.FinishReason = e.terms.spell(*choice.Message), r.logprobs, &e.reason
	whole := e.head
	whole.Object, whole.Choices, whole.Usage = "chat.completion", chat.List[chat.Choice]{choice}, e.usage
	r.out.WriteHeader(http.StatusOK, http.Header{"Content-Type": {chat.JSONType}})
	return r.out.Finish(chat.Encode(whole, e.gathered.Size()+r.size))
}

// A withheldReply passes nothing on until it is released, and then joins what it has. So the number of a flush's events,
// and with it the flush's size, does not follow the tokens.
type withheldReply struct {
	reply
	ownsSlot func() bool
	held     []chat.Choice
}

// maxJoined keeps an event small, though its answer has long been withheld.
const maxJoined = 64

func (r *withheldReply) add(choice chat.Choice, _ *ending) error {
	r.held = append(r.held, choice)
	return nil
}

// offer releases the reply if its answer owns its slot.
func (r *withheldReply) offer(e *ending) error {
	if !r.ownsSlot() {
		return nil
	}
	return r.release(e)
}

func (r *withheldReply) release(e *ending) error {
	defer func() { r.held = slices.Delete(r.held, 0, len(r.held)) }()
	for choices := range slices.Chunk(r.held, maxJoined) {
		if err := r.reply.add(joinChoices(choices), e); err != nil {
			return err
		}
	}
	return nil
}
