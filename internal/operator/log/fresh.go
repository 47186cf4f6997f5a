package log

import (
	"context"
	"net/http"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A checkpoint is fresh for a caller if a quorum of witnesses cosigned it in reply to requests that were sent after the call arrived.
// Any two quorums share a witness, and no witness cosigns less than it has seen. So no later checkpoint was published before the call.

var errNoQuorum = problem.New(problem.Unavailable, "no quorum of witnesses has cosigned the checkpoint since it was asked for")

// freshCalls carries calls for a fresh checkpoint to the goroutine that asks the witnesses.
// Each call is the channel for its result, and has room for that.
type freshCalls chan chan<- error

// await returns nil once the server's checkpoint is fresh for this call.
func (calls freshCalls) await(ctx context.Context) error {
	for result := make(chan error, 1); ; {
		select {
		case calls <- result:
			calls = nil
		case err := <-result:
			return err
		case <-ctx.Done():
			return errNoQuorum
		}
	}
}

// take returns the calls that wait just now. The taker must ask the witnesses afterwards.
func (calls freshCalls) take() (batch freshBatch) {
	for {
		select {
		case call := <-calls:
			batch = append(batch, call)
		default:
			return batch
		}
	}
}

// A freshBatch is calls that share one request to each witness.
type freshBatch []chan<- error

// answer gives each call its result, and empties the batch.
func (b *freshBatch) answer(err error) {
	for _, call := range *b {
		call <- err
	}
	*b = nil
}

// onceFresh serves the checkpoint after await has returned nil. Only ledger replicas may call, since the witnesses bear the cost.
func onceFresh(await func(context.Context) error, checkpoint http.Handler) http.Handler {
	return mtls.Allow(fallible(func(w http.ResponseWriter, req *http.Request) error {
		err := await(req.Context())
		if err == nil {
			checkpoint.ServeHTTP(w, req)
		}
		return err
	}), mtls.Ledger)
}

// awaitFresh waits for as long as this replica leads.
func (r *replica) awaitFresh(ctx context.Context) error {
	if r.view.Load().Leader != r.id {
		return problem.NotLeader
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = r.await(ctx, func(v *view) bool { return v.Leader != r.id })
		cancel()
	}()
	return r.freshCalls.await(ctx)
}

func (d *Deputy) awaitFresh(ctx context.Context) error {
	if d.left.Load() == 0 {
		return problem.New(problem.Unavailable, "this issuer does not act for the log")
	}
	return d.freshCalls.await(ctx)
}
