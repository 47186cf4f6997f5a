package economy

import (
	"runtime"
	"sync"
)

var processors = runtime.GOMAXPROCS(0)

// Processors returns how many the process may use, however few it runs on now.
func Processors() int { return processors }

var current struct {
	sync.Mutex
	wanted   int // zero until Use is called
	blocking int
}

// Use runs the process on n processors.
func Use(n int) { change(func() { current.wanted = n }) }

// Blocking runs f, which waits for a disk. A goroutine keeps its processor for up
// to 20 ms of such a wait, so a process that runs on one gets a second meanwhile.
func Blocking(f func() error) error {
	change(func() { current.blocking++ })
	defer change(func() { current.blocking-- })
	return f()
}

func change(f func()) {
	current.Lock()
	defer current.Unlock()
	if f(); current.wanted > 0 {
		runtime.GOMAXPROCS(max(current.wanted, 1+min(current.blocking, 1)))
	}
}
