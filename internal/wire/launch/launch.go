// Package launch is the protocol between a platform and a node that it has
// launched: JSON lines on the node's standard input and output.
//
// The node learns its configuration and can ask for a quote over a key. It has
// no say in the seat, the measurement or anything else that the quote states.
package launch

import (
	"bufio"
	"encoding/json"
	"io"
	"sync"

	"larchmere.example/blindlot/internal/server/mtls"
)

// Command is the only argument that a platform gives the node binary.
const Command = "run-seat"

// Boot is the first message to a node. Config is measured. The rest says only
// where the node stands in the network.
type Boot struct {
	Seat   uint32        `json:"seat"`
	Zone   string        `json:"zone"`
	Listen string        `json:"listen"`
	Config []byte        `json:"config"`
	TLS    mtls.Material `json:"tls"`
	// ModelSocket is the Unix socket of the model server that the platform
	// launched, if Config names one.
	ModelSocket string `json:"model_socket,omitempty"`
}

// Model is the "model" section of a node's configuration: a local server that
// speaks the OpenAI API. The configuration is measured, so its digests put the
// server and the model files under the measurement.
type Model struct {
	// Server is the program that the platform runs.
	Server File `json:"server"`
	// Args are its arguments. {socket} stands for the Unix socket to listen on.
	Args []string `json:"args"`
	// Env is its whole environment, as NAME=value.
	Env []string `json:"env,omitempty"`
	// Files are the weights and whatever else the server reads.
	Files []File `json:"files,omitempty"`
}

// A File is a file or folder on the platform's machine, with its digest in hex.
type File struct {
	Path   string `json:"path"`
	SHA256 string `json:"sha256"`
}

// Health is a node's answer to a poll. The counts run from its start.
type Health struct {
	// Ready says that the node listens and has a quoted key.
	Ready bool `json:"ready"`
	// Open is the number of questions that it holds.
	Open int `json:"open"`
	// Answered counts questions that the engine finished, and Failed those on
	// which the engine itself failed. A phone's fault counts as neither.
	Answered uint64 `json:"answered"`
	Failed   uint64 `json:"failed"`
}

type message struct {
	// From the platform.
	Boot    *Boot          `json:"boot,omitempty"`
	Poll    bool           `json:"poll,omitempty"`
	Requote bool           `json:"requote,omitempty"`
	Quoted  *quoted        `json:"quoted,omitempty"`
	Renew   *mtls.Material `json:"renew,omitempty"`
	// From the node.
	Health *Health       `json:"health,omitempty"`
	Quote  *quoteRequest `json:"quote,omitempty"`
}

type quoteRequest struct {
	ID  uint64 `json:"id"`
	Key []byte `json:"key"`
}

type quoted struct {
	ID     uint64 `json:"id"`
	Bundle []byte `json:"bundle,omitempty"`
	Error  string `json:"error,omitempty"`
}

const maxMessage = 1 << 20

type conn struct {
	in *bufio.Scanner

	mu  sync.Mutex
	out *json.Encoder
}

func newConn(in io.Reader, out io.Writer) *conn {
	c := &conn{in: bufio.NewScanner(in), out: json.NewEncoder(out)}
	c.in.Buffer(nil, maxMessage)
	return c
}

func (c *conn) send(m message) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.out.Encode(m)
}

func (c *conn) receive() (m message, err error) {
	if c.in.Scan() {
		err = json.Unmarshal(c.in.Bytes(), &m)
		return m, err
	}
	if err := c.in.Err(); err != nil {
		return m, err
	}
	return m, io.EOF
}
