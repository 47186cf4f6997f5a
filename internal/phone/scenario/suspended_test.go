//go:build unix

package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
)

// A suspendingStorage has the whole process stopped for 3 s in the middle of one update. That update then waits for
// the call's end, or it would race with the deadline's timer.
type suspendingStorage struct {
	blindlot.Storage
	armed atomic.Bool
	ended chan struct{}
}

func (s *suspendingStorage) Lock() error {
	if s.armed.Swap(false) {
		if err := exec.Command("sh", "-c", fmt.Sprintf("kill -STOP %d; sleep 3; kill -CONT %[1]d", os.Getpid())).Run(); err != nil {
			return err
		}
		<-s.ended
	}
	return s.Storage.Lock()
}

func TestAProcessThatIsHeldUpDoesNotBlameItsStorage(t *testing.T) {
	const child = "BLINDLOT_TEST_SUSPENDED"
	if os.Getenv(child) == "" {
		t.Parallel()
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), child+"=1")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	for name, call := range map[string]func(context.Context, *blindlot.Client) error{
		"Ask":     func(ctx context.Context, c *blindlot.Client) error { return second(c.Ask(ctx, []byte("q"))) },
		"Refresh": func(ctx context.Context, c *blindlot.Client) error { return c.Refresh(ctx) },
	} {
		storage := &suspendingStorage{Storage: blindlot.MemoryStorage(), ended: make(chan struct{})}
		p := newPhone(t, fabrictest.New(t, 4), storage)
		storage.armed.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		if err := call(ctx, p.Client); blindlot.CodeOf(err) != blindlot.Unavailable || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: %v", name, err)
		}
		cancel()
		close(storage.ended)
	}
}
