package proxy

import (
	"net/http"
	"runtime"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/direct"
	"larchmere.example/blindlot/internal/phone/transport"
)

func init() { transport.DefaultDial = direct.Datagrams(transport.DefaultDial) }

// A chunk passes through several goroutines, and with a spare processor each step wakes a thread that finds nothing to do.
// So a proxy that only passes on a few answers runs on one processor. Each request gets them all back for its start,
// which is when photos are cleaned and tokens bought.
const (
	requestStart = time.Second
	fewAnswers   = 16
)

// processors is a Handler that sets the processors of its process.
type processors struct {
	http.Handler
	all int
	use func(n int) int

	mu             sync.Mutex
	open, starting int
}

func fitProcessors(h http.Handler) http.Handler {
	return &processors{Handler: h, all: runtime.GOMAXPROCS(0), use: runtime.GOMAXPROCS}
}

func (p *processors) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p.count(1, 1)
	defer p.count(-1, 0)
	time.AfterFunc(requestStart, func() { p.count(0, -1) })
	p.Handler.ServeHTTP(w, r)
}

func (p *processors) count(open, starting int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open, p.starting = p.open+open, p.starting+starting; p.starting == 0 && p.open <= fewAnswers {
		p.use(1)
	} else {
		p.use(p.all)
	}
}
