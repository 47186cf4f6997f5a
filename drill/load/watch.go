package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/wire/problem"
)

// newWatcher returns the watcher of every phone's client.
func (g *Generator) newWatcher() client.Watcher {
	return client.Watcher{
		View: func(ctx context.Context, v client.View) {
			g.noteCheckpoint(sessionOf(ctx).phone, record.Checkpoint{Size: v.Size, Root: v.Root})
		},
		Draw:    during((*asking).noteDraw),
		Seal:    during((*asking).noteSeal),
		Message: during((*asking).noteMessage),
		Outcome: during((*asking).noteOutcome),
	}
}

// during turns a method of a question into a watcher's function, which holds the question's lock.
func during[T any](note func(*asking, T)) func(context.Context, T) {
	return func(ctx context.Context, v T) {
		a := sessionOf(ctx).asking
		a.mu.Lock()
		defer a.mu.Unlock()
		note(a, v)
	}
}

func (a *asking) noteDraw(d client.Draw) {
	a.record.Draws = append(a.record.Draws, direct.DrawOf(d))
}

func (a *asking) noteSeal(s client.Seal) {
	a.record.Attempts = append(a.record.Attempts, direct.AttemptOf(s, a.g.now()))
	first := len(a.record.Attempts) == 1
	if first {
		a.trapUpload(true)
	}
	if !first && a.tokensLeft > 0 && !a.phone.light {
		a.tokensLeft--
		a.g.tokens.lend(a.phone, 1)
	}
}

func (a *asking) noteMessage(m client.Message) {
	if !m.Envelope {
		a.record.Resumes++
	}
	a.unsent = m.Unsent
	a.replay.next = m.Envelope && a.replay.planned
	if age := a.phone.viewAge(); m.Envelope && !m.Guarded && !a.phone.light && age > oldestUnguarded {
		what := fmt.Sprintf("question %d left with no guard, under a view that was %.0f s old", a.record.ID, age.Seconds())
		a.g.History.Add(&record.Breach{Promise: record.Unguarded, What: what})
	}
}

// oldestUnguarded is the 25 s for which a view serves an envelope by itself, with slack for a generator that is late.
const oldestUnguarded = 30 * time.Second

// noteOutcome ends the last attempt. A question makes one at a time.
func (a *asking) noteOutcome(o client.Outcome) {
	if attempts := a.record.Attempts; direct.EndAttempt(attempts, o, cause(o.Err)) && !a.finished {
		a.g.wasAccepted(a, attempts[len(attempts)-1].At, o.Seal.Token)
	}
}

// cause names an error in a few words, of which there are not many.
func cause(err error) string {
	if err == nil {
		return ""
	}
	words := []string{string(blindlot.CodeOf(err))}
	if code, ok := errors.AsType[problem.Code](err); ok {
		words = append(words, string(code))
	} else if errno, ok := errors.AsType[syscall.Errno](err); ok {
		words = append(words, errno.Error())
	} else if errors.Is(err, context.DeadlineExceeded) {
		words = append(words, "deadline")
	}
	if name := strings.Trim(strings.Join(slices.Compact(words), ":"), ":"); name != "" {
		return name
	}
	return fmt.Sprintf("%T", err)
}
