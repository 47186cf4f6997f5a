// Package supervisor runs a set of servers as child processes: it starts them, restarts
// those that die, and leaves none behind.
package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// A Spec says how to run a server.
type Spec struct {
	Name string
	Argv []string
	Env  []string // added to this process's own
	Log  string   // the file to which its output is appended

	// Within, if set, wraps each start, to put the process in a namespace.
	Within func(start func() error) error
}

// An Exit is the end of one run of a server.
type Exit struct {
	Name  string
	State *os.ProcessState
	Asked bool // Kill or Close ended it
}

// Options choose what happens when a server ends.
type Options struct {
	Restart bool       // start it again, unless it was asked to end
	OnExit  func(Exit) // called before any restart, and before Kill returns
}

const (
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = 5 * time.Second
)

// A Supervisor runs servers. Its methods may be called concurrently.
type Supervisor struct {
	opts  Options
	group *Group

	mu      sync.Mutex
	servers map[string]*server
	closed  bool
}

type server struct {
	spec    Spec
	process *os.Process   // of the latest run
	ended   chan struct{} // closed at the end of that run
	running bool
	asked   bool
	backoff time.Duration
}

// New returns a supervisor with no servers.
func New(opts Options) (*Supervisor, error) {
	group, err := NewGroup()
	if err != nil {
		return nil, err
	}
	return &Supervisor{opts: opts, group: group, servers: map[string]*server{}}, nil
}

// Start runs a server, unless one of that name is running.
func (s *Supervisor) Start(spec Spec) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.servers[spec.Name] == nil {
		s.servers[spec.Name] = &server{ended: make(chan struct{})}
	}
	srv := s.servers[spec.Name]
	srv.spec = spec
	return s.start(srv)
}

func (s *Supervisor) start(srv *server) error {
	if s.closed || srv.running {
		return nil
	}
	log, err := os.OpenFile(srv.spec.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(srv.spec.Argv[0], srv.spec.Argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), srv.spec.Env...), log, log
	start := func() error { return s.group.Start(cmd) }
	if srv.spec.Within != nil {
		err = srv.spec.Within(start)
	} else {
		err = start()
	}
	if err != nil {
		return fmt.Errorf("starting %s: %w", srv.spec.Name, err)
	}
	srv.process, srv.ended, srv.running, srv.asked = cmd.Process, make(chan struct{}), true, false
	go s.watch(srv, cmd, srv.ended)
	return nil
}

func (s *Supervisor) watch(srv *server, cmd *exec.Cmd, ended chan struct{}) {
	began := time.Now()
	_ = cmd.Wait() // the outcome is in ProcessState

	s.mu.Lock()
	exit := Exit{srv.spec.Name, cmd.ProcessState, srv.asked}
	srv.running = false
	if time.Since(began) > maxBackoff {
		srv.backoff = 0
	}
	if s.opts.Restart {
		s.restartLater(srv)
	}
	s.mu.Unlock()

	if s.opts.OnExit != nil {
		s.opts.OnExit(exit)
	}
	close(ended)
}

func (s *Supervisor) restartLater(srv *server) {
	srv.backoff = min(max(2*srv.backoff, firstBackoff), maxBackoff)
	time.AfterFunc(srv.backoff, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if !srv.asked && s.start(srv) != nil {
			s.restartLater(srv)
		}
	})
}

// PID returns the process ID of a server's latest run, and whether that is still going.
func (s *Supervisor) PID(name string) (pid int, running bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if srv := s.servers[name]; srv != nil && srv.process != nil {
		return srv.process.Pid, srv.running
	}
	return 0, false
}

// Kill ends a server at once and waits for that. It stays down until the next Start.
func (s *Supervisor) Kill(name string) { <-s.end(name, syscall.SIGKILL) }

// end signals a server, and returns a channel that is closed once it has ended.
func (s *Supervisor) end(name string, signal syscall.Signal) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	srv := s.servers[name]
	if srv == nil || srv.process == nil {
		gone := make(chan struct{})
		close(gone)
		return gone
	}
	srv.asked = true
	_ = srv.process.Signal(signal) // it may have ended already
	return srv.ended
}

// Close asks every server to stop, and kills all that is left after grace, their children too.
func (s *Supervisor) Close(grace time.Duration) error {
	s.mu.Lock()
	closed := s.closed
	s.closed = true
	var names []string
	for name := range s.servers {
		names = append(names, name)
	}
	s.mu.Unlock()
	if closed {
		return errors.New("supervisor: closed twice")
	}

	var ending []<-chan struct{}
	for _, name := range names {
		ending = append(ending, s.end(name, syscall.SIGTERM))
	}
	ended := make(chan struct{})
	go func() {
		for _, e := range ending {
			<-e
		}
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(grace):
	}
	err := s.group.Close()
	<-ended
	return err
}
