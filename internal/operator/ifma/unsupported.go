//go:build !amd64 || purego

package ifma

// Supported reports whether this processor can run the package.
func Supported() bool { return false }

const unsupported = "ifma: not supported on this processor"

func lanesMul(_, _, _, _ *Lanes, _ uint64)             { panic(unsupported) }
func lanesSquare(_, _ *Lanes, _ uint64, _ *[28]vector) { panic(unsupported) }
func lanesSelect(_ *Lanes, _ *[16]Lanes, _ uint64)     { panic(unsupported) }
func wideMul(_, _, _, _ *wide, _ uint64)               { panic(unsupported) }
func ladder(_ *[5]vector, _ *[255]int8)                { panic(unsupported) }
