package client

import (
	"sync"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/wire/chat"
)

// A hearing follows what the app has read of one stream. It is safe for concurrent use.
type hearing struct {
	said string // what the assistant had already said to the turn
	chat bool

	mu         sync.Mutex
	transcript *chat.Transcript // nil for a plain question
	unread     int              // bytes that have come, and that the app has not read
}

func (h *hearing) came(n int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unread += n
}

func (h *hearing) read(p []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unread -= len(p)
	if h.transcript != nil {
		_, _ = h.transcript.Write(p) // It never fails.
	}
}

// text returns the text of a chat's answer, as far as the app has read it.
func (h *hearing) text() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.chat {
		return ""
	}
	return h.transcript.Text()
}

// seemsWhole reports whether the app could take what it has read for a whole answer. whole says that one has come.
func (h *hearing) seemsWhole(whole bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return whole && h.unread == 0 || h.transcript != nil && h.transcript.MayHaveEnded()
}

// openQuestions maps each *asking that has not ended to nil, or once a chat's answer has begun to its *hearing.
type openQuestions struct{ sync.Map }

// awaitCanceled waits for the end of each question whose context has ended.
func (o *openQuestions) awaitCanceled() {
	for key := range o.Range {
		if a := key.(*asking); a.ctx.Err() != nil {
			<-a.over
		}
	}
}

// heard returns what the app has read of each open answer that a request may be going on from.
func (o *openQuestions) heard(q call.Question) []call.Heard {
	var found []call.Heard
	for key, value := range o.Range {
		a := key.(*asking)
		if h, begun := value.(*hearing); begun && a.question.Caller == q.Caller && a.question.Answers < q.Answers {
			found = append(found, call.Heard{Call: a.call, Text: h.said + h.text()})
		}
	}
	return found
}
