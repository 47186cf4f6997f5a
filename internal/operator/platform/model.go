package platform

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/bits"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/platform/sandbox"
	"larchmere.example/blindlot/internal/wire/launch"
)

// modelServers are the model servers of one launch. There are none if the node's configuration names no model.
type modelServers struct {
	servers []*server
	// dir is in memory, and holds each server's own.
	dir   string
	files *measuredFiles
	// forNode holds the measured paths, if the node must read the model's tokenizer. Links may lead from that to any of them.
	forNode []string
	memory  memoryWatch
	output  earlyOutput

	// exited is closed once the launch's only server has exited, or each of several has before the node was first ready.
	exited chan struct{}
	exit   sandbox.Exit // set before exited is closed
	// proven is set once the node has had its engine ready. unproven counts down the first servers as they exit before then.
	proven   atomic.Bool
	unproven atomic.Int64

	// mu guards each server's end, and keeps any from starting once ctx has ended.
	mu      sync.Mutex
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// startModel checks the server and its files against the digests in the node's
// configuration, which is measured, and starts each of its replicas but the late ones.
func (s *seat) startModel(nodeConfig []byte, late launch.Servers) (_ *modelServers, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	m := &modelServers{files: newMeasuredFiles(), exited: make(chan struct{}), ctx: ctx, cancel: cancel}
	defer func() {
		if err != nil {
			m.stop()
		}
	}()
	model := launch.ModelOf(nodeConfig)
	if model == nil {
		return m, nil
	}
	if m.files, err = measure(model, s.confined()); err != nil {
		return nil, err
	}
	if m.dir, err = sandbox.MemoryDir(s.memoryDirName()); err != nil {
		return nil, err
	}
	if checked, _ := model.Check(); checked.Tokenizer != "" { // a configuration that fails is the node's to refuse
		m.forNode = m.files.paths()
	}
	for i, config := range model.Servers() {
		m.servers = append(m.servers, &server{config: config, dir: filepath.Join(m.dir, strconv.Itoa(i)), hung: make(chan struct{}, 1)})
	}
	m.unproven.Store(int64(len(m.servers) - bits.OnesCount64(uint64(late))))
	for i, server := range m.servers {
		if late.Has(i) {
			continue
		}
		wait, err := server.start(m.files.paths(), &m.output, s.confined())
		if err != nil {
			return nil, err
		}
		m.keep(i, func(ctx context.Context) { s.keepServer(ctx, m, i, wait) })
	}
	return m, nil
}

func (s *seat) memoryDirName() string {
	machine := sha256.Sum256([]byte(s.cfg.DataDir))
	return fmt.Sprintf("blindlot-%x-%d", machine[:6], s.number)
}

// keepServer waits for a server that has been started. One of several is launched again whenever it exits, so that it takes out only its own slots.
func (s *seat) keepServer(ctx context.Context, m *modelServers, index int, wait func(context.Context) sandbox.Exit) {
	began, exit := time.Now(), wait(ctx)
	if len(m.servers) == 1 || !m.proven.Load() && m.unproven.Add(-1) == 0 {
		m.exit = exit
		close(m.exited)
		return
	}
	s.relaunchServer(ctx, m, index, began, fmt.Sprint(exit))
}

// relaunchServer follows the end of a launch that began at the time given.
func (s *seat) relaunchServer(ctx context.Context, m *modelServers, index int, began time.Time, cause string) {
	for backoff := firstBackoff; ctx.Err() == nil; backoff = min(2*backoff, longestBackoff) {
		s.env.Log.Warn("one of a node's model servers ended", "seat", s.number, "replica", index, "cause", cause)
		s.models.serverRestarts.Inc()
		if time.Since(began) > stableAfter {
			backoff = firstBackoff
		}
		if sleep.For(ctx, backoff) != nil {
			return
		}
		began = time.Now()
		cause = s.runServer(ctx, m, index)
	}
}

// runServer launches one of several servers after the first launch, and returns why it has ended.
func (s *seat) runServer(ctx context.Context, m *modelServers, index int) (cause string) {
	if err := m.files.check(); err != nil {
		return err.Error()
	}
	wait, err := m.servers[index].start(m.files.paths(), &m.output, s.confined())
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(wait(ctx))
}

// killHung kills the servers that have a bit in the set.
func (m *modelServers) killHung(set launch.Servers) {
	for i, server := range m.servers {
		if set.Has(i) {
			nudge(server.hung)
		}
	}
}

// measure checks every digest, and returns the paths that the server may read, as they were before they were hashed.
func measure(model *launch.Model, confined bool) (*measuredFiles, error) {
	measured := newMeasuredFiles()
	measured.watches = map[string]*fileWatch{}
	for _, f := range append([]launch.File{model.Server}, model.Files...) {
		if !filepath.IsAbs(f.Path) {
			return nil, fmt.Errorf("%q is not an absolute path", f.Path)
		}
		digest, err := measured.digest(f.Path)
		if err != nil {
			return nil, err
		}
		if !strings.EqualFold(digest, f.SHA256) {
			return nil, fmt.Errorf("%s has digest %s, and the release says %s", f.Path, digest, f.SHA256)
		}
	}
	// A sandbox hides every other file, but not the system's.
	for _, arg := range model.Args {
		path := arg[strings.IndexByte(arg, '=')+1:]
		target, isDir, err := resolve(path)
		if err == nil && filepath.IsAbs(path) && !isDir && !measured.has(target) && !strings.HasPrefix(target, "/dev/") &&
			(!confined || sandbox.IsSystemFile(target)) {
			return nil, fmt.Errorf(`its arguments name %s, which "files" does not list`, path)
		}
	}
	return measured, measured.check()
}

// killed reports whether something outside the server ended it. It needs exited to be closed.
func (m *modelServers) killed() bool {
	return m.exit.Signal == syscall.SIGKILL || m.exit.Signal == syscall.SIGTERM
}

func (m *modelServers) stop() {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	m.running.Wait()
	_ = os.RemoveAll(m.dir) // the platform's next start tries again
}

// earlyOutput keeps the end of what a server printed before any question could reach it, which says why it would not start.
// Later output is dropped, since servers print prompts when they fail.
type earlyOutput struct {
	mu     sync.Mutex
	tail   []byte
	closed bool
}

const keptOutput = 1 << 10

func (o *earlyOutput) read(from io.Reader) {
	buffer := make([]byte, 16<<10)
	for {
		n, err := from.Read(buffer)
		o.mu.Lock()
		if !o.closed {
			o.tail = append(o.tail, buffer[:n]...)
			o.tail = o.tail[max(len(o.tail)-keptOutput, 0):]
		}
		o.mu.Unlock()
		clear(buffer[:n])
		if err != nil {
			return
		}
	}
}

func (o *earlyOutput) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.tail, o.closed = nil, true
}

// quote returns the last lines as the end of a sentence, or nothing.
func (o *earlyOutput) quote() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	text := strings.TrimSpace(string(o.tail))
	if _, whole, ok := strings.Cut(text, "\n"); ok && len(o.tail) == keptOutput {
		text = whole
	}
	if text == "" {
		return ""
	}
	return fmt.Sprintf("; the model server last printed %q", text)
}
