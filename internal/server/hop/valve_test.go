package hop_test

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A valve passes TCP connections on to a server, and can make that look slow, paused or dead.
type valve struct {
	addr   string
	paused atomic.Bool
	lag    atomic.Int64 // nanoseconds, each way
	passed atomic.Int64 // bytes

	listener net.Listener
	mu       sync.Mutex
	conns    []net.Conn
}

func newValve(t testing.TB, to string) *valve {
	v := &valve{listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	v.addr = v.listener.Addr().String()
	t.Cleanup(v.kill)
	go func() {
		for {
			in, err := v.listener.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("tcp", to)
			if err != nil {
				in.Close()
				continue
			}
			v.mu.Lock()
			v.conns = append(v.conns, in, out)
			v.mu.Unlock()
			go v.pass(in, out)
			go v.pass(out, in)
		}
	}()
	return v
}

func (v *valve) pass(from, to net.Conn) {
	defer to.Close()
	written := make(chan struct{}) // closed when all that was read has been passed on
	close(written)
	defer func() { <-written }()
	for buf := make([]byte, 64<<10); ; {
		n, err := from.Read(buf)
		for v.paused.Load() {
			time.Sleep(time.Millisecond)
		}
		v.passed.Add(int64(n))
		if lag := time.Duration(v.lag.Load()); lag > 0 && err == nil {
			p, before, done := bytes.Clone(buf[:n]), written, make(chan struct{})
			written = done
			time.AfterFunc(lag, func() { <-before; to.Write(p); close(done) })
			continue
		}
		<-written
		if _, writeErr := to.Write(buf[:n]); err != nil || writeErr != nil {
			return
		}
	}
}

func (v *valve) kill() {
	v.listener.Close()
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, c := range v.conns {
		c.Close()
	}
	v.paused.Store(false)
}
