//go:build !linux

package model

import "time"

// pace does nothing. Only a development fleet runs on other systems, and its node reads each event as it comes.
func (*serverConn) pace(func(now time.Time) time.Duration) {}
