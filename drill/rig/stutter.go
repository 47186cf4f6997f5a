package rig

import (
	"context"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
)

// stutter freezes the targets for a part of each interval, as a hypervisor does that has given their cores to another guest.
func (r *Rig) stutter(f Fault, targets []target, a *Applied) error {
	ctx, stop := context.WithCancel(context.Background())
	var stuttering sync.WaitGroup
	stuttering.Go(func() {
		for next := time.Now(); sleep.For(ctx, time.Until(next)) == nil; next = next.Add(f.Every) {
			pids := r.freeze(targets)
			time.Sleep(f.Down)
			signal(syscall.SIGCONT, pids...)
		}
	})
	return a.onUndo(func() error { stop(); stuttering.Wait(); return nil }, nil)
}
