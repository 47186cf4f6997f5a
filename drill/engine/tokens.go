package engine

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"time"

	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/wire/chat"
)

// A model's answer is text alone, since the node rewrites all that surrounds it. Its first token starts with a head, in hex:
// the seat (4 bytes), the time of that token in Unix nanoseconds (8), the nanoseconds between tokens (4), and how many messages were cached (2).
// The rest is letters that follow from the digest of the whole chat.
type tokenHead struct {
	seat   uint32
	at     time.Time
	step   time.Duration
	cached int
}

const tokenHeadSize = 2 * (4 + 8 + 4 + 2)

// tokens returns how many a model's answer has.
func (s Spec) tokens() int { return max(int(s.AnswerBytes)/workload.ModelTokenBytes, 1) }

func modelText(s Spec, digest [sha256.Size]byte) []byte {
	return appendLetters(nil, rand.NewChaCha8(digest), s.tokens()*workload.ModelTokenBytes)
}

// tokens cuts an answer's letters into tokens, and puts the head before the first.
func (h tokenHead) tokens(letters []byte) []string {
	text, tokens := string(letters), make([]string, len(letters)/workload.ModelTokenBytes)
	for i := range tokens {
		tokens[i] = text[i*workload.ModelTokenBytes:][:workload.ModelTokenBytes]
	}
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, h.seat), uint64(h.at.UnixNano()))
	b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(b, uint32(h.step)), uint16(h.cached))
	tokens[0] = hex.EncodeToString(b) + tokens[0]
	return tokens
}

func parseTokenHead(text []byte) (tokenHead, error) {
	b, err := hex.AppendDecode(nil, text)
	if err != nil {
		return tokenHead{}, ErrWrong
	}
	return tokenHead{
		seat: binary.BigEndian.Uint32(b), at: time.Unix(0, int64(binary.BigEndian.Uint64(b[4:]))),
		step: time.Duration(binary.BigEndian.Uint32(b[12:])), cached: int(binary.BigEndian.Uint16(b[16:])),
	}, nil
}

// A TextVerifier checks every byte of a model's answer to a plain question, as it arrives.
type TextVerifier struct {
	letters []byte
	checked int
	// headText is as much of the head as has come.
	headText []byte
	head     tokenHead
}

// NewTextVerifier expects a model's answer to a chat whose last message has the given spec. A plain question is a chat of one message.
func NewTextVerifier(s Spec, c Chat) *TextVerifier {
	return &TextVerifier{letters: modelText(s, c.digests()[len(c)-1])}
}

// Check takes the next text of the answer. If that has letters, it calls flushed once, with the time at which the model made the first of them.
func (v *TextVerifier) Check(p []byte, flushed func(Flush)) (err error) {
	if n := min(tokenHeadSize-len(v.headText), len(p)); n > 0 {
		if v.headText, p = append(v.headText, p[:n]...), p[n:]; len(v.headText) == tokenHeadSize {
			v.head, err = parseTokenHead(v.headText)
		}
	}
	if err != nil || !bytes.HasPrefix(v.letters[v.checked:], p) {
		return ErrWrong
	}
	if len(p) > 0 {
		made := v.head.at.Add(time.Duration(v.checked/workload.ModelTokenBytes) * v.head.step)
		v.checked += len(p)
		flushed(Flush{Seat: v.head.seat, At: made, Bytes: len(p), Cached: v.head.cached})
	}
	return nil
}

// Complete reports whether the whole answer has been checked.
func (v *TextVerifier) Complete() bool { return v.checked == len(v.letters) }

// Text returns the answer's text so far.
func (v *TextVerifier) Text() string { return string(v.headText) + string(v.letters[:v.checked]) }

// An EventVerifier checks a model's answer to a streamed chat. The events may divide the text in any way.
// They must bring all of it, then the reason "stop", and then the stream's end.
type EventVerifier struct {
	*TextVerifier
	partial, text  []byte
	stopped, ended bool
}

// NewEventVerifier is NewTextVerifier for a streamed chat.
func NewEventVerifier(s Spec, c Chat) *EventVerifier {
	return &EventVerifier{TextVerifier: NewTextVerifier(s, c)}
}

// Check takes the next bytes of the stream, and calls flushed once if events with text end in them.
func (v *EventVerifier) Check(p []byte, flushed func(Flush)) error {
	v.partial, v.text = append(v.partial, p...), v.text[:0]
	rest := v.partial
	for {
		event, after, whole := bytes.Cut(rest, []byte("\n\n"))
		if !whole {
			break
		}
		if rest = after; !v.event(event) {
			return ErrWrong
		}
	}
	if v.partial = append(v.partial[:0], rest...); v.ended && len(rest) > 0 {
		return ErrWrong
	}
	return v.TextVerifier.Check(v.text, flushed)
}

// event finds its fields by their names, which is several times cheaper than to parse it. The letters need no escapes.
func (v *EventVerifier) event(event []byte) (ok bool) {
	data, isData := bytes.CutPrefix(event, []byte("data: "))
	if v.stopped {
		v.ended, ok = true, !v.ended && isData && string(data) == chat.Done
		return ok
	}
	_, delta, hasDelta := bytes.Cut(data, []byte(`"delta":{`))
	delta, after, _ := bytes.Cut(delta, []byte("}"))
	delta = bytes.TrimPrefix(bytes.TrimPrefix(delta, []byte(`"role":"assistant"`)), []byte(","))
	text, hasText := bytes.CutPrefix(delta, []byte(`"content":"`))
	text, closed := bytes.CutSuffix(text, []byte(`"`))
	v.text, v.stopped = append(v.text, text...), string(after) == `,"finish_reason":"stop"}]}`
	return isData && hasDelta && (hasText && closed || len(delta) == 0) && (v.stopped || string(after) == `,"finish_reason":null}]}`)
}

// Complete reports whether the whole answer and the stream's end have been checked.
func (v *EventVerifier) Complete() bool { return v.ended && v.TextVerifier.Complete() }
