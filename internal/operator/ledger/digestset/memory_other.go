//go:build !linux

package digestset

func wantHugePages([]byte) {}
