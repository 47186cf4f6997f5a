// Package inline pauses without giving up the thread.
//
// When a goroutine blocks in the usual way, the runtime wakes other threads to
// take over its work, and each packet that arrives meanwhile wakes one again. A
// process that has one processor, and blocks through this package, instead reads
// all that has arrived in one go afterwards. Nothing else runs on that processor
// during a call, and the garbage collector waits for it too. So it is
// not for calls to a disk, which may hang.
package inline
