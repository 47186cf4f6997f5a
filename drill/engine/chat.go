package engine

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/chat"
)

// ChatPath is where a node takes a chat request.
const ChatPath = "/v1/chat/completions"

// A Message is one of a chat's. Its content needs no escaping in JSON.
type Message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

// specTextSize is the length of the marker and the spec, in hex, with which a user's message starts.
const specTextSize = markerSize + 2*(specSize-markerSize)

// A Chat is a conversation so far, oldest message first.
type Chat []Message

// Ask returns the chat with a new user message of about the given size, which starts with the spec.
// The rest is incompressible text that follows from seed.
func (c Chat) Ask(s Spec, size int, seed uint64) Chat {
	raw := s.Body(specSize+max(size-specTextSize, 0)*3/4, seed)
	text := hex.AppendEncode(slices.Clone(marker), raw[markerSize:specSize])
	text = base64.RawStdEncoding.AppendEncode(text, raw[specSize:])
	return append(slices.Clip(c), Message{"user", string(text)})
}

// Answered returns the chat with the answer to its last message.
func (c Chat) Answered(text string) Chat { return append(slices.Clip(c), Message{"assistant", text}) }

// Request returns the chat as a streamed request of the OpenAI API.
func (c Chat) Request() []byte {
	b := []byte(`{"stream":true,"messages":[`)
	for _, m := range c {
		b = fmt.Appendf(b, `{"role":"%s","content":"%s"},`, m.Role, m.Content)
	}
	return append(b[:len(b)-1], "]}"...)
}

// digests returns that of the chat up to the end of each message. The last covers every byte, so the answer shows
// that the node got the earlier turns too.
func (c Chat) digests() [][sha256.Size]byte {
	h, digests := sha256.New(), make([][sha256.Size]byte, len(c))
	for i, m := range c {
		fmt.Fprintf(h, "%s\x00%s\x00", m.Role, m.Content)
		h.Sum(digests[i][:0])
	}
	return digests
}

// spec returns the one in a user's message.
func (m Message) spec() (Spec, error) {
	if len(m.Content) < specTextSize {
		return Spec{}, errNotOurs
	}
	raw, hexErr := hex.AppendDecode([]byte(m.Content[:markerSize]), []byte(m.Content[markerSize:specTextSize]))
	spec, err := parseSpec(raw)
	return spec, errors.Join(hexErr, err)
}

// Reading returns that of all the chat's messages but the first skip. An answer is of the kind of its question.
func (c Chat) Reading(skip int) (sum Reading) {
	var kind Spec
	for i, m := range c {
		if m.Role == "user" {
			kind, _ = m.spec() // A message that is none of the drill's takes no time.
		}
		if r := kind.Reading(len(m.Content)); i >= skip {
			sum = Reading{sum.Bytes + r.Bytes, sum.Prefill + r.Prefill}
		}
	}
	return sum
}

// parseChat returns a request's chat, and the spec in its last message. The chat is never empty, even beside an error.
func parseChat(body []byte) (Chat, Spec, error) {
	var request struct {
		Messages Chat `json:"messages"`
	}
	if err := chat.Decode(body, &request); err != nil || len(request.Messages) == 0 {
		return Chat{{}}, Spec{}, errNotOurs
	}
	spec, err := request.Messages[len(request.Messages)-1].spec()
	return request.Messages, spec, err
}

// A chat's answer is a stream of server-sent events, one for each flush that has something to say,
// and then chatEnd. An event's ID holds, in hex, the seat (4 bytes), the start of the chat's digest
// (4), the time of the flush in Unix nanoseconds (8) and how many messages were cached (2).
// The contents together are letters that follow from the digest, as many as the workload's answer size.
const (
	eventStart  = `data: {"id":"`
	eventMiddle = `","choices":[{"delta":{"content":"`
	eventEnd    = "\"}}]}\n\n"
	chatEnd     = "data: {\"choices\":[{\"delta\":{},\"finish_reason\":\"stop\"}]}\n\ndata: [DONE]\n\n"
	idSize      = 18
)

