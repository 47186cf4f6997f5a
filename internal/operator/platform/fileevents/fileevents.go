// Package fileevents counts what the kernel reports of files and folders. A file's times move alike for a write and for
// a new link, mode or time, and only the kernel's reports tell those apart.
//
// A write through a memory mapping is not reported, nor is anything that another machine does to a network's file system.
package fileevents

import "sync/atomic"

// Counts only ever rise.
type Counts struct {
	// Writes counts the writes and renames of a file, and the changes to a folder's entries.
	Writes uint64
	// Attributes counts the changes to its times, mode, owner and number of links.
	Attributes uint64
	// Overflows counts the times that the kernel dropped reports, which may have been of this file.
	Overflows uint64
}

// A Watch follows one file or folder, by whichever of its names it is changed.
type Watch struct{ writes, attributes, overflows atomic.Uint64 }

// Counts includes all that was reported before the last call of Sync.
func (w *Watch) Counts() Counts {
	return Counts{w.writes.Load(), w.attributes.Load(), w.overflows.Load()}
}
