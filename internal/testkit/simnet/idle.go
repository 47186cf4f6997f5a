package simnet

import "time"

// A timer is one of a machine's periodic work.
type timer struct {
	f       func()
	runtime *time.Timer // nil once the timer waits for the machine to wake
}

// AfterFunc implements machine.Machine.
func (m *Machine) AfterFunc(d time.Duration, f func()) (stop func() bool) {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	t := &timer{f: f}
	m.timers[t] = struct{}{}
	if !m.Crashed() {
		d *= m.net.slowness
	}
	if !m.idle {
		t.runtime = time.AfterFunc(d, func() {
			if m.due(t) {
				f()
			}
		})
	}
	return func() bool {
		m.net.mu.Lock()
		defer m.net.mu.Unlock()
		_, pending := m.timers[t]
		delete(m.timers, t)
		return pending
	}
}

// SlowTimers makes every machine's periodic work that many times rarer.
func (n *Network) SlowTimers(factor int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.slowness = time.Duration(factor)
}

// due reports whether t should run now.
func (m *Machine) due(t *timer) bool {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	if _, pending := m.timers[t]; !pending || m.idle || m.paused {
		t.runtime = nil
		return false
	}
	delete(m.timers, t)
	return true
}

// SetIdle puts off the machine's periodic work, or lets it go on. What was put off then runs at once.
// An idle machine still answers whatever reaches it.
func (m *Machine) SetIdle(idle bool) {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	if m.idle = idle && !m.Crashed(); !m.idle {
		m.wake()
	}
}

func (m *Machine) wake() {
	m.idle = false
	for t := range m.timers {
		if t.runtime == nil {
			delete(m.timers, t)
			go t.f()
		}
	}
}