func appendLetters(dst []byte, source *rand.ChaCha8, n int) []byte {
	const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789 ."
	dst = slices.Grow(dst, n)
	text := dst[len(dst) : len(dst)+n]
	_, _ = source.Read(text)
	for i, b := range text {
		text[i] = letters[b%byte(len(letters))]
	}
	return dst[:len(dst)+n]
}

// A chatWriter produces one chat's answer.
type chatWriter struct {
	*writer
	cached int
}

func (w chatWriter) flush(dst []byte, upTo int, now time.Time) []byte {
	n := max(upTo-w.sent, 0)
	if n == 0 && w.started {
		return dst
	}
	id := append(binary.BigEndian.AppendUint32(make([]byte, 0, idSize), w.seat), w.digest[:4]...)
	id = binary.BigEndian.AppendUint64(id, uint64(now.UnixNano()))
	id = binary.BigEndian.AppendUint16(id, uint16(w.cached)) // No client sends more than 4,096 messages.
	dst = append(hex.AppendEncode(append(dst, eventStart...), id), eventMiddle...)
	w.sent, w.started = w.sent+n, true
	return append(appendLetters(dst, &w.text, n), eventEnd...)
}

func (chatWriter) end(dst []byte) []byte { return append(dst, chatEnd...) }

// A ChatVerifier checks one chat's answer byte for byte, as it arrives.
type ChatVerifier struct {
	digest  [sha256.Size]byte
	source  rand.ChaCha8
	total   int
	text    []byte
	started bool
	partial []byte // of the event being read, or of the end
}

// NewChatVerifier expects the answer to a chat whose last message has the given spec.
func NewChatVerifier(s Spec, c Chat) *ChatVerifier {
	v := &ChatVerifier{digest: c.digests()[len(c)-1], total: int(s.AnswerBytes)}
	v.source.Seed(v.digest)
	return v
}

// Check takes the next bytes of the answer, and calls flushed for each event that ends in them.
func (v *ChatVerifier) Check(p []byte, flushed func(Flush)) error {
	v.partial = append(v.partial, p...)
	for !v.textComplete() {
		event, rest, whole := bytes.Cut(v.partial, []byte(eventEnd))
		if !whole {
			return nil
		}
		f, ok := v.event(event)
		if !ok {
			return ErrWrong
		}
		flushed(f)
		v.partial = append(v.partial[:0], rest...)
	}
	if !bytes.HasPrefix([]byte(chatEnd), v.partial) {
		return ErrWrong
	}
	return nil
}

func (v *ChatVerifier) event(event []byte) (Flush, bool) {
	rest, hasStart := bytes.CutPrefix(event, []byte(eventStart))
	idText, content, hasMiddle := bytes.Cut(rest, []byte(eventMiddle))
	id, err := hex.AppendDecode(make([]byte, 0, idSize), idText)
	before := len(v.text)
	switch {
	case !hasStart || !hasMiddle || err != nil || len(id) != idSize || !bytes.Equal(id[4:8], v.digest[:4]):
		return Flush{}, false
	case len(content) > v.total-before || len(content) == 0 && v.total > 0:
		return Flush{}, false
	}
	v.text, v.started = appendLetters(v.text, &v.source, len(content)), true
	f := Flush{Seat: binary.BigEndian.Uint32(id), At: time.Unix(0, int64(binary.BigEndian.Uint64(id[8:]))), Bytes: len(content)}
	f.Cached = int(binary.BigEndian.Uint16(id[16:]))
	return f, bytes.Equal(content, v.text[before:])
}

func (v *ChatVerifier) textComplete() bool { return v.started && len(v.text) == v.total }

// Complete reports whether the whole answer has been checked.
func (v *ChatVerifier) Complete() bool { return v.textComplete() && len(v.partial) == len(chatEnd) }

// Text returns the answer's text so far.
func (v *ChatVerifier) Text() string { return string(v.text) }
