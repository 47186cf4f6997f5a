//go:build !linux

package drill

// trapFileWrites does nothing, since no drill runs here.
func trapFileWrites() error { return nil }
