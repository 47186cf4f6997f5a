//go:build !linux

package sandbox

import (
	"errors"
	"os/exec"
	"syscall"
)

// start cannot tie a child's life to the platform's here, but a node exits when its standard input closes.
func start(cmd *exec.Cmd, group bool) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: group}
	return cmd.Start()
}

// memoryRoot is on disk here. It is not the user's own temporary folder, whose long path leaves no room for a socket's name.
const memoryRoot = "/tmp"

// Try returns why programs cannot be confined on this machine.
func Try() error { return errors.New(noSandbox + ": only Linux can confine them") }

// Leaks returns the ways in which this machine could write a program's memory to disk.
func Leaks() []error { return []error{errors.New("memory may be swapped to disk")} }
