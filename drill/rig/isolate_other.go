//go:build !linux

package rig

import "errors"

// Isolate fails: the rig measures and breaks processes in ways that only Linux has.
func Isolate(Options) error { return errors.New("the drill needs Linux") }

func isolated() bool { return false }

func onCores(_ int, _ bool, start func() error) error { return start() }
