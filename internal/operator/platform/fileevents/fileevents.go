// Package fileevents counts what the kernel reports of files and folders. A file's changed time moves alike for a write and for
// a new link or mode, and only the kernel's reports tell those apart.
//
// A write through a memory mapping is reported only once the file is closed and unmapped. Nothing is that another machine does to a network's file system.
package fileevents

import "sync/atomic"

// Counts only ever rise.
type Counts struct {
	// Writes counts the writes to a file, the writers that have closed it, the changes to a folder's entries, and each time that a name
	// on the watched path came or went. The kernel reports a new modified time as a write too, unless the access time is set with it.
	Writes uint64
	// Overflows counts the times that the kernel dropped reports, which may have been of this file.
	Overflows uint64
}

// inodeCounts are what the kernel has reported of one file or folder, by whichever of its names it was changed.
type inodeCounts struct {
	writes, overflows atomic.Uint64
	// complete is set while it is watched, if only this kernel can change it.
	complete atomic.Bool
}

// A Watch follows one file or folder, and the names that lead to it on one path.
type Watch struct {
	inode *inodeCounts
	names []*atomic.Uint64
}

// unwatched returns a Watch that counts nothing.
func unwatched() *Watch { return &Watch{inode: new(inodeCounts)} }

// Counts includes all that was reported before the last call of Sync.
func (w *Watch) Counts() Counts {
	counts := Counts{w.inode.writes.Load(), w.inode.overflows.Load()}
	for _, name := range w.names {
		counts.Writes += name.Load()
	}
	return counts
}

// Complete reports whether every program that has written the file and closed it shows in Counts.
func (w *Watch) Complete() bool { return w.inode.complete.Load() }
