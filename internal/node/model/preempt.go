package model

import (
	"context"
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/wire/problem"
)

var errPreempted = problem.New(problem.EngineFailed,
	`the answer came more slowly than "model.test.min_tokens_per_second" allows, and the node needed its slot to test the model server`)

// openJobs are the users' questions that the server has been sent, and has not finished.
type openJobs struct {
	mu   sync.Mutex
	jobs []openJob // oldest first
	// vacant says that freeSlot has freed a slot, and no question has come since that could take it.
	vacant bool
}

type openJob struct {
	job    *job
	cancel context.CancelCauseFunc
	// begun says that the job has had a token, and so has a slot.
	begun bool
}

// enter returns the context of one try of a job. The caller must call leave when the try ends.
func (o *openJobs) enter(ctx context.Context, j *job) (_ context.Context, leave func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.jobs, o.vacant = append(o.jobs, openJob{job: j, cancel: cancel}), false
	return ctx, func() {
		cancel(nil)
		o.mu.Lock()
		defer o.mu.Unlock()
		o.jobs = slices.DeleteFunc(o.jobs, func(open openJob) bool { return open.job == j })
	}
}

func (o *openJobs) begin(j *job) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if i := slices.IndexFunc(o.jobs, func(open openJob) bool { return open.job == j }); i >= 0 {
		o.jobs[i].begun = true
	}
}

// freeSlot ends the newest answer, which has the least to lose. It first turns away the questions that wait in the server's queue,
// since one of them would take the slot. It ends nothing while the last slot that it freed is still vacant.
func (o *openJobs) freeSlot() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.vacant {
		return
	}
	var newest context.CancelCauseFunc
	for _, open := range o.jobs {
		if open.begun {
			newest = open.cancel
		} else {
			open.cancel(errFailed)
		}
	}
	if newest != nil {
		newest(errPreempted)
		o.vacant = true
	}
}
