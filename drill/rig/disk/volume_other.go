//go:build !linux

package disk

import "errors"

var errNeedsLinux = errors.New("disks that lose power, fill up or hang need Linux")

// A Volume exists only on Linux.
type Volume struct{}

// NewVolume fails: it needs Linux.
func NewVolume(_, _ string) (*Volume, error) { return nil, errNeedsLinux }

// CutPower fails: it needs Linux.
func (*Volume) CutPower() error { return errNeedsLinux }

// RestorePower fails: it needs Linux.
func (*Volume) RestorePower() error { return errNeedsLinux }

// Fill fails: it needs Linux.
func (*Volume) Fill() (func() error, error) { return nil, errNeedsLinux }

// Hang fails: it needs Linux.
func (*Volume) Hang() (func() error, error) { return nil, errNeedsLinux }

// Close does nothing.
func (*Volume) Close() error { return nil }
