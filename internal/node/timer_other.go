//go:build !linux

package node

import "larchmere.example/blindlot/internal/server/pace"

// exactTimer leaves the node's wheel to the runtime's timers.
func exactTimer() (pace.Timer, error) { return nil, nil }
