package fleet

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"time"
)

// A stallWatch ends the process if the simulated clock can never move again. That happens when a goroutine waits for a sync.Mutex
// whose holder waits for that clock. It goes by what the goroutines do, so a busy machine cannot set it off.
type stallWatch struct {
	ticks   atomic.Int64
	stopped chan struct{}
}

// watchForStalls must be called on the real clock, and tick on the simulated one.
func watchForStalls() *stallWatch {
	w := &stallWatch{stopped: make(chan struct{})}
	go func() {
		for last := int64(-1); ; last = w.ticks.Swap(0) {
			select {
			case <-w.stopped:
				return
			case <-time.After(5 * time.Second):
			}
			if last != 0 || w.ticks.Load() != 0 {
				continue
			}
			if waiters := stalled(); waiters != "" {
				fmt.Fprintf(os.Stderr, "The simulated clock has stalled, since these wait for a lock whose holder waits for time to pass. Give it a slow.Mutex.\n\n%s", waiters)
				os.Exit(1)
			}
		}
	}()
	return w
}

func (w *stallWatch) tick() {
	w.ticks.Add(1)
	time.AfterFunc(time.Second, w.tick)
}

func (w *stallWatch) stop() { close(w.stopped) }

var simulatedState = regexp.MustCompile(`^goroutine \d+ \[([^,\]]*).*synctest bubble`)

// stalled returns the stacks of the simulated goroutines that wait for a mutex, unless any other can still run.
func stalled() (waiters string) {
	stacks := make([]byte, 256<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		switch state := simulatedState.FindStringSubmatch(stack); {
		case state == nil || strings.HasSuffix(state[1], "(durable)"):
		case strings.Contains(state[1], "Mutex."):
			waiters += stack + "\n\n"
		default:
			return ""
		}
	}
	return waiters
}
