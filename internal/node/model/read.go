package model

import (
	"bufio"
	"bytes"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// readSize is the room for one read of an answer, which holds a tick's events at 200 tokens a second.
const readSize = 8 << 10

// An answerReader reads the answer of a chat's call.
type answerReader struct {
	*call
	joiner     *eventJoiner
	beforeRead func()
	// parsed are the events of the last read that have not been passed on.
	parsed []*chat.Completion
	// finished says that an event has given a reason for the answer's end, and done that the stream's last has come.
	finished, done bool
}

// read passes on the events of the answer, or the whole of one that is not streamed.
func (r *answerReader) read(each func(*chat.Completion) error) error {
	if strings.HasPrefix(r.resp.Header.Get("Content-Type"), chat.JSONType) {
		whole, err := r.readAll()
		if err == nil {
			err = r.parseEvent(whole, 1)
		}
		r.done = true
		return r.pass(each, err)
	}
	for unread := make([]byte, 0, readSize); ; {
		if len(unread) >= maxWhole { // One event may hold all the rest of an answer.
			return r.ended(bufio.ErrTooLong)
		}
		unread = slices.Grow(unread, readSize/2)
		r.beforeRead()
		n, readErr := r.resp.Body.Read(unread[len(unread):cap(unread)])
		if unread = unread[:len(unread)+n]; readErr == nil && bytes.IndexByte(unread[len(unread)-n:], '\n') < 0 {
			continue
		}
		rest, err := r.parseLines(unread, readErr != nil)
		if err := r.pass(each, err); err != nil || r.done {
			return err
		}
		if readErr != nil {
			return r.ended(readErr)
		}
		unread = append(unread[:0], rest...)
	}
}

// ended judges a stream that has ended without its last event.
func (r *answerReader) ended(cause error) error {
	if r.finished {
		return nil
	}
	return r.broken(cause)
}

// parseLines parses whole lines up to the first fault or the stream's last event, and returns the rest.
func (r *answerReader) parseLines(unread []byte, atEOF bool) (rest []byte, _ error) {
	for {
		size, line, _ := bufio.ScanLines(unread, atEOF)
		if size == 0 {
			return unread, nil
		}
		unread = unread[size:]
		data, isData := chat.EventData(line)
		switch {
		case bytes.HasPrefix(line, []byte("error:")): // as older versions of llama.cpp write it
			return nil, faultError
		case !isData || len(data) == 0:
			continue
		case string(data) == chat.Done:
			r.done = true
			return nil, nil
		}
		var events int
		line, events, unread = r.joiner.join(line, unread)
		data, _ = chat.EventData(line)
		if err := r.parseEvent(data, events); err != nil {
			return nil, err
		}
	}
}

// parseEvent takes the data of an event that stands for some of the server's.
func (r *answerReader) parseEvent(data []byte, events int) error {
	event, err := r.parse(data)
	if err != nil {
		return faultError
	}
	if event.Failed() {
		return failureIn(event.Error)
	}
	reason := finishReason(event)
	if reason == "abort" || reason == "error" {
		return faultError
	}
	if !hasTokens(event) && reason == "" && len(logprobsIn(event)) == 0 && len(event.PromptProgress) == 0 && event.Usage == nil {
		return nil // a server can keep a dead answer's connection alive for ever
	}
	if r.countsTokens && event.Usage == nil {
		event.Usage = usageSoFar(data)
	}
	first := len(r.parsed)
	r.parsed, r.finished = appendByToken(r.parsed, event), r.finished || reason != ""
	for _, part := range r.parsed[first:] {
		if hasTokens(part) {
			part.Tokens = events
		}
	}
	return nil
}

// pass passes on the parsed events, and then returns any fault that came after them. The time that each takes does not count against the server.
func (r *answerReader) pass(each func(*chat.Completion) error, fault error) error {
	if len(r.parsed) > 0 {
		r.steps.Add(1)
		r.watchdog.Stop()
		defer r.watchdog.Reset(r.stall)
	}
	for i, event := range r.parsed {
		event.More = i < len(r.parsed)-1
		r.progress.note(&r.stretch, event)
		if err := each(event); err != nil {
			return err
		}
	}
	if r.parsed = slices.Delete(r.parsed, 0, len(r.parsed)); fault == nil && r.done && !r.finished {
		return faultNoReason
	}
	return fault
}

func logprobsIn(event *chat.Completion) []jsontext.Value {
	if len(event.Choices) == 0 || event.Choices[0].Logprobs == nil {
		return nil
	}
	return event.Choices[0].Logprobs.Content
}

func finishReason(event *chat.Completion) string {
	if len(event.Choices) == 0 || event.Choices[0].FinishReason == nil {
		return ""
	}
	return *event.Choices[0].FinishReason
}

func output(event *chat.Completion) chat.Output {
	if len(event.Choices) == 0 {
		return chat.Output{}
	}
	return event.Choices[0].Output()
}

func hasTokens(event *chat.Completion) bool {
	out := output(event)
	return out.Text() != "" || out.Thought() != "" || answers(out)
}
