//go:build !linux

package fileevents

// Add returns a Watch that counts nothing, since only Linux has inotify.
func Add(string) *Watch { return new(Watch) }

// Sync does nothing.
func Sync() {}
