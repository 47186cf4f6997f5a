// Package sandbox runs a node or a model server so that it can leave no trace of a question on its machine.
//
// A confined program runs under bubblewrap, as the first process of namespaces of its own and with no capability.
// It sees the machine's system files and what its Spec names, all read-only, and can write only to memory.
// When it ends the kernel ends all its children, and it ends when its platform does. Swap and core dumps are the
// machine's settings, so this package checks them.
package sandbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
)

const noSandbox = "nodes and model servers can reach this machine's files, root keys and network"

// A Spec says what to run, and what it may reach.
type Spec struct {
	// Path is the program. If Image is set, the program is that open file instead, and Path is where the platform finds it.
	Path  string
	Image *os.File
	Args  []string // with the program's name first
	Env   []string // the whole environment
	Dir   string

	Stdin          io.Reader
	Stdout, Stderr io.Writer

	// Reads are the files and folders that it may read, by absolute paths.
	Reads []string
	// Writes is a folder from MemoryDir that it may write, or empty.
	Writes string
	// Network gives it the machine's network. Otherwise it has only a loopback of its own.
	Network bool
	GPU     bool
}

// A Process is a running program.
type Process struct {
	cmd *exec.Cmd
	// program is the program itself. Under bubblewrap it is a child of cmd's process.
	program  *os.Process
	confined bool
}

// Start starts a program. One that is not confined still gets a process group, so that its ordinary children end with it.
func Start(spec Spec, confined bool) (*Process, error) {
	cmd := &exec.Cmd{
		Path: spec.Path, Args: spec.Args, Env: append([]string{}, spec.Env...), Dir: spec.Dir,
		Stdin: spec.Stdin, Stdout: spec.Stdout, Stderr: spec.Stderr,
	}
	if !confined {
		if err := start(cmd, spec.Writes != ""); err != nil {
			return nil, err
		}
		return &Process{cmd: cmd, program: cmd.Process}, nil
	}

	if spec.GPU {
		if err := checkGPUs("/"); err != nil {
			return nil, err
		}
	}
	var err error
	if cmd.Path, err = exec.LookPath("bwrap"); err != nil {
		return nil, errors.New("bubblewrap (bwrap) is not installed")
	}
	info, infoEnd, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer info.Close()
	// bubblewrap itself runs outside the sandbox, so it must not get a release's LD_PRELOAD.
	cmd.Args, cmd.Env, cmd.Dir, cmd.ExtraFiles = bubblewrap(spec), []string{}, "/", []*os.File{infoEnd, spec.Image}
	err = start(cmd, false)
	infoEnd.Close()
	if err != nil {
		return nil, err
	}
	p := &Process{cmd: cmd, confined: true}
	var started struct {
		PID int `json:"child-pid"`
	}
	if json.NewDecoder(info).Decode(&started) != nil || started.PID <= 0 {
		_ = cmd.Process.Kill() // it has most likely exited, and said why on Stderr
		return nil, fmt.Errorf("bubblewrap could not make a sandbox (%w)", cmd.Wait())
	}
	p.program, _ = os.FindProcess(started.PID) // on Unix it never fails
	return p, nil
}

// PID returns the program's process ID on the machine.
func (p *Process) PID() int { return p.program.Pid }

// Terminate asks the program to stop. A confined one hears that only once it has a handler for SIGTERM.
func (p *Process) Terminate() { _ = p.program.Signal(syscall.SIGTERM) } // it may have exited already

// Kill ends the program.
func (p *Process) Kill() { _ = p.program.Kill() } // it may have exited already

// Wait returns once the program and its children have ended.
func (p *Process) Wait() Exit {
	_ = p.cmd.Wait() // the state says how it ended
	if p.cmd.SysProcAttr.Setpgid {
		_ = syscall.Kill(-p.cmd.Process.Pid, syscall.SIGKILL) // the group is usually empty by now
	}
	status, _ := p.cmd.ProcessState.Sys().(syscall.WaitStatus)
	const shellSignal = 128 // bubblewrap reports a signal as a shell does
	switch code := status.ExitStatus(); {
	case status.Signaled():
		return Exit{Signal: status.Signal()}
	case p.confined && code > shellSignal && code < shellSignal+32:
		return Exit{Signal: syscall.Signal(code - shellSignal)}
	default:
		return Exit{Code: code}
	}
}

// An Exit says how a program ended: by a signal, or else with a code.
type Exit struct {
	Signal syscall.Signal
	Code   int
}

func (e Exit) String() string {
	if e.Signal != 0 {
		return "signal: " + e.Signal.String()
	}
	return "exit status " + strconv.Itoa(e.Code)
}

// ForbidDumps takes away, for good, the right of this process and its children to write core files.
func ForbidDumps() error { return syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}) }

// MemoryDir makes a private folder in memory, which the caller must remove.
func MemoryDir(name string) (string, error) { return os.MkdirTemp(memoryRoot, name+"-*") }

// RemoveMemoryDirs removes the folders that MemoryDir made under a name, and that a crash left behind.
func RemoveMemoryDirs(name string) {
	old, _ := filepath.Glob(filepath.Join(memoryRoot, name+"-*")) // a name holds no pattern
	for _, dir := range old {
		_ = os.RemoveAll(dir) // one that another user made is not ours to remove
	}
}
