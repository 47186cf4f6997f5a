package load

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/phone/probe"
	"larchmere.example/blindlot/internal/wire/problem"
)

// newHooks returns the hooks through which every phone's client is watched, and lent tokens.
func (g *Generator) newHooks() probe.Hooks {
	return probe.Hooks{
		NearRelay: g.NearRelay,
		Lend: func(ctx context.Context, epochs []uint32) (probe.Token, bool) {
			a := sessionOf(ctx).asking
			switch {
			case a == nil || a.noTokens.Load():
				return probe.Token{}, false
			case a.abuse.token != nil:
				return probe.Token{Epoch: epochs[len(epochs)-1], Bytes: a.abuse.token}, true
			}
			return g.tokens.lend(epochs)
		},
		Surplus: func(ctx context.Context, tokens []probe.Token) {
			issued := len(tokens)
			if a := sessionOf(ctx).asking; a != nil {
				issued++ // the one that the question kept
				a.noTokens.Store(false)
			}
			g.tokens.add(tokens, issued)
		},
		View: func(ctx context.Context, v probe.View) {
			g.noteCheckpoint(sessionOf(ctx).phone, record.Checkpoint(v.Checkpoint))
		},
		RoundTrip: g.recallTrip,
		Draw:      during((*asking).noteDraw),
		Seal:      during((*asking).noteSeal),
		Outcome:   during((*asking).noteOutcome),
	}
}

// during turns a method of a question into a hook, which holds the question's state.
func during[T any](note func(*asking, T)) func(context.Context, T) {
	return func(ctx context.Context, v T) {
		a := sessionOf(ctx).asking
		a.state.Lock()
		defer a.state.Unlock()
		note(a, v)
	}
}

func (a *asking) noteDraw(d probe.Draw) {
	a.record.Draws = append(a.record.Draws, record.Draw{
		Seat: d.Seat, LiveSeats: d.LiveSeats, Paid: d.Kind == probe.Paid, Remembered: d.Kind == probe.Remembered, Prepared: d.Kind == probe.Prepared,
	})
}

func (a *asking) noteSeal(s probe.Seal) {
	a.sealed = true
	a.record.Attempts = append(a.record.Attempts, record.Attempt{
		At: a.g.now(), Seat: s.Seat, Measurement: s.Measurement, Checkpoint: record.Checkpoint(s.Checkpoint), Token: s.TokenDigest,
	})
}

// noteOutcome ends the last attempt. A question makes one at a time.
func (a *asking) noteOutcome(o probe.Outcome) {
	attempt := &a.record.Attempts[len(a.record.Attempts)-1]
	attempt.Outcomes++
	attempt.Started, attempt.Unspent, attempt.Error = o.Started, o.Unspent, cause(o.Err)
	if o.Started && a.record.Purpose == record.Ordinary && !a.finished {
		a.g.wasAccepted(a, attempt.At, o.Seal.Token.Bytes)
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
	if len(words) == 2 && words[0] == words[1] {
		words = words[:1]
	}
	if name := strings.Trim(strings.Join(words, ":"), ":"); name != "" {
		return name
	}
	return fmt.Sprintf("%T", err)
}
