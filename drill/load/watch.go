package load

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"larchmere.example/blindlot"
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
	a.record.Draws = append(a.record.Draws, record.Draw{
		Seat: d.Seat, LiveSeats: d.LiveSeats, Paid: d.Kind == client.Paid, Prepared: d.Kind == client.Prepared, Ahead: d.Kind == client.Ahead,
		Remembered: d.Kind == client.Remembered || d.Kind == client.LaterTurn,
	})
}

func (a *asking) noteSeal(s client.Seal) {
	a.record.Attempts = append(a.record.Attempts, record.Attempt{
		At: a.g.now(), Seat: s.Seat, Measurement: s.Measurement, Checkpoint: record.Checkpoint{Size: s.Size, Root: s.Root}, Token: s.TokenDigest,
		Key: binary.BigEndian.Uint64(s.KeyID[:]),
	})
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
	last := len(a.record.Attempts) - 1
	attempt := &a.record.Attempts[last]
	attempt.Outcomes++
	attempt.Started, attempt.Unspent, attempt.Error = o.Started, o.Unspent, cause(o.Err)
	// After an earlier attempt at the same seat, it may have been that one's token that started the answer.
	again := slices.ContainsFunc(a.record.Attempts[:last], func(b record.Attempt) bool { return b.Seat == attempt.Seat })
	if o.Started && !again && !a.finished {
		a.g.wasAccepted(a, attempt.At, o.Seal.Token)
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
