package model

import (
	"context"
	"errors"
	"time"

	"larchmere.example/blindlot/internal/wire/problem"
)

// A question that the server fails ends in one of three ways. It is Rejected if a sound server has said that the fault is the question's.
// It is EngineFailed if the server is at fault, or the question can do no harm, and the phone then takes it to another seat.
// It is ModelFailed if the node cannot tell, and the question might do to the next server what has happened to this one.

var (
	errFailed  = problem.New(problem.EngineFailed, "the model server failed")
	errCannot  = problem.New(problem.ModelFailed, "the model server failed twice on this question, though it answers others like it: check its photos, schemas and tools")
	errHung    = problem.New(problem.ModelFailed, "the model server stopped on this question, perhaps for its schemas or tools")
	errUnclear = problem.New(problem.ModelFailed, "the model server failed on this question, though it answers others")
)

// run runs a job, and decides whose fault a failure is. Servers say 500 to many a bad question,
// so one that fails before its first token is tried again after a test.
func (e *Engine) run(ctx context.Context, j *job) error {
	j.began = time.Now()
	brief := shape{medium: j.shape.medium}
	for again := false; ; again = true {
		if e.tester.holdsBack() {
			return errFailed
		}
		err := e.try(ctx, j)
		fault, isFault := errors.AsType[serverFault](err)
		refused, isRefusal := errors.AsType[serverRefusal](err)
		switch {
		case ctx.Err() != nil, !isFault && !isRefusal:
			return err
		case fault == faultStalled && j.constrained:
			e.tester.request(brief)
			return errHung
		// llama.cpp reports an error when it cannot parse what a schema made its model write, and may do so on any node.
		case j.firstToken > 0 && (fault != faultError || !j.constrained) && !errors.Is(err, errUnparsed), fault == faultUnreachable:
			e.tester.request(brief)
			return problem.New(problem.EngineFailed, "%v", err)
		case fault == faultStalled:
			e.tester.request(j.shape)
			return problem.New(problem.EngineFailed, "%v", err)
		case again && isFault && j.firstToken == 0:
			return e.judgeRepeated(ctx, j)
		case e.tester.test(ctx, j.shape.medium) != nil:
			e.tester.request(brief)
			return errFailed
		case isRefusal && e.tester.inDoubt():
			return errFailed
		case isRefusal:
			return refused.cause
		case j.firstToken > 0:
			return errUnclear
		}
	}
}

// try waits for a slot, and sends a job there.
func (e *Engine) try(ctx context.Context, j *job) (err error) {
	if j.shape.medium == vectorMedium { // which takes no slot for long
		return e.send(ctx, j)
	}
	if j.place, err = e.spare.enter(ctx, e.server.stall, e.tester.holdsBack); err != nil {
		return err
	}
	defer e.spare.leave(j.place)
	return e.spare.use(ctx, j.place, e.tester.starved, func(ctx context.Context) error { return e.send(ctx, j) })
}

// send puts a job to the server once. If the server crashes under it, send returns the job's final error.
func (e *Engine) send(ctx context.Context, j *job) error {
	e.intake.enter(j)
	err := j.try(ctx)
	j.endedAt = time.Now()
	crashed := ctx.Err() == nil && e.crashed(ctx, j, err)
	switch suspected := e.intake.leave(j, crashed); {
	case suspected:
		return errCrashed
	case crashed:
		return errFailed
	default:
		return err
	}
}

// judgeRepeated judges a question that has failed twice, around a passed test. A server that is short of memory fails only large questions,
// so this one moves on unless the server now answers the test in the same shape. The user has chosen that shape,
// so a failure in it counts nothing against the server. Passing proves no fault of the question's, since a flaky server can do all that.
func (e *Engine) judgeRepeated(ctx context.Context, j *job) error {
	switch err := e.tester.ask(ctx, j.shape); {
	case errors.Is(err, problem.Rejected):
		return errUnclear
	case err != nil || e.tester.inDoubt():
		e.tester.request(j.shape)
		return errFailed
	default:
		return errCannot
	}
}
