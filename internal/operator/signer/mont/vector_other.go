//go:build !amd64 || purego

package mont

func vectorKernels() []*Kernel { return nil }
