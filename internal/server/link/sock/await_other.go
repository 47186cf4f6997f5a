//go:build !linux

package sock

// AwaitReadable returns at once on this system, and leaves the wait to Read.
func (*Conn) AwaitReadable() bool { return false }
