package rig

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/operator/platform/sandbox"
	"larchmere.example/blindlot/internal/wire/launch"
)

// Thin nodes are real nodes that run inside their platform's process, so that a computer can hold thousands. Each has its own keys,
// port and links. They share a heap and the runtime's timers, so they say little about what a node costs, and none can crash alone.

// thinVariable is set for a platform that runs thin nodes.
const thinVariable = "BLINDLOT_DRILL_THIN"

// NewEngine makes a node's engine.
type NewEngine = func(node.Config, launch.Boot) (node.Engine, error)

// A thinLauncher is a platform.Launcher.
type thinLauncher NewEngine

func (newEngine thinLauncher) Launch() (platform.Process, io.ReadWriteCloser) {
	ctx, terminate := context.WithCancel(context.Background())
	near, far := net.Pipe()
	n := &thinNode{terminate: terminate, pipe: far, ended: make(chan struct{})}
	go func() {
		defer close(n.ended)
		defer n.Kill()
		host, err := launch.Attach(far, far)
		if err == nil {
			err = node.Run(ctx, host, newEngine)
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, "node:", err)
		}
	}()
	toNode := queuedPipe{near, make(chan []byte, 256), n.ended}
	go toNode.deliver()
	return n, toNode
}

// A queuedPipe has room for some writes, as a real pipe has. Both ends write while they handle a message, and would otherwise wait for each other.
type queuedPipe struct {
	io.ReadWriteCloser
	queue chan []byte
	ended chan struct{}
}

func (p queuedPipe) Write(b []byte) (int, error) {
	select {
	case p.queue <- bytes.Clone(b):
		return len(b), nil
	case <-p.ended:
		return 0, io.ErrClosedPipe
	}
}

func (p queuedPipe) deliver() {
	for {
		select {
		case b := <-p.queue:
			_, _ = p.ReadWriteCloser.Write(b) // It fails only once the node is ending.
		case <-p.ended:
			return
		}
	}
}

// A thinNode is a platform.Process. One that is killed gives up its address only once it has finished its open answers.
type thinNode struct {
	terminate context.CancelFunc
	pipe      io.Closer
	ended     chan struct{}
}

func (*thinNode) PID() int     { return os.Getpid() }
func (n *thinNode) Terminate() { n.terminate() }

func (n *thinNode) Kill() {
	n.terminate()
	n.pipe.Close()
}

func (n *thinNode) Wait() sandbox.Exit {
	<-n.ended
	return sandbox.Exit{}
}
