package platform

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/platform/sandbox"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A server is one of a launch's model servers, which may be started several times.
type server struct {
	config *launch.Model
	// dir is in memory. It holds the socket, and is the home of a server that is not confined.
	dir string
	// hung asks for the server's process to be killed.
	hung chan struct{}
	// end, which is set while the server is kept running, returns once it has exited for good.
	end func()
}

func (s *server) socket() string { return filepath.Join(s.dir, "model.sock") }

// start launches the server. wait returns once it has exited, and kills it when ctx ends or it has hung.
func (s *server) start(reads []string, printed *earlyOutput, confined bool) (wait func(context.Context) sandbox.Exit, err error) {
	// Nothing that the last process left may reach this one.
	if err := errors.Join(os.RemoveAll(s.dir), os.Mkdir(s.dir, 0o700)); err != nil {
		return nil, err
	}
	output, outputEnd, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer outputEnd.Close()
	// The sandbox's own folder ends with the server, even if the platform is killed and removes nothing.
	home := s.dir
	if confined {
		home = sandbox.Home
	}
	spec := sandbox.Spec{
		Path: s.config.Server.Path, Args: []string{s.config.Server.Path}, Env: append([]string{"HOME=" + home, "TMPDIR=" + home}, s.config.Env...),
		Dir: home, Stdout: outputEnd, Stderr: outputEnd, Reads: reads, Writes: s.dir, GPU: s.config.GPU,
	}
	for _, arg := range s.config.Args {
		spec.Args = append(spec.Args, strings.ReplaceAll(arg, "{socket}", s.socket()))
	}
	process, err := sandbox.Start(spec, confined)
	if err != nil {
		return nil, errors.Join(err, output.Close())
	}
	select {
	case <-s.hung: // That was said of the last process.
	default:
	}
	return func(ctx context.Context) sandbox.Exit {
		running, exited := context.WithCancel(ctx)
		var beside sync.WaitGroup
		beside.Go(func() { printed.read(output) })
		beside.Go(func() {
			select {
			case <-running.Done():
			case <-s.hung:
			}
			process.Kill()
		})
		exit := process.Wait()
		exited()
		_ = output.SetReadDeadline(time.Now().Add(100 * time.Millisecond)) // an unconfined server's daemon may hold the pipe
		beside.Wait()
		output.Close()
		return exit
	}, nil
}
