package model

import (
	"context"
	"io"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

// llama.cpp may carry out a request long after the node has given up on it, in a slot that has changed hands meanwhile.
// Only the server's own hang-up shows that it will not. So the node stops writing, which the server takes for a hang-up, and waits for that.

// abandonedFor bounds the wait for a request that has stalled. One that the server has not taken in by then has hung for good.
const abandonedFor = 10 * time.Minute

// A serverConn is one request's connection to the model server.
type serverConn struct {
	net.Conn
	heard atomic.Bool
	// paced is set once the socket has left Conn, which is then closed.
	paced atomic.Pointer[io.ReadCloser]
	// lingering counts the connection until it has really closed, if it is set.
	lingering atomic.Pointer[sync.WaitGroup]
}

func (c *serverConn) Read(p []byte) (int, error) {
	if paced := c.paced.Load(); paced != nil {
		return (*paced).Read(p)
	}
	n, err := c.Conn.Read(p)
	c.heard.Store(true)
	return n, err
}

func (c *serverConn) stopWriting() {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		_ = socket.CloseWrite() // which fails only if it is closed already
	}
}

func (c *serverConn) Close() error {
	open := c.lingering.Swap(nil)
	if open == nil {
		return c.closeNow()
	}
	defer open.Done()
	if c.heard.Load() { // llama.cpp says nothing before a request has had its turn in the slot
		return c.closeNow()
	}
	c.stopWriting()
	open.Go(func() {
		defer c.Conn.Close()
		if c.SetReadDeadline(time.Now().Add(abandonedFor)) == nil {
			_, _ = io.Copy(io.Discard, c.Conn) // any end will do
		}
	})
	return nil
}

func (c *serverConn) closeNow() error {
	err := c.Conn.Close()
	if paced := c.paced.Load(); paced != nil {
		return (*paced).Close()
	}
	return err
}

func onConn(ctx context.Context, got func(*serverConn)) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { got(info.Conn.(*serverConn)) }})
}

// lingerIn returns a context for calls that count in open until the server has answered or hung up, even if they have returned before.
func lingerIn(ctx context.Context, open *sync.WaitGroup) context.Context {
	return onConn(ctx, func(c *serverConn) {
		open.Add(1)
		c.lingering.Store(open)
		if c.heard.Load() { // The server has hung up already, and Close may have been called.
			c.Close()
		}
	})
}

// stopWritingAfter returns a context for a call whose connection is closed for writing once gone has ended.
func stopWritingAfter(gone, ctx context.Context) context.Context {
	return onConn(ctx, func(c *serverConn) {
		stop := context.AfterFunc(gone, c.stopWriting)
		context.AfterFunc(ctx, func() { stop() })
	})
}
