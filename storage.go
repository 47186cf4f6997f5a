package blindlot

import "larchmere.example/blindlot/internal/phone/device"

// Storage holds a device's state: a few named records of some kilobytes, and up to 4,096 more if it has many open chats.
// They hold no question or answer, but they do hold unspent tokens and the secrets of named answers, so keep them private and out of backups.
// If they may be restored all the same, keep the record "stamp" where no backup reaches: a state that comes back
// without it loses its redraws. DirStorage does that by itself, also inside a Storage that encrypts its records.
type Storage interface {
	// Lock waits until no other user of this storage, in any process, holds the lock.
	// The lock must end with the process that holds it.
	Lock() error
	// Unlock releases the lock.
	Unlock() error
	// Load returns a record, or no bytes and no error if there is none. The client does not change the bytes.
	Load(name string) ([]byte, error)
	// Save replaces a record atomically, and returns only once it would survive a loss of power.
	Save(name string, data []byte) error
}

// DirStorage keeps the state in a folder, which it makes if it is missing. Processes may share the folder.
//
// On Windows the folder must be inside %LocalAppData%, and a state has no redraws when it is opened again,
// since nothing there shows whether it was restored.
func DirStorage(dir string) (Storage, error) {
	d, err := device.OpenDir(dir)
	if err != nil {
		return nil, &Error{Code: StorageFailed, Err: err}
	}
	return d, nil
}

// MemoryStorage keeps the state until the process ends. It is for tests: an app that used it
// would forget its last checkpoint and refill its redraw budget at every start.
func MemoryStorage() Storage { return new(device.Memory) }
