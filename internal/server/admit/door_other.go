//go:build !linux

package admit

// clear leaves all the refusing to Accept.
func (door) clear() bool { return false }
