package log

import (
	"context"
	"crypto/tls"
	"errors"
	"runtime"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
)

const (
	// handshakeGap lets a replica spend about half a core on platforms' handshakes.
	handshakeGap = 4 * time.Millisecond
	// longestQueue is how long a handshake may wait for its turn.
	longestQueue = 5 * time.Second
	// A turn that comes over usualDelay late shows that other work is waiting. Its handshake then
	// waits restFactor times as long, up to longestRest, so that Raft's messages get through.
	usualDelay, restFactor, longestRest = 10 * time.Millisecond, 2, 500 * time.Millisecond
)

// PaceHandshakes makes callers that offer mtls.Patient take turns. When thousands of platforms start
// at once, their handshakes would otherwise starve Raft, time out, and be tried again without end.
func PaceHandshakes(config *tls.Config) *tls.Config {
	queue := newHandshakeQueue(runtime.Gosched)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.Contains(hello.SupportedProtos, mtls.Patient) {
			return nil, nil
		}
		return nil, queue.await(hello.Context())
	}
	return config
}

// A handshakeQueue starts one handshake at a time, and fewer while the process is short of CPU.
type handshakeQueue struct {
	// waiting holds a value for each handshake that waits, and turn one for the first of them, which owns next.
	turn, waiting chan struct{}
	next          time.Time
	// yield returns once the process's other work has had its turn.
	yield func()
}

func newHandshakeQueue(yield func()) *handshakeQueue {
	return &handshakeQueue{turn: make(chan struct{}, 1), waiting: make(chan struct{}, longestQueue/handshakeGap), yield: yield}
}

var errCrowded = errors.New("too many platforms are connecting")

func (q *handshakeQueue) await(ctx context.Context) error {
	select {
	case q.waiting <- struct{}{}:
		defer func() { <-q.waiting }()
	default:
		return errCrowded
	}
	select {
	case q.turn <- struct{}{}:
		defer func() { <-q.turn }()
	case <-time.After(longestQueue + handshakeGap):
		return errCrowded
	case <-ctx.Done():
		return ctx.Err()
	}
	due := time.Now()
	if due.Before(q.next) {
		due = q.next
	}
	time.Sleep(time.Until(due))
	q.yield()
	if late := time.Since(due); late > usualDelay {
		time.Sleep(min(restFactor*late, longestRest))
		due = time.Now()
	}
	q.next = due.Add(handshakeGap)
	return ctx.Err()
}
