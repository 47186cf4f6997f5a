// Package slow has a mutex that may be held across a disk's sync or a call to a peer.
package slow

import "sync"

// A Mutex is like a sync.Mutex, but a goroutine that waits for it lets the clock of testing/synctest go on. Behind a
// sync.Mutex it would stop that clock, and the holder, which waits for simulated time to pass, would never finish.
type Mutex struct {
	once sync.Once
	held chan struct{}
}

// Lock waits until m is free, and takes it.
func (m *Mutex) Lock() {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// Unlock frees m, which must be held.
func (m *Mutex) Unlock() { <-m.held }
