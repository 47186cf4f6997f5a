package model

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/wire/problem"
)

// A server can crash by itself, or for any question that it holds, so a crash shows nobody's fault.
// Released phones show these words after "rejected", so they must say what to do.
var errCrashed = problem.New(problem.ModelFailed,
	"the model server crashed while it held this question, so it went to no other node: it may well be sound, and can be asked again")

// deathNotice is how long the platform takes to tell or end a node whose server was killed from outside.
const deathNotice = 250 * time.Millisecond

// vLLMOutlives is how often vLLM looks whether its engine has died, and ends if so. A new launch takes longer.
const vLLMOutlives = 5 * time.Second

// heavyPixels is more than a phone's usual photo has. Decoding so many takes memory that a server may not have.
const heavyPixels = 32 << 20

// The intake holds the questions that the server has been sent and has not finished. When the server crashes, it holds back
// those that may be the cause, so that they end no second node, with all its open answers. The rest go on to other seats.
type intake struct {
	mu   sync.Mutex
	sent uint64
	jobs []*job // oldest first
	// killed says that the server got SIGKILL, from a person or for lack of memory. forMemory says that the kernel is known to have sent it.
	killed, forMemory bool
	// judgedAt is set by the first question to see a crash, and suspects may stay empty. A question that was sent later has met another launch of the server.
	judgedAt time.Time
	// outlives is how long after its crash the server may still take questions, and fail them. Those are not the cause.
	outlives time.Duration
	suspects []*job
}

func (in *intake) enter(j *job) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.sent++
	j.number, j.sentAt, in.jobs = in.sent, time.Now(), append(in.jobs, j)
}

// decoded notes that the server has got through a job's photos.
func (in *intake) decoded(j *job) {
	in.mu.Lock()
	defer in.mu.Unlock()
	j.pixels = 0
}

// leave takes a job out. It reports whether the server has crashed under it, and it may be the cause.
func (in *intake) leave(j *job, crashed bool) (suspected bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if crashed && j.sentAt.After(in.judgedAt.Add(in.outlives)) {
		in.judgedAt, in.suspects = time.Now(), in.suspect(j.endedAt)
	}
	in.jobs = slices.DeleteFunc(in.jobs, func(other *job) bool { return other == j })
	return crashed && slices.Contains(in.suspects, j)
}

// suspect returns the questions that may have ended the server. One that was sent after that does not count.
func (in *intake) suspect(crashedAt time.Time) []*job {
	those := func(keep func(*job) bool) []*job {
		return slices.DeleteFunc(slices.Clone(in.jobs), func(j *job) bool { return j.sentAt.After(crashedAt) || !keep(j) })
	}
	heavy := those(func(j *job) bool { return j.pixels >= heavyPixels })
	switch {
	case !in.killed:
		return those(func(*job) bool { return true })
	case len(heavy) > 0:
		return heavy
	case in.forMemory:
		return those(func(j *job) bool { return j.pixels > 0 })
	default:
		return nil
	}
}

// ServerKilled implements node.Watcher.
func (e *Engine) ServerKilled(forMemory bool) {
	e.intake.mu.Lock()
	defer e.intake.mu.Unlock()
	e.intake.killed, e.intake.forMemory = true, forMemory
}

// crashed reports whether the server has ended under a job, which has failed with err.
// vLLM's model runs in a process of its own. If that dies, the first process lives on for some seconds, and gives each question an error.
func (e *Engine) crashed(ctx context.Context, j *job, err error) bool {
	if !errors.Is(err, faultBrokeOff) && (!e.server.isVLLM || !errors.Is(err, faultError)) {
		return false
	}
	time.Sleep(deathNotice)
	return e.server.isDead(ctx) || e.relaunchedSince(j.sentAt)
}

// isDead reports whether the server has gone, or says that its engine has.
func (s *server) isDead(ctx context.Context) bool {
	if !s.isVLLM {
		_, err := s.models(ctx)
		return errors.Is(err, faultUnreachable)
	}
	c, err := s.call(ctx, "/health", nil)
	if err == nil {
		c.end()
	}
	return errors.Is(err, errUnavailable) || errors.Is(err, faultUnreachable) || errors.Is(err, faultBrokeOff)
}

// relaunchedSince reports whether the server has a newer socket. One of several servers is launched again too soon for its absence to show.
func (e *Engine) relaunchedSince(t time.Time) bool {
	socket, err := os.Stat(e.socket)
	return err == nil && socket.ModTime().After(t)
}
