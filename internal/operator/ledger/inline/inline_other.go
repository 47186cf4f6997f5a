//go:build !linux || !(amd64 || arm64)

package inline

import "time"

// Sleep pauses for about d.
func Sleep(d time.Duration) { time.Sleep(d) }
