//go:build !linux

package network

import (
	"errors"
	"net/netip"
	"os"
	"time"
)

var errNeedsLinux = errors.New("zone delay and network faults need Linux network namespaces")

// A Network exists only on Linux.
type Network struct{}

// New fails: it needs Linux.
func New() (*Network, error) { return nil, errNeedsLinux }

// Add fails: it needs Linux.
func (*Network) Add(netip.Addr) error { return errNeedsLinux }

// Within fails: it needs Linux.
func (*Network) Within(netip.Addr, func() error) error { return errNeedsLinux }

// Detour fails: it needs Linux.
func (*Network) Detour(int) ([]*os.File, error) { return nil, errNeedsLinux }

// Drop fails: it needs Linux.
func (*Network) Drop(...Flow) (func() error, error) { return nil, errNeedsLinux }

// Silence fails: it needs Linux.
func (*Network) Silence(netip.Addr, uint16) (func() error, error) { return nil, errNeedsLinux }

// Close does nothing.
func (*Network) Close() {}

// Delay fails: it needs Linux.
func Delay(*os.File, time.Duration) error { return errNeedsLinux }
