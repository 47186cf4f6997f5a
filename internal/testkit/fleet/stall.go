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
		var suspects string
		for last := int64(-1); ; last = w.ticks.Swap(0) {
			select {
			case <-w.stopped:
				return
			case <-time.After(5 * time.Second):
			}
			if last != 0 || w.ticks.Load() != 0 {
				suspects = ""
				continue
			}
			// A stall lasts, so the same goroutines must wait in the same places at two looks in a row.
			waiters, before := stalled(), suspects
			if suspects = waitedFor.ReplaceAllString(waiters, ""); waiters != "" && suspects == before {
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

var waitedFor = regexp.MustCompile(`, \d+ minutes`)

var simulatedState = regexp.MustCompile(`^goroutine \d+ \[([^,\]]*).*synctest bubble`)

// collecting matches a goroutine that may be starting or helping a garbage collection. The runtime takes it out of its bubble meanwhile,
// and it may hold the very lock that the others want. Only the caller of runtime.Stack is "running".
var collecting = regexp.MustCompile(`^goroutine \d+ \[(runnable|preempted|semacquire|GC assist|garbage collection|wait for GC|flushing|stopping the world)`)

// stalled returns the stacks of the simulated goroutines that wait for a mutex, unless any other can still run.
func stalled() (waiters string) {
	stacks := make([]byte, 256<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		switch state := simulatedState.FindStringSubmatch(stack); {
		case collecting.MatchString(stack):
			return ""
		case state == nil || strings.HasSuffix(state[1], "(durable)"):
		case strings.Contains(state[1], "Mutex."):
			waiters += stack + "\n\n"
		default:
			return ""
		}
	}
	return waiters
}
