package supervisor

import (
	"errors"
	"fmt"
	"io"
	"os/exec"
	"syscall"
)

// A Group is a process group that cannot outlive this process, however this one ends.
//
// Its leader is a shell that waits for the end of a pipe which only this process holds,
// and then kills the group. Unlike a parent-death signal, that works on macOS and reaches
// grandchildren. Unlike a pipe that each child watches, it reaches paused ones too.
type Group struct {
	leader   *exec.Cmd
	lifeline io.Closer
}

// NewGroup starts an empty group.
func NewGroup() (*Group, error) {
	leader := exec.Command("/bin/sh", "-c", `trap '' HUP INT TERM; read _; kill -s KILL 0`)
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	lifeline, err := leader.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := leader.Start(); err != nil {
		return nil, fmt.Errorf("starting a process group: %w", err)
	}
	return &Group{leader, lifeline}, nil
}

// Start starts cmd as a member. The caller waits for it.
func (g *Group) Start(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.leader.Process.Pid}
	return cmd.Start()
}

// Close kills every member.
func (g *Group) Close() error {
	err := g.lifeline.Close()
	if waited := g.leader.Wait(); !errors.As(waited, new(*exec.ExitError)) {
		err = errors.Join(err, waited)
	}
	return err
}
