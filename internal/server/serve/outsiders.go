package serve

import (
	"bytes"
	"context"
	"os"
	"reflect"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
)

const outsidersEvery = time.Second

// Outsiders are the peers of a server that other parties run, and the file of their TLS authorities, if there is one.
type Outsiders struct {
	Peers any
	Roots config.Path
}

// FollowOutsiders calls use, until ctx ends, whenever the config names other outsiders or their file of authorities
// changes. The files of a folder arrive in any order, so it tries again for as long as use fails.
func FollowOutsiders[C any](ctx context.Context, e Env, current C, of func(C) Outsiders, use func(C) error) {
	var latest atomic.Pointer[C]
	latest.Store(&current)
	FollowConfig(e, func(next C) { latest.Store(&next) })
	taken := of(current)
	takenRoots, _ := os.ReadFile(string(taken.Roots)) // use reports a file that cannot be read
	for warned := false; sleep.For(ctx, outsidersEvery) == nil; {
		next := *latest.Load()
		named := of(next)
		roots, _ := os.ReadFile(string(named.Roots))
		if reflect.DeepEqual(named, taken) && bytes.Equal(roots, takenRoots) {
			continue
		}
		err := use(next)
		if err == nil {
			taken, takenRoots = named, roots
		} else if !warned && ctx.Err() == nil {
			e.Log.Warn("cannot use the changed peers, so the old ones stay in use", "error", err)
		}
		warned = err != nil
	}
}
