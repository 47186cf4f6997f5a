//go:build !linux

package load

func useHugePages(uint64) {}
