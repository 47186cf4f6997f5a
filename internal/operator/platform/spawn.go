package platform

import (
	"errors"
	"fmt"
	"io"
	"os"

	"larchmere.example/blindlot/internal/operator/platform/sandbox"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A Process is a node that has been started. It behaves as a sandbox.Process does.
type Process interface {
	PID() int
	Terminate()
	Kill()
	Wait() sandbox.Exit
}

// A Launcher runs a platform's nodes inside the platform's own process, with no sandbox. Only simulated machines and drills have one.
type Launcher interface {
	// Launch starts a node, and returns the platform's end of the pipe between them.
	Launch() (Process, io.ReadWriteCloser)
}

// launcher returns nil in a real deployment.
func (p *Platform) launcher() Launcher {
	if l, simulated := p.env.Machine.(Launcher); simulated {
		return l
	}
	return p.cfg.Launcher
}

// spawn starts the node's program, and returns the platform's ends of its pipes.
func (n *node) spawn(program *program) (Process, io.ReadCloser, io.WriteCloser, error) {
	if l := n.launcher(); l != nil {
		process, pipe := l.Launch()
		return process, pipe, pipe, nil
	}
	stdin, toNode, inErr := os.Pipe()
	fromNode, stdout, outErr := os.Pipe()
	defer stdin.Close()
	defer stdout.Close()
	spec := nodeSpec(program.path(), n.nodeCPUs)
	spec.Image, spec.Stdin, spec.Stdout, spec.Stderr = program.file, stdin, stdout, os.Stderr
	if n.model.dir != "" {
		spec.Reads = append([]string{n.model.dir}, n.model.forNode...)
	}
	var process *sandbox.Process
	err := errors.Join(inErr, outErr)
	if err == nil {
		process, err = sandbox.Start(spec, n.confined())
	}
	if err != nil {
		toNode.Close()
		fromNode.Close()
		return nil, nil, nil, err
	}
	return process, sock.NewPipe(fromNode), sock.NewPipe(toNode), nil
}

// nodeSpec fixes a node's arguments, folder and environment, since they are outside the measurement.
func nodeSpec(path string, cpus int) sandbox.Spec {
	return sandbox.Spec{Path: path, Args: nodeArgv(), Dir: "/", Env: []string{fmt.Sprintf("GOMAXPROCS=%d", cpus)}, Network: true}
}

func nodeArgv() []string { return []string{programName, launch.Command} }
