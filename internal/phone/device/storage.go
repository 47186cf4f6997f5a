// Package device is what a phone keeps between questions: its last checkpoint, its trust root's
// newest successor, its tokens and its record of draws and chats. It holds no question and no answer,
// and an answer's secret only if the app has named that answer.
//
// It is one record, replaced atomically under a lock, so a kill at any moment leaves either the old state or the new,
// and two processes may share it. A device with many chats keeps the idle ones in further records, the pages of its shelf.
package device

import (
	"sync"
)

// Storage holds small named records.
type Storage interface {
	// Lock waits until no other user of this storage, in any process, holds the lock.
	// The lock must end with the process that holds it.
	Lock() error
	// Unlock releases the lock.
	Unlock() error
	// Load returns a record, or no bytes and no error if there is none. The caller does not change the bytes.
	Load(name string) ([]byte, error)
	// Save replaces a record atomically, and returns only once it would survive a loss of power.
	// The caller does not change the bytes afterwards.
	Save(name string, data []byte) error
}

// Memory is a Storage that lasts as long as the process. The zero Memory is a new device.
type Memory struct {
	mu      sync.Mutex
	records map[string][]byte
}

// Lock implements Storage.
func (m *Memory) Lock() error { m.mu.Lock(); return nil }

// Unlock implements Storage.
func (m *Memory) Unlock() error { m.mu.Unlock(); return nil }

// Load implements Storage.
func (m *Memory) Load(name string) ([]byte, error) { return m.records[name], nil }

// Save implements Storage.
func (m *Memory) Save(name string, data []byte) error {
	if m.records == nil {
		m.records = map[string][]byte{}
	}
	m.records[name] = data
	return nil
}
