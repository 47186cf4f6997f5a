package stack

import "sync"

// maxIdle bounds the goroutines that wait in a Pool.
const maxIdle = 32

// A Pool runs each job on a goroutine of its own, and reuses goroutines whose stacks have grown.
// Growing a new one's costs about as much as a send. The zero Pool is ready for use.
type Pool struct {
	mu      sync.Mutex
	idle    []chan func()
	stopped bool
}

// Go starts job, and never waits.
func (p *Pool) Go(job func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n := len(p.idle) - 1; n >= 0 {
		p.idle[n] <- job
		p.idle = p.idle[:n]
	} else {
		go p.work(job)
	}
}

func (p *Pool) work(job func()) {
	Grow()
	next := make(chan func(), 1)
	for more := true; more; job, more = <-next {
		if job(); !p.rest(next) {
			return
		}
	}
}

func (p *Pool) rest(next chan func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped || len(p.idle) == maxIdle {
		return false
	}
	p.idle = append(p.idle, next)
	return true
}

// Stop ends each goroutine once it has no job.
func (p *Pool) Stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, next := range p.idle {
		close(next)
	}
	p.idle, p.stopped = nil, true
}
