//go:build !linux

package pace

// ExactTimer returns nil, which leaves a Wheel to the runtime's timers.
func ExactTimer() (Timer, error) { return nil, nil }
