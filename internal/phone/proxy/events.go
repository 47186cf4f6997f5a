package proxy

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/chat/gather"
)

// maxSilence is how long a stream may send nothing. It is under the shortest read timeout that HTTP clients have by default, httpx's 5 s.
const maxSilence = 4 * time.Second

// events is the response to one question. If the app asked for a stream, it is never silent for long: while the model thinks,
// the headers leave, and then comments. Once they have, a failure can only be an event.
type events struct {
	w http.ResponseWriter

	mu             sync.Mutex
	heartbeat      *time.Timer
	begun, stopped bool
}

func newEvents(w http.ResponseWriter, wanted func() bool) *events {
	e := &events{w: w}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.heartbeat = time.AfterFunc(maxSilence, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		if !e.stopped && (e.begun || wanted()) {
			_ = e.send([]byte(": waiting\n\n")) // a caller that has gone ends the request's context
		}
	})
	return e
}

// send needs e.mu.
func (e *events) send(data []byte) error {
	if !e.begun {
		e.begun = true
		e.w.Header().Set("Content-Type", chat.StreamType)
	}
	e.heartbeat.Reset(maxSilence)
	if _, err := e.w.Write(data); err != nil {
		return err
	}
	return http.NewResponseController(e.w).Flush()
}

// write sends whole events.
func (e *events) write(data []byte) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(data) == 0 && e.begun {
		return nil
	}
	return e.send(data)
}

// finish writes the last events, and leaves it to the server to send them together with the body's end. OpenAI's Python SDK closes its
// connection at [DONE]. If the end came apart from that, it could be left unread, and the answer would count as not delivered.
func (e *events) finish(data []byte) error {
	if err := e.write(nil); err != nil { // the headers, if they have not left
		return err
	}
	e.stop()
	_, err := e.w.Write(data)
	return err
}

// setHeader does nothing once the headers have left.
func (e *events) setHeader(name, value string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.begun {
		e.w.Header().Set(name, value)
	}
}

func (e *events) stop() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.stopped = true
	e.heartbeat.Stop()
}

// end sends a whole answer or an error. If a stream has begun, that is an error, and the connection is cut after it.
func (e *events) end(status int, body []byte) {
	e.stop()
	if !e.begun {
		writeJSON(e.w, status, body)
		return
	}
	_, _ = fmt.Fprintf(e.w, "data: %s\n\n", bytes.ReplaceAll(body, []byte("\n"), nil)) // a caller that has gone needs no error
	_ = http.NewResponseController(e.w).Flush()
	panic(http.ErrAbortHandler)
}

// copy passes on server-sent events as each one completes. SDKs take the end of the body, or a [DONE] event, for success.
// So [DONE] is held back until the answer's last chunk has been authenticated. With atOnce, every event is.
func (e *events) copy(answer io.Reader, atOnce bool) error {
	var held []byte
	for {
		held = slices.Grow(held, 4<<10)
		n, readErr := answer.Read(held[len(held):cap(held)])
		held = held[:len(held)+n]
		if errors.Is(readErr, io.EOF) && atOnce {
			return e.finish(joinIfCut(held))
		} else if errors.Is(readErr, io.EOF) {
			return e.finish(held)
		}
		ready := 0
		if !atOnce {
			ready = releasable(held)
		}
		if err := e.write(held[:ready]); err != nil {
			return err
		}
		held = held[:copy(held, held[ready:])]
		if readErr != nil {
			return readErr
		}
		if len(held) > blindlot.MaxAnswer {
			return &blindlot.Error{Code: blindlot.TooLarge, Err: errors.New("the answer, or one of its events, is too large")}
		}
	}
}

// joinIfCut makes one event of a chat's output, if a limit or a filter has cut it. Beside a strict tool or a schema,
// the SDK's helper throws its own error at that finish reason, which must come while the app's loop still waits.
func joinIfCut(events []byte) []byte {
	var gathered gather.Answer
	rest := events
	for line := range bytes.Lines(events) {
		rest = rest[len(line):]
		data, _ := chat.EventData(line)
		event, err := chat.ParseCompletion(data)
		if err != nil || len(event.Choices) != 1 {
			continue
		}
		gathered.Add(event.Choices[0])
		if reason := event.Choices[0].FinishReason; reason != nil && (*reason == "length" || *reason == "content_filter") {
			whole := gathered.Choice()
			for i := range whole.Message.ToolCalls {
				whole.Message.ToolCalls[i].Index = &i
			}
			event.Choices[0] = chat.Choice{Delta: whole.Message, FinishReason: reason}
			joined := chat.AppendEvent(nil, event)
			if whole.Logprobs != nil { // the helper would count those of a first event twice
				event.Choices[0] = chat.Choice{Delta: new(chat.Output), Logprobs: whole.Logprobs, FinishReason: reason}
				joined = chat.AppendEvent(joined, event)
			}
			return append(joined, bytes.TrimLeft(rest, "\r\n")...)
		}
	}
	return events
}

// isDone reports whether a line starts the last event. The space after a field's colon is optional.
func isDone(line []byte) bool {
	return bytes.HasPrefix(line, []byte("data: [DONE]")) || bytes.HasPrefix(line, []byte("data:[DONE]"))
}

// releasable returns the length of the whole events at the start of data, up to any [DONE].
func releasable(data []byte) int {
	ready, at := 0, 0
	for line := range bytes.Lines(data) {
		at += len(line)
		if isDone(line) {
			break
		}
		if string(line) == "\n" || string(line) == "\r\n" {
			ready = at
		}
	}
	return ready
}
