package economy

import (
	"runtime"
	"sync"
	"sync/atomic"
)

var processors = runtime.GOMAXPROCS(0)

// Processors returns how many the process may use, however few it runs on now.
func Processors() int { return processors }

var current struct {
	sync.Mutex
	wanted   int // zero until Use is called
	blocking int
}

// single is whether the process runs on one processor.
var single atomic.Bool

// GiveWay lets the goroutines that are ready run first, if the process has one
// processor. With more, that would wake a thread.
func GiveWay() {
	if single.Load() {
		runtime.Gosched()
	}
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
		n := max(current.wanted, 1+min(current.blocking, 1))
		runtime.GOMAXPROCS(n)
		single.Store(n == 1)
	}
}
