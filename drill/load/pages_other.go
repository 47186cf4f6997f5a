//go:build !linux

package load

import "context"

func useHugePages(context.Context, uint64, uint64) {}
