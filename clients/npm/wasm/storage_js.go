package main

import (
	"context"
	"sync"
	"syscall/js"

	"larchmere.example/blindlot/internal/phone/device"
)

// A hostLock excludes other tabs, workers and processes.
type hostLock struct {
	host    js.Value
	mu      sync.Mutex
	release js.Value
}

func (l *hostLock) Lock() (err error) {
	l.mu.Lock()
	if l.release, err = await(context.Background(), l.host.Call("lock")); err != nil {
		l.mu.Unlock()
	}
	return err
}

func (l *hostLock) Unlock() error {
	defer l.mu.Unlock()
	_, err := await(context.Background(), l.release.Invoke())
	return err
}

// folderStorage is the storage under Node.js.
func folderStorage(host js.Value) (device.Storage, error) {
	return device.OpenLockedDir(host.Get("folder").String(), &hostLock{host: host})
}

// recordStorage is the storage in a browser.
type recordStorage struct{ hostLock }

func (s *recordStorage) Unlock() error {
	defer s.mu.Unlock()
	s.release.Invoke()
	return nil
}

func (s *recordStorage) Load(name string) (_ []byte, err error) {
	record := s.host.Call("load", name)
	if record.InstanceOf(js.Global().Get("Promise")) {
		record, err = await(context.Background(), record)
	}
	return goBytes(record), err
}

func (s *recordStorage) Save(name string, data []byte) error {
	_, err := await(context.Background(), s.host.Call("save", name, jsBytes(data)))
	return err
}
