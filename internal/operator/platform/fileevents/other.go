//go:build !linux

package fileevents

// Add returns a Watch that counts nothing, since only Linux has inotify.
func Add(string) *Watch { return unwatched() }

// Sync does nothing.
func Sync() {}
