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

// seedHome copies the folder $0 into the working folder, and then becomes the server. It runs inside the sandbox, since only that has the folder.
const seedHome = `/bin/cp -R "$0/." . && /bin/chmod -R u+w . && exec "$@"`

// spec returns how to run the server with a private folder. Compilers of GPU kernels need the PATH to find their linker.
func (s *server) spec(home string) sandbox.Spec {
	program := s.config.Server.Path
	args := []string{program}
	for _, arg := range s.config.Args {
		args = append(args, strings.ReplaceAll(arg, "{socket}", s.socket()))
	}
	if s.config.Home != "" {
		args = append([]string{"/bin/sh", "-c", seedHome, s.config.Home}, args...)
	}
	env := []string{"HOME=" + home, "TMPDIR=" + home, "PATH=" + filepath.Dir(program) + ":/usr/bin:/bin:/usr/sbin:/sbin"}
	return sandbox.Spec{Path: args[0], Args: args, Env: append(env, s.config.Env...), Dir: home, Writes: s.dir, GPU: s.config.GPU}
}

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
	spec := s.spec(home)
	spec.Stdout, spec.Stderr, spec.Reads = outputEnd, outputEnd, reads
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
