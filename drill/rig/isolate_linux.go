package rig

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	ossignal "os/signal"
	"runtime"
	"slices"
	"syscall"
)

// isolatedVariable marks the process that Isolate started.
const isolatedVariable = "BLINDLOT_DRILL_ISOLATED"

// Isolate must be called before Start, and before any output or work. If opts need a network
// or disks of their own, it runs this program again with the same arguments in new namespaces,
// and exits with its exit code. It returns in the process that should carry on.
//
// Interfaces, routes, mounts and loop devices all end with those namespaces, so a drill leaves
// nothing behind however it dies, and several can run at once.
func Isolate(opts Options) error {
	needsVolumes := slices.ContainsFunc(opts.Faults, Fault.needsVolume)
	if isolated() || !opts.needsNetwork() && !needsVolumes {
		return nil
	}
	if needsVolumes && os.Geteuid() != 0 {
		return errors.New("power loss, torn records, and full or hung disks use loop devices, so this workload needs root")
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	again := exec.Command(self, os.Args[1:]...)
	again.Env = append(os.Environ(), isolatedVariable+"=1")
	again.Stdin, again.Stdout, again.Stderr = os.Stdin, os.Stdout, os.Stderr
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if opts.needsNetwork() {
		again.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	}
	if os.Geteuid() != 0 {
		again.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		again.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		again.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	signals := make(chan os.Signal, 1)
	ossignal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	runtime.LockOSThread() // the parent-death signal follows the thread
	if err := again.Start(); err != nil {
		return fmt.Errorf("zone delay and network faults need root or user namespaces: %w", err)
	}
	go func() {
		for s := range signals {
			_ = again.Process.Signal(s) // it may have ended
		}
	}()
	if err := again.Wait(); again.ProcessState == nil || !again.ProcessState.Exited() {
		return err
	}
	os.Exit(again.ProcessState.ExitCode())
	return nil
}

func isolated() bool { return os.Getenv(isolatedVariable) != "" }
