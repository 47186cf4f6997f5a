package simulation

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/internal/phone/client"
)

// leaveAndReturn asks for named answers until the window ends. Its app leaves each at its first words, and comes back before its end.
func (u *user) leaveAndReturn() {
	u.names, u.leaves = true, true
	for time.Sleep(between(u.random, 0, 10*time.Second)); u.run.now() < window; time.Sleep(between(u.random, time.Second, 4*time.Second)) {
		u.chat(u.random.IntN(u.run.pools()), 1, between(u.random, 2*longestAbsence, 3*longestAbsence))
	}
}

// longestAbsence is well over what a node waits for the reader of an answer that has no name.
const longestAbsence = 20 * time.Second

var errLost = errors.New("the named answer was lost while its app was away")

// comeBack closes a named answer after its first bytes, and later reads it again from its start. It returns all of it, and what to close.
func (u *user) comeBack(ctx context.Context, ask client.Question, first *client.Stream) (io.Reader, io.Closer, error) {
	seen := make([]byte, 2<<10)
	n, err := first.Read(seen)
	if err = errors.Join(err, first.Close()); err != nil {
		return nil, nil, err
	}
	time.Sleep(between(u.random, 0, longestAbsence))
	again, err := u.recall(ctx, ask)
	if err != nil {
		return nil, nil, err
	}
	start := make([]byte, n)
	if _, err = io.ReadFull(again, start); err == nil && (!bytes.Equal(start, seen[:n]) || again.Seat != first.Seat) {
		err = engine.ErrWrong
	}
	if err != nil {
		return nil, nil, errors.Join(err, again.Close())
	}
	return io.MultiReader(bytes.NewReader(start), again), again, nil
}

// recall tries until it has the answer, or the client has found that lost. The client then asks anew, which recall stops.
func (u *user) recall(ctx context.Context, ask client.Question) (*client.Stream, error) {
	ctx, stop := context.WithCancelCause(ctx)
	ctx = context.WithValue(ctx, questionKey{}, &question{asksAnew: func() { stop(errLost) }})
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		if stream, err := u.Stream(ctx, ask); err == nil {
			return stream, nil
		}
	}
	return nil, context.Cause(ctx)
}
