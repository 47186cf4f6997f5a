package load

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// giveWay lets servers and probes on the same machine run before this process. Linux keeps a
// priority for each thread, and a new thread inherits its parent's.
func giveWay() {
	const niceness = 5
	threads, _ := os.ReadDir("/proc/self/task") // it is only a courtesy
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			priority, _ := unix.Getpriority(unix.PRIO_PROCESS, id) // the kernel gives 20 less the niceness
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, 20-priority+niceness)
		}
	}
}
