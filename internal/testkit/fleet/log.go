package fleet

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

const clockFormat = "15:04:05.000"

// A serverLog holds the lines of all servers, in order.
type serverLog struct {
	t    *testing.T
	mu   sync.Mutex
	text bytes.Buffer
}

func newServerLog(t *testing.T) *serverLog { return &serverLog{t: t} }

func (l *serverLog) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *serverLog) of(server string) *slog.Logger {
	return slog.New(slog.NewTextHandler(l, nil)).With("server", server)
}

// Log returns all that the servers have logged so far.
func (f *Fleet) Log() []byte {
	f.log.mu.Lock()
	defer f.log.mu.Unlock()
	return bytes.Clone(f.log.text.Bytes())
}

func (l *serverLog) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.t.Failed() {
		return
	}
	if err := os.WriteFile(filepath.Join(l.t.ArtifactDir(), "servers.log"), l.text.Bytes(), 0o600); err != nil {
		l.t.Error(err)
	}
}
