package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// A user has a real phone, and holds chats on it one after another.
type user struct {
	*fleet.Phone
	run    *run
	device uint64
	random *rand.Rand
	// names says that its app names its chats, and leaves that it names its answers and comes back for them.
	names, leaves bool
	chats         int
}

func (r *run) newUser() *user {
	u := &user{run: r, device: uint64(r.newID())}
	u.random = rand.New(rand.NewPCG(r.Seed, u.device))
	u.names = u.random.IntN(2) == 0
	u.Phone = r.NewPhone(fleet.PhoneOptions{Watcher: &client.Watcher{
		View: func(_ context.Context, v client.View) {
			r.history.Add(&record.Accepted{Device: u.device, At: r.now(), Checkpoint: record.Checkpoint{Size: v.Size, Root: v.Root}})
		},
		Draw: during(func(q *question, d client.Draw) {
			if q.Draws = append(q.Draws, direct.DrawOf(d)); q.asksAnew != nil && d.Kind != call.Remembered {
				q.asksAnew()
			}
		}),
		Seal: during(func(q *question, s client.Seal) {
			if q.Attempts = append(q.Attempts, direct.AttemptOf(s, r.now())); q.asksAnew != nil {
				q.asksAnew()
			}
		}),
		Outcome: during(func(q *question, o client.Outcome) {
			if direct.EndAttempt(q.Attempts, o, text(o.Err)) {
				r.tokens.add(q.ID, o.Seal.Token)
			}
		}),
	}})
	return u
}

// A question is one turn of a chat. It travels in the context of the client's call, where the watcher finds it.
type question struct {
	mu sync.Mutex
	record.Question
	// measurement is that of the release which began to answer.
	measurement string
	asksAnew    func() // if set, follows each new envelope, and each seat but a retry's own
}

type questionKey struct{}

func during[T any](note func(*question, T)) func(context.Context, T) {
	return func(ctx context.Context, v T) {
		q := ctx.Value(questionKey{}).(*question)
		q.mu.Lock()
		defer q.mu.Unlock()
		note(q, v)
	}
}

func text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// talk holds short chats until the window ends.
func (u *user) talk() {
	for time.Sleep(between(u.random, 0, 2*time.Second)); u.run.now() < window; time.Sleep(between(u.random, time.Second, 4*time.Second)) {
		u.chat(u.random.IntN(u.run.pools()), 1+u.random.IntN(3), pick(u.random, time.Second, time.Second, 8*time.Second))
	}
}

// listen asks early for one answer that outlasts most steps.
func (u *user) listen() {
	time.Sleep(between(u.random, 0, window/4))
	u.chat(u.random.IntN(u.run.pools()), 1, between(u.random, time.Minute, 140*time.Second))
}

// chat holds a chat whose answers each take so long, and returns its last turn. It ends at a turn that fails.
func (u *user) chat(pool, turns int, length time.Duration) (last *question) {
	u.chats++
	ask := client.Question{Chat: true, Model: u.run.model(pool)}
	if u.names {
		ask.ChatName = fmt.Sprint("chat ", u.chats)
	}
	if u.leaves {
		ask.AnswerName = ask.ChatName
	}
	var chat engine.Chat
	for turn := range turns {
		q := &question{Question: record.Question{ID: u.run.newID(), Device: u.device, Turn: turn, Unnamed: !u.names, Pool: pool, At: u.run.now()}}
		if last != nil {
			q.Of = last.ID
		}
		spec := engine.Spec{ID: q.ID, FirstOutput: 200 * time.Millisecond, Generation: length, AnswerBytes: uint32(length / (20 * time.Millisecond)), Streamed: true}
		chat = chat.Ask(spec, pick(u.random, 100, 100, 100, 20_000), u.random.Uint64())
		ask.Body = chat.Request()
		verifier := u.run.newVerifier(spec, chat)
		u.ask(q, ask, verifier, length+2*userWaits)
		if last = q; q.Result != record.Answered {
			break
		}
		chat = chat.Answered(verifier.Text())
		time.Sleep(between(u.random, 0, 2*time.Second))
	}
	return last
}

// A user waits for an answer to begin, and then as long again beyond the answer's own time. A call that has not ended hungAfter later has hung.
const userWaits, hungAfter = 30 * time.Second, 5 * time.Second

func (u *user) ask(q *question, ask client.Question, verifier verifier, limit time.Duration) {
	ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), questionKey{}, q), limit)
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- u.read(ctx, q, ask, verifier) }()
	result, err := record.Hung, error(nil)
	select {
	case <-time.After(limit + hungAfter):
	case err = <-ended:
		switch {
		case errors.Is(err, engine.ErrWrong):
			result = record.Wrong
		case err != nil:
			result = record.Failed
		case verifier.Complete():
			result = record.Answered
		default:
			result = record.Truncated
		}
	}
	end := u.run.now()
	time.Sleep(time.Millisecond) // The client may report the attempt's end just after the app has seen it.
	q.mu.Lock()
	defer q.mu.Unlock()
	q.Result, q.End, q.Error, q.Interrupted = result, end, text(err), err != nil && q.measurement != ""
	u.run.record(&q.Question)
}

// read returns nil only if the client says that the answer is whole.
func (u *user) read(ctx context.Context, q *question, ask client.Question, verifier verifier) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	waiting := time.AfterFunc(userWaits, giveUp)
	stream, err := u.Stream(ctx, ask)
	if err != nil {
		return err
	}
	defer stream.Close()
	if !waiting.Stop() {
		return context.Canceled
	}
	q.mu.Lock()
	q.Seat, q.measurement = stream.Seat, stream.Measurement
	q.mu.Unlock()
	var answer io.Reader = stream
	if u.leaves {
		var again io.Closer
		if answer, again, err = u.comeBack(ctx, ask, stream); err != nil {
			return err
		}
		defer again.Close()
	}
	for buf := make([]byte, 2<<10); ; {
		n, err := answer.Read(buf)
		var wrong error
		if checked := verifier.Check(buf[:n], func(f engine.Flush) {
			if f.Seat != stream.Seat {
				wrong = engine.ErrWrong
			}
		}); checked != nil || wrong != nil {
			return engine.ErrWrong
		} else if err == io.EOF { // Only a bare io.EOF says that the answer is whole.
			return nil
		} else if err != nil {
			return err
		}
	}
}
