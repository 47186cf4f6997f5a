package scenario

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestOneRefusalHoldsASenderForSecondsBesideItsLongAnswer(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var busy atomic.Bool
		f.Gateway = func(r fabrictest.Request) error {
			if r.Sealed && busy.Swap(false) {
				return problem.Busy
			}
			return nil
		}
		f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			if strings.Contains(string(q.Body), "long") {
				_ = sleep.For(ctx, 50*time.Second)
			}
			return sayOK(ctx, q, write)
		}
		long := make(chan error, 1)
		go func() { long <- p.sendAs("", says("user", "long")) }()
		time.Sleep(time.Second)
		busy.Store(true)
		var err error
		within(t, 4*time.Second, func() { err = p.sendAs("", says("user", "short")) })
		if err := errors.Join(err, <-long); err != nil {
			t.Error(err)
		}
		p.wantRedraws(0)
	})
}

func TestRelaysThatRefuseConnectionsAreNotCalledOffline(t *testing.T) {
	simulate(t, func(_ *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.answer("first")
		p.intercept(func(*http.Request) (*http.Response, error) {
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		})
		_ = p.fail("second", blindlot.Unavailable)
	})
}

// A lateStorage is locked by a neighbour until a time.
type lateStorage struct {
	blindlot.Storage
	free time.Time
}

func (s lateStorage) Lock() error {
	time.Sleep(time.Until(s.free))
	return s.Storage.Lock()
}

func TestANamedQuestionWaitsForTheStorageAsLongAsAnyOther(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.opts.Storage = lateStorage{p.opts.Storage, time.Now().Add(13 * time.Second)}
		p.restart()
		askNamed(t, p.Client, "a", "q", "q")
	})
}

// A slowDisk takes 40 ms for each use, one at a time.
type slowDisk struct {
	blindlot.Storage
	turn chan struct{}
}

func (s slowDisk) Lock() error {
	s.turn <- struct{}{}
	time.Sleep(40 * time.Millisecond)
	return nil
}

func (s slowDisk) Unlock() error {
	<-s.turn
	return nil
}

func TestABurstThatTheStorageNeedsMinutesForIsAnswered(t *testing.T) {
	simulateChats(t, 4, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		const burst = 400
		p.fillWalletWith(burst + 50)
		p.opts.Storage = slowDisk{p.opts.Storage, make(chan struct{}, 1)}
		p.restart()
		errs := make(chan error, burst)
		for i := range burst {
			go func() { errs <- p.postChat(fmt.Sprint(i), chatOf("", fmt.Sprint("item ", i))) }()
		}
		failed := 0
		for range burst {
			if <-errs != nil {
				failed++
			}
		}
		if failed > 0 {
			t.Errorf("%d of %d failed", failed, burst)
		}
	})
}
