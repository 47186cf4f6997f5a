package proxy

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"larchmere.example/blindlot"
)

// isDone reports whether a line starts the last event. The space after a field's colon is optional.
func isDone(line []byte) bool {
	return bytes.HasPrefix(line, []byte("data: [DONE]")) || bytes.HasPrefix(line, []byte("data:[DONE]"))
}

// copyEvents passes on server-sent events as each one completes.
//
// SDKs take the end of the body, or a [DONE] event, for success. So [DONE] is held back until the
// answer's last chunk has been authenticated, and a broken answer ends with an error event and a cut connection.
func copyEvents(w http.ResponseWriter, answer io.Reader) {
	flusher := http.NewResponseController(w)
	var held []byte
	for {
		held = slices.Grow(held, 4<<10)
		n, err := answer.Read(held[len(held):cap(held)])
		held = held[:len(held)+n]
		if errors.Is(err, io.EOF) {
			_, _ = w.Write(held) // a caller that has gone needs no error
			return
		}
		ready := releasable(held)
		if _, err := w.Write(held[:ready]); err != nil {
			return
		}
		held = held[:copy(held, held[ready:])]
		if err == nil && len(held) > blindlot.MaxAnswer {
			err = &blindlot.Error{Code: blindlot.TooLarge, Err: errors.New("one event of the answer is too large")}
		}
		if err != nil {
			_, _ = fmt.Fprintf(w, "data: %s\n\n", errorBody(string(blindlot.CodeOf(err)), err.Error()))
			_ = flusher.Flush()
			panic(http.ErrAbortHandler)
		}
		if flusher.Flush() != nil {
			return
		}
	}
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
