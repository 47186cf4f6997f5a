//go:build !linux

package economy

func useHugePages(int) {}
