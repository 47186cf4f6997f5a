package log

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/session"
)

const (
	// A handshake's turn lasts until its keys are made, and at most longestTurn. The next begins after restPerTurn times as
	// long, and at least handshakeGap. So handshakes take at most two thirds of the CPU that the server gets, however little that is.
	longestTurn, restPerTurn, handshakeGap = 20 * time.Millisecond, 2, time.Millisecond
	// longestQueue handshakes may wait in a line. Each holds about as much memory as the session that it becomes.
	longestQueue = 12_000
	// A caller that offers no session may be of release 3c689641, which gives up sooner than mtls.PatientWait.
	waitWithoutSession = 5 * time.Second
	// finishTime is how long a caller has for the rest of its handshake.
	finishTime = 10 * time.Second
)

var errCrowded = errors.New("too many platforms are connecting")

// PaceHandshakes makes callers that offer mtls.Patient take turns. When thousands of platforms start
// at once, their handshakes would otherwise starve Raft, time out, and be tried again without end.
func PaceHandshakes(config *tls.Config) *tls.Config {
	t, certificate := &turns{taken: make(chan struct{}, 1), keyed: make(chan struct{}, 1)}, config.GetCertificate
	// The two lines take turns, so that the first downloads of a release do not wait for the sessions of a whole fleet.
	sessions, others := newLine(mtls.PatientWait), newLine(waitWithoutSession)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.Contains(hello.SupportedProtos, mtls.Patient) {
			return nil, nil
		}
		in := others
		if slices.Contains(hello.SupportedProtos, session.Protocol) {
			in = sessions
		}
		if err := t.await(hello.Context(), in); err != nil {
			return nil, err
		}
		return nil, hello.Conn.SetReadDeadline(time.Now().Add(finishTime))
	}
	// crypto/tls asks for the certificate once it has made the keys.
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if slices.Contains(hello.SupportedProtos, mtls.Patient) {
			defer t.end()
		}
		return certificate(hello)
	}
	return config
}

// A line holds the handshakes of one kind. Only its head waits for a turn.
type line struct {
	patience time.Duration
	head     chan struct{}
	waiting  atomic.Int64
}

func newLine(patience time.Duration) *line {
	return &line{patience: patience, head: make(chan struct{}, 1)}
}

type turns struct{ taken, keyed chan struct{} }

// await returns nil when the turn of a handshake begins. ctx ends with that handshake.
func (t *turns) await(ctx context.Context, in *line) error {
	defer in.waiting.Add(-1)
	if in.waiting.Add(1) > longestQueue {
		return errCrowded
	}
	select {
	case in.head <- struct{}{}:
	case <-time.After(in.patience):
		return errCrowded
	}
	t.taken <- struct{}{}
	<-in.head
	began := time.Now()
	go func() {
		select {
		case <-t.keyed:
		case <-ctx.Done():
		case <-time.After(longestTurn):
		}
		time.AfterFunc(max(handshakeGap, restPerTurn*min(time.Since(began), longestTurn)), t.free)
	}()
	return nil
}

func (t *turns) free() {
	select {
	case <-t.keyed: // of a turn that has ended otherwise
	default:
	}
	<-t.taken
}

func (t *turns) end() {
	select {
	case t.keyed <- struct{}{}:
	default:
	}
}

// A yielding listener lets all goroutines that are ready run after each few connections. A flood of them then waits in the kernel, and not ahead of Raft.
type yielding struct {
	net.Listener
	accepted int
}

func (l *yielding) Accept() (net.Conn, error) {
	const few = 32
	if l.accepted++; l.accepted%few == 0 {
		runtime.Gosched()
	}
	return l.Listener.Accept()
}
