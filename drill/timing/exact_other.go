//go:build !linux

package timing

import (
	"os"

	"golang.org/x/sys/unix"
)

func clockGettime(clock int32, ts *unix.Timespec) {
	_ = unix.ClockGettime(clock, ts) // fails only for an unknown clock
}

// WriteQuietly makes one short write to a regular file.
func WriteQuietly(f *os.File, p []byte) error {
	_, err := f.Write(p)
	return err
}
