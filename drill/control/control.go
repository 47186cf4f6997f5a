// Package control measures the least wait that a run's hosts allow. It sends messages over a
// question's hops, through bare forwarders with no TLS and no cryptography, and with one synced
// write at two of three replicas. Whatever tail it shows is the machines' and not the product's.
//
// Each host of real clients sends up to 50 messages a second. In the report, one_trip is a prepared question's path: relay,
// gateway, replicas and node. two_trips first goes to a gateway and back, as for a bundle. Neither has a phone's link, and
// the drill's faults pass them by. On one machine all the hops are in one process, with no zone delay.
package control

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"
)

// Path is where a host serves its Forwarder.
const Path = "/control"

const (
	// A request is as long as a median question, and a reply as an answer's first chunk.
	requestSize, replySize = 3000, 330
	// patience bounds one hop.
	patience = 5 * time.Second
	maxIdle  = 64
)

// A Route is one question's way. Each number is an index into the run's hosts.
type Route struct {
	Relay, Gateway, Node uint16
	Ledger               [3]uint16
}

// A step tells a forwarder which part it plays for one message.
type step uint8

const (
	relayBundle step = iota
	relayQuestion
	spend
	vote
	reply
)

// A message is the head of a request. The rest is padding.
type message struct {
	Step  step
	Route Route
}

// A Forwarder plays every part on one host. It calls no address but those of the run's hosts.
type Forwarder struct {
	hosts   []string
	idle    []chan net.Conn // by host
	writes  chan chan error
	ctx     context.Context
	stop    context.CancelFunc
	journal sync.WaitGroup
}

// New returns the forwarder of one of the given hosts. It syncs its writes to the named file.
func New(hosts []string, file string) *Forwarder {
	f := &Forwarder{hosts: hosts, writes: make(chan chan error, 1024)}
	f.ctx, f.stop = context.WithCancel(context.Background())
	for range hosts {
		f.idle = append(f.idle, make(chan net.Conn, maxIdle))
	}
	f.journal.Go(func() { f.commit(file) })
	return f
}

// Close ends the forwarder's connections.
func (f *Forwarder) Close() {
	f.stop()
	f.journal.Wait()
	for _, idle := range f.idle {
		for len(idle) > 0 {
			_ = (<-idle).Close()
		}
	}
}

// Ask makes a prepared question's trip along a route. If unprepared, it first makes the trip that fetches a bundle.
func (f *Forwarder) Ask(route Route, prepared bool) error {
	if !prepared {
		if err := f.call(route.Relay, message{relayBundle, route}); err != nil {
			return err
		}
	}
	return f.call(route.Relay, message{relayQuestion, route})
}

// ServeHTTP takes over the connection, and follows the messages on it.
func (f *Forwarder) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(f.ctx, func() { _ = conn.Close() })()
	_, err = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
	for buf := make([]byte, requestSize); err == nil; {
		err = f.serveOne(conn, buf)
	}
}

func (f *Forwarder) serveOne(conn net.Conn, buf []byte) error {
	if _, err := io.ReadFull(conn, buf); err != nil {
		return err
	}
	var m message
	if _, err := binary.Decode(buf, binary.BigEndian, &m); err != nil {
		return err
	}
	if err := f.follow(m); err != nil {
		return err
	}
	_, err := conn.Write(buf[:replySize])
	return err
}

func (f *Forwarder) follow(m message) error {
	switch m.Step {
	case relayBundle:
		return f.call(m.Route.Gateway, message{Step: reply})
	case relayQuestion:
		return f.call(m.Route.Gateway, message{spend, m.Route})
	case spend:
		if err := f.twoVotes(m.Route.Ledger); err != nil {
			return err
		}
		return f.call(m.Route.Node, message{Step: reply})
	case vote:
		return f.write()
	default:
		return nil
	}
}

func (f *Forwarder) twoVotes(replicas [3]uint16) (failure error) {
	votes := make(chan error, len(replicas))
	for _, host := range replicas {
		go func() { votes <- f.call(host, message{Step: vote}) }()
	}
	yeses := 0
	for range replicas {
		if err := <-votes; err != nil {
			failure = err
			continue
		}
		yeses++
		if yeses == 2 {
			return nil
		}
	}
	return failure
}

// call sends a message to a host, on a kept connection if one is idle, and waits for the reply.
func (f *Forwarder) call(host uint16, m message) error {
	if int(host) >= len(f.hosts) {
		return errors.New("the route names no host of this run")
	}
	conn, err := f.connect(host)
	if err != nil {
		return err
	}
	if err := exchange(conn, m); err != nil {
		return errors.Join(err, conn.Close())
	}
	select {
	case f.idle[host] <- conn:
		return nil
	default:
		return conn.Close()
	}
}

func exchange(conn net.Conn, m message) error {
	buf := make([]byte, requestSize)
	_, err := binary.Encode(buf, binary.BigEndian, m)
	if err := errors.Join(err, conn.SetDeadline(time.Now().Add(patience))); err != nil {
		return err
	}
	if _, err := conn.Write(buf); err != nil {
		return err
	}
	_, err = io.ReadFull(conn, buf[:replySize])
	return err
}

func (f *Forwarder) connect(host uint16) (net.Conn, error) {
	select {
	case conn := <-f.idle[host]:
		return conn, nil
	default:
		return f.dial(host)
	}
}

func (f *Forwarder) dial(host uint16) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: patience}).DialContext(f.ctx, "tcp", f.hosts[host])
	if err != nil {
		return nil, err
	}
	_, err = io.WriteString(conn, "GET "+Path+" HTTP/1.1\r\nHost: control\r\n\r\n")
	if err := errors.Join(err, conn.SetDeadline(time.Now().Add(patience))); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	switched, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, switched.Body.Close()
}

// Connect opens a connection to each of the given hosts, so that no timed message pays for the first.
// A host that cannot be reached is tried again by the first message that goes there.
func (f *Forwarder) Connect(hosts []uint16) {
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) { // A host is listed for each of its machines.
		_ = f.call(host, message{Step: reply})
	}
}

// write returns once a block is on the disk.
func (f *Forwarder) write() error {
	done := make(chan error, 1)
	select {
	case f.writes <- done:
	case <-f.ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-f.ctx.Done():
		return f.ctx.Err()
	}
}

// commit syncs one block for all the writes that are waiting, as the ledger does.
func (f *Forwarder) commit(path string) {
	file, openErr := os.Create(path)
	if openErr == nil {
		defer file.Close()
	}
	block := make([]byte, 4096)
	for {
		var group []chan error
		select {
		case first := <-f.writes:
			group = append(group, first)
		case <-f.ctx.Done():
			return
		}
		for len(f.writes) > 0 {
			group = append(group, <-f.writes)
		}
		_, err := file.WriteAt(block, 0)
		err = errors.Join(openErr, err, file.Sync())
		for _, done := range group {
			done <- err
		}
	}
}
