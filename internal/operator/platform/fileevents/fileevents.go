// Package fileevents counts what the kernel reports of files and folders. A file's times move alike for a write and for
// a new link, mode or time, and only the kernel's reports tell those apart.
//
// A write through a memory mapping is not reported, nor is anything that another machine does to a network's file system.
package fileevents

import "sync/atomic"

// Counts only ever rise.
type Counts struct {
	// Writes counts the writes to a file, the changes to a folder's entries, and each time that the watched name came or went.
	// The kernel reports a new modified time as a write too, unless the access time is set with it.
	Writes uint64
	// Attributes counts the changes to its times, mode, owner and number of links.
	Attributes uint64
	// Overflows counts the times that the kernel dropped reports, which may have been of this file.
	Overflows uint64
}

// inodeCounts are what the kernel has reported of one file or folder, by whichever of its names it was changed.
type inodeCounts struct {
	writes, attributes, overflows atomic.Uint64
	// complete is set while it is watched, if only this kernel can change it.
	complete atomic.Bool
}

// A Watch follows one file or folder, and one of its names.
type Watch struct {
	inode *inodeCounts
	name  *atomic.Uint64
}

// unwatched returns a Watch that counts nothing.
func unwatched() *Watch { return &Watch{new(inodeCounts), new(atomic.Uint64)} }

// Counts includes all that was reported before the last call of Sync.
func (w *Watch) Counts() Counts {
	return Counts{w.inode.writes.Load() + w.name.Load(), w.inode.attributes.Load(), w.inode.overflows.Load()}
}

// Complete reports whether every system call that wrote the file, or set its modified time, shows in Counts.
func (w *Watch) Complete() bool { return w.inode.complete.Load() }
