package platform

import (
	"os"
	"strings"
	"time"
)

// kernelCounts has, on Linux, a line with the number of processes that were killed for lack of memory, in any control group.
const kernelCounts = "/proc/vmstat"

// A memoryWatch tells a kill for lack of memory from any other, which is the same signal.
type memoryWatch struct {
	count string
	rose  time.Time
}

// look reads the count, and reports whether it has risen within the time that a large process takes to end.
// It needs a call at each poll, so that an old kill is not taken for a new one.
func (w *memoryWatch) look(path string) (justKilled bool) {
	const dying = 10 * time.Second
	counts, _ := os.ReadFile(path) // with no count, no kill is put down to memory
	_, rest, _ := strings.Cut(string(counts), "\noom_kill ")
	count, _, _ := strings.Cut(rest, "\n")
	if w.count != "" && count != "" && count != w.count {
		w.rose = time.Now()
	}
	w.count = count
	return time.Since(w.rose) < dying
}
