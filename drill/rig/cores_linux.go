package rig

import (
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// onCores runs start, so that the process that it starts is confined to the first n of this
// process's cores if fabric is set, and otherwise to the rest. With n = 0 it confines nothing.
func onCores(n int, fabric bool, start func() error) error {
	if n == 0 {
		return start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, chosen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err
	}
	if all.Count() <= n {
		return fmt.Errorf("fabric_cores is %d, which leaves none of this machine's %d for the phones", n, all.Count())
	}
	for core, seen := 0, 0; seen < all.Count(); core++ {
		if all.IsSet(core) {
			if seen++; (seen <= n) == fabric {
				chosen.Set(core)
			}
		}
	}
	if err := unix.SchedSetaffinity(0, &chosen); err != nil {
		return err
	}
	err := start()
	return errors.Join(err, unix.SchedSetaffinity(0, &all))
}
