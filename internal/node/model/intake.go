package model

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/wire/problem"
)

var errCrashed = problem.New(problem.Rejected, "the model server crashed while it read this question, which must not be sent again")

// deathNotice is how long the platform takes to tell or end a node whose server was killed from outside.
const deathNotice = 250 * time.Millisecond

// heavyPixels is more than a phone's usual photo has. Decoding so many takes memory that a server may not have.
const heavyPixels = 32 << 20

// The intake holds the questions that the server has been sent and has not begun to answer. When the server crashes, it blames
// one of them, so that this one ends no second node and the rest go on to other seats.
type intake struct {
	mu   sync.Mutex
	sent uint64
	jobs []*job // oldest first
	// begun is the number of the latest question whose answer has begun.
	begun uint64
	// killed says that the server got SIGKILL, from a person or for lack of memory.
	killed bool
	// judged is set by the first question to see the crash, and culprit may stay nil.
	judged  bool
	culprit *job
}

func (in *intake) enter(j *job) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.sent++
	j.number, j.sentAt, in.jobs = in.sent, time.Now(), append(in.jobs, j)
}

// leave takes a job out, if it is in. If the server has crashed under it, leave reports whether it is to blame.
func (in *intake) leave(j *job, crashed bool) (blamed bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if crashed && !in.judged {
		in.judged, in.culprit = true, in.suspect(j.endedAt)
	}
	if j.firstToken > 0 {
		in.begun = max(in.begun, j.number)
	}
	in.jobs = slices.DeleteFunc(in.jobs, func(other *job) bool { return other == j })
	return crashed && in.culprit == j
}

// suspect returns the question with heavy photos, which kill a server slowly. Other causes crash it as soon as it reads them,
// so failing that it returns the newest, unless the server was killed, or that is plain text and a later question has got through.
// A question that was sent after the server had ended does not count.
func (in *intake) suspect(crashedAt time.Time) *job {
	jobs := slices.DeleteFunc(slices.Clone(in.jobs), func(j *job) bool { return j.sentAt.After(crashedAt) })
	heaviest := slices.MaxFunc(jobs, func(a, b *job) int { return cmp.Compare(a.pixels, b.pixels) })
	newest := jobs[len(jobs)-1]
	switch {
	case heaviest.pixels >= heavyPixels:
		return heaviest
	case !in.killed && (newest.number > in.begun || newest.pixels > 0 || newest.constrained):
		return newest
	default:
		return nil
	}
}

// ServerKilled implements node.Watcher.
func (e *Engine) ServerKilled() {
	e.intake.mu.Lock()
	defer e.intake.mu.Unlock()
	e.intake.killed = true
}

// crashed reports whether a server that dropped a connection has ended.
func (e *Engine) crashed(ctx context.Context) bool {
	time.Sleep(deathNotice)
	_, err := e.server.models(ctx)
	return errors.Is(err, faultUnreachable)
}
