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
	// longestQueue handshakes may wait for their turns. Each holds about as much memory as the session that it becomes.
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
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.Contains(hello.SupportedProtos, mtls.Patient) {
			return nil, nil
		}
		patience := waitWithoutSession
		if slices.Contains(hello.SupportedProtos, session.Protocol) {
			patience = mtls.PatientWait
		}
		if err := t.await(hello.Context(), patience); err != nil {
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

type turns struct {
	taken, keyed chan struct{}
	waiting      atomic.Int64
}

// await returns nil when the turn of a handshake begins. ctx ends with that handshake.
func (t *turns) await(ctx context.Context, patience time.Duration) error {
	defer t.waiting.Add(-1)
	if t.waiting.Add(1) > longestQueue {
		return errCrowded
	}
	select {
	case t.taken <- struct{}{}:
	case <-time.After(patience):
		return errCrowded
	}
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

// A yielding listener lets all goroutines that are ready run before it takes the next connection. A flood of them then waits in the kernel, and not ahead of Raft.
type yielding struct{ net.Listener }

func (l yielding) Accept() (net.Conn, error) {
	runtime.Gosched()
	return l.Listener.Accept()
}
