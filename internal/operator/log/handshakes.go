package log

import (
	"crypto/tls"
	"errors"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/mtls"
)

const (
	// handshakeGap lets a replica spend about half a core on platforms' handshakes.
	handshakeGap = 4 * time.Millisecond
	// longestQueue is how long a handshake may wait for its turn.
	longestQueue = 5 * time.Second
)

// PaceHandshakes makes callers that offer mtls.Patient take turns. When thousands of platforms start
// at once, their handshakes would otherwise starve Raft, time out, and be tried again without end.
func PaceHandshakes(config *tls.Config) *tls.Config {
	var mu sync.Mutex
	var free time.Time // when the next turn begins
	reserve := func() (wait time.Duration) {
		mu.Lock()
		defer mu.Unlock()
		wait = max(time.Until(free), 0)
		if wait <= longestQueue {
			free = time.Now().Add(wait + handshakeGap)
		}
		return wait
	}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.Contains(hello.SupportedProtos, mtls.Patient) {
			return nil, nil
		}
		wait := reserve()
		if wait > longestQueue {
			return nil, errors.New("too many platforms are connecting")
		}
		return nil, sleep.For(hello.Context(), wait)
	}
	return config
}
