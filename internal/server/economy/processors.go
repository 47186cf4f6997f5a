package economy

import (
	"cmp"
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

var inUse atomic.Int64 // zero until Use is called

// InUse returns how many processors the process runs on.
func InUse() int { return cmp.Or(int(inUse.Load()), processors) }

// GiveWay lets the goroutines that are ready run first, if the process has one
// processor. With more, that would wake a thread.
func GiveWay() {
	if InUse() == 1 {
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
	f()
	if current.wanted > 0 {
		n := max(current.wanted, 1+min(current.blocking, 1))
		runtime.GOMAXPROCS(n)
		inUse.Store(int64(n))
	}
}

var backlog atomic.Bool // since a Governor last looked

// ReportBacklog tells the Governor that work is piling up, however little CPU the process is using.
func ReportBacklog() { backlog.Store(true) }
