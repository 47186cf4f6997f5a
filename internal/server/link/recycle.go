//go:build !race

package link

// recycled returns what Free puts into a pool.
func (buf *Buffer) recycled() *Buffer { return buf }
