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
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/nodestate"
)

// Command is the only argument that a platform gives the node binary.
const Command = "run-seat"

// Boot is the first message to a node. Config is measured. The rest says only
// where the node stands: in the network, in which kind of fleet, and before which servers.
type Boot struct {
	Seat   uint32        `json:"seat"`
	Zone   string        `json:"zone"`
	Listen string        `json:"listen"`
	Config []byte        `json:"config"`
	TLS    mtls.Material `json:"tls"`
	// ModelSocket is the Unix socket of the model server that the platform
	// launched, if Config names one.
	ModelSocket string `json:"model_socket,omitempty"`
	// ModelSockets has a socket for each of Model.Servers, in their order. Older platforms launch one server, and leave it out.
	ModelSockets []string `json:"model_sockets,omitempty"`
	// NoCheckpoints says that the platform has launched each of them without llama.cpp's checkpoints, though Config may allow those.
	NoCheckpoints bool `json:"no_checkpoints,omitempty"`
	// Development says that the platform's trust root is a development fleet's.
	Development bool `json:"development,omitempty"`
	// Standby says that the seat's last node still has the address. The node gets its engine ready, and then calls Host.AwaitSeat.
	Standby bool `json:"standby,omitempty"`
	// AwaitSeat asks the same of a node that has the seat, so that a former node can listen at the address while this one loads.
	AwaitSeat bool `json:"await_seat,omitempty"`
	// Late are the servers that the platform launches only once the last node has freed their devices. The node starts without them.
	Late Servers `json:"late,omitempty"`
}

// Servers is a set of a node's model servers, with a bit for each.
type Servers uint64

// Has reports whether the set holds a server.
func (s Servers) Has(server int) bool { return s>>server&1 != 0 }

// Health is a node's answer to a poll. The counts run from its start.
type Health struct {
	// Ready says that the node listens and has a quoted key.
	Ready bool `json:"ready"`
	// Vacated says that a stopping node no longer needs its address or its model server, so that the next can start.
	Vacated bool `json:"vacated,omitzero"`
	// AwaitsSeat says that the node obeys Boot.AwaitSeat. Only platforms of release 3c689641 read it.
	AwaitsSeat bool `json:"awaits_seat,omitzero"`
	// Loaded says that the node has its engine ready, and waits for the seat's address.
	Loaded bool `json:"loaded,omitzero"`
	// Left says that a stopping node has given up its address, though it may still need its model server.
	Left bool `json:"left,omitzero"`
	// Handles then has, end to end, those of the questions that it is answering or has just answered. Gateways see handles too.
	Handles []byte `json:"handles,omitempty"`
	// Port is then where it listens, on loopback.
	Port nodestate.Port `json:"port,omitzero"`
	// Obeyed is the Serial of the last Formers that the node has acted on.
	Obeyed uint64 `json:"obeyed,omitzero"`
	// Open is the number of questions that it holds.
	Open int `json:"open"`
	// Answered counts questions that the engine finished, and Failed those on
	// which the engine itself failed. A phone's fault counts as neither. A model's counts move with Engine.
	Answered uint64 `json:"answered"`
	Failed   uint64 `json:"failed"`
	// Slots is how many questions the engine may work on. Busy of them are taken, and Queued questions wait for one.
	Slots  int `json:"slots,omitzero"`
	Busy   int `json:"busy,omitzero"`
	Queued int `json:"queued,omitzero"`
	// Abandoned counts the named answers that nobody reads, which a stop ends at once.
	Abandoned int `json:"abandoned,omitzero"`
	// HearsOfKills says that the node reads the message that its model server was killed.
	// Only platforms of release 3c689641 read it.
	HearsOfKills bool `json:"hears_of_kills,omitzero"`
	// Speed is zero from a node of release 3c689641.
	Speed Speed `json:"speed,omitzero"`
	// Engine is zero unless the node fronts a model.
	Engine EngineHealth `json:"engine,omitzero"`
}

// MaxHandles keeps a message with Health.Handles small enough for a pipe to take at once.
const MaxHandles = 2048

// LongestStop bounds how long a node that was told to stop goes on with its open answers. A model's limit of tokens
// ends each answer well before that, so it is for an engine or a phone that would keep the seat for ever.
const LongestStop = time.Hour

// EngineHealth is how a model and its servers fare.
type EngineHealth struct {
	Counts
	// FailedTests counts the node's own test questions that got no answer. It moves at once.
	FailedTests uint64 `json:"failed_tests"`
	// DeadServers has a bit for each of several servers that has failed its tests for good. The platform launches that one again.
	DeadServers Servers `json:"dead_servers,omitzero"`
	// Yielded are the servers that the platform has asked for, and that have no question open. They get no other while it goes on asking.
	Yielded Servers `json:"yielded,omitzero"`
	// Needed are the servers that the platform has asked for, and that the node keeps since no other takes questions.
	Needed Servers `json:"needed,omitzero"`
	// Doubted says that the node holds questions back, and that neither its test nor any open answer has been sound for a while.
	// The node is then not ready. It has not shown that the fault is the server's, since some answer may still be open.
	Doubted bool `json:"doubted,omitzero"`
}

type message struct {
	// From the platform.
	Boot    *Boot          `json:"boot,omitempty"`
	Poll    bool           `json:"poll,omitempty"`
	Requote bool           `json:"requote,omitempty"`
	Quoted  *quoted        `json:"quoted,omitempty"`
	Renew   *mtls.Material `json:"renew,omitempty"`
	Killed  bool           `json:"killed,omitempty"`
	Formers *Formers       `json:"formers,omitempty"`
	// ForMemory says, with Killed, that the kernel had run out of memory.
	ForMemory bool `json:"for_memory,omitempty"`
	// Former has, with Poll, the Health.Handles of the seat's former node.
	Former []byte `json:"former,omitempty"`
	// Yield has, with Poll, the servers whose devices the platform wants for the seat's next node.
	Yield Servers `json:"yield,omitempty"`
	// TakeSeat ends a node's standby. HandOver tells a stopping node that the next one is waiting for the address.
	TakeSeat bool `json:"take_seat,omitempty"`
	HandOver bool `json:"hand_over,omitempty"`
	// From the node.
	Health *Health       `json:"health,omitempty"`
	Quote  *quoteRequest `json:"quote,omitempty"`
	// Refusal says why the node will not start.
	Refusal string `json:"refusal,omitempty"`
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
