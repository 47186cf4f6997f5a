//go:build !purego

package ifma

import "golang.org/x/sys/cpu"

// Supported reports whether this processor can run the package.
func Supported() bool {
	return cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW
}
