package main

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"

	"larchmere.example/blindlot/drill/workload"
)

// jobVariable holds a child process's job.
const jobVariable = "STEERING_JOB"

// A job is to be a node or the gateway.
type job struct {
	Node    *node
	Gateway *gateway
}

// A fleet is the running processes, and what a phone knows of them.
type fleet struct {
	gateway string
	keys    [][]byte // by seat
	stops   []func()
}

func startFleet(plan *workload.Plan, p policy) *fleet {
	f, g := new(fleet), &gateway{Stolen: map[uint32][]byte{}}
	for seat := range plan.Scale.Nodes {
		f.keys = append(f.keys, make([]byte, secretSize))
		rand.Read(f.keys[seat])
		g.Nodes = append(g.Nodes, f.start(job{Node: &node{
			Seat: uint32(seat), Key: f.keys[seat], Slots: plan.Nodes.Slots, Queue: p.queue,
			TimeFactor: plan.Nodes.TimeFactor(seat, plan.Scale.Nodes),
		}}))
	}
	for _, seat := range plan.Compromised() {
		g.Stolen[uint32(seat)] = f.keys[seat]
	}
	f.gateway = f.start(job{Gateway: g})
	return f
}

// start runs a child, and returns its URL. The child ends with its standard input.
func (f *fleet) start(j job) string {
	cmd := exec.Command(must(os.Executable()))
	cmd.Env, cmd.Stderr = append(os.Environ(), jobVariable+"="+string(must(json.Marshal(j)))), os.Stderr
	if j.Node != nil {
		cmd.Env = append(cmd.Env, "GOMAXPROCS=1")
	}
	in, out := must(cmd.StdinPipe()), must(cmd.StdoutPipe())
	if err := cmd.Start(); err != nil {
		log.Fatal(err)
	}
	f.stops = append(f.stops, func() { _, _ = in.Close(), cmd.Wait() })
	return "http://" + strings.TrimSpace(must(bufio.NewReader(out).ReadString('\n')))
}

func (f *fleet) stop() {
	for _, stop := range f.stops {
		stop()
	}
}

// serveIfChild does this process's job and exits, if it has one.
func serveIfChild() {
	var j job
	if json.Unmarshal([]byte(os.Getenv(jobVariable)), &j) != nil {
		return
	}
	server := &http.Server{Protocols: protocols(), HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 10_000}} //nolint:gosec // loopback only
	if j.Node != nil {
		server.Handler = j.Node.handler()
	} else {
		server.Handler = j.Gateway.handler()
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	fmt.Println(listener.Addr())
	go func() { log.Fatal(server.Serve(listener)) }()
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(0)
}

func protocols() *http.Protocols {
	p := new(http.Protocols)
	p.SetUnencryptedHTTP2(true)
	return p
}

func newClient() *http.Client {
	return &http.Client{Transport: &http.Transport{Protocols: protocols()}}
}
