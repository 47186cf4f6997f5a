//go:build !linux || !(amd64 || arm64)

package inline

import (
	"os"
	"time"
)

// Sleep pauses for about d.
func Sleep(d time.Duration) { time.Sleep(d) }

// WriteAt writes all of p, which is not empty.
func WriteAt(f *os.File, p []byte, offset int64) (int, error) { return f.WriteAt(p, offset) }

// SyncData makes the content of f durable.
func SyncData(f *os.File) error { return f.Sync() }
