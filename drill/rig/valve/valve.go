// Package valve silences some of a server's connections on a network that the rig cannot cut.
package valve

import (
	"io"
	"net"
	"sync"
)

// A Valve forwards TCP. While it is shut no byte passes and no connection is closed.
type Valve struct{ open sync.RWMutex }

// Shut holds everything back until reopen is called.
func (v *Valve) Shut() (reopen func() error) {
	v.open.Lock()
	return func() error { v.open.Unlock(); return nil }
}

// Serve joins each connection that l accepts to a new one to addr, until l is closed.
func (v *Valve) Serve(l net.Listener, addr string) {
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			v.await()
			far, err := net.Dial("tcp", addr)
			if err != nil {
				return
			}
			go func() { v.carry(far, near); _ = far.Close() }()
			v.carry(near, far)
		}()
	}
}

func (v *Valve) await() {
	v.open.RLock()
	defer v.open.RUnlock()
}

// carry copies until either end fails. That news too waits for the valve.
func (v *Valve) carry(to io.Writer, from io.Reader) {
	for buf := make([]byte, 32<<10); ; {
		n, err := from.Read(buf)
		v.await()
		if _, failed := to.Write(buf[:n]); err != nil || failed != nil {
			return
		}
	}
}
