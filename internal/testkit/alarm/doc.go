// Package alarm sleeps without the runtime's timers. In an idle process on Linux, one of those
// is up to a millisecond late, and wakes the sleeper's thread twice and the monitor thread several times.
package alarm
