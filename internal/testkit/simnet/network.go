// Package simnet is a network of simulated machines, with TCP-like streams and UDP-like datagrams.
//
// It opens no socket and waits only on the runtime's timers, so under testing/synctest it runs on the
// simulated clock. A seed decides which packets are lost, delayed and reordered. It does not decide
// the order in which goroutines run.
package simnet

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

// A Path is the state of the way between two machines, in each direction. The zero Path is perfect.
type Path struct {
	// Delay is the time one way. Each packet takes up to Jitter more, which reorders datagrams.
	Delay, Jitter time.Duration
	// Loss is the share of packets that are lost. A stream sends those again, and so only stalls.
	Loss float64
	// Duplicate is the share of datagrams that arrive twice.
	Duplicate float64
	// Rate, if it is not zero, is the bytes a second at which datagrams and their headers pass. The rest wait their turn. Streams ignore it.
	Rate int
	// Cut lets nothing through, and tells neither end. What a stream holds arrives once the path is back.
	Cut bool
	// NoUDP loses every datagram, as some firewalls do.
	NoUDP bool
}

// A Packet is what an observer of the network sees of one write, as it is sent.
type Packet struct {
	From, To string // the machines' names
	Size     int
	Datagram bool
	// Opening is the sender's first write on the same stream, such as a TLS hello. A datagram has none.
	Opening string
}

// A Network joins machines. All of it is guarded by one lock.
type Network struct {
	mu       sync.Mutex
	random   *rand.Rand
	addrs    map[string]netip.Addr // by name
	machines map[netip.Addr]*Machine
	paths    map[[2]string]Path
	cuts     map[[2]string]int // by sender and receiver
	degraded map[string]Path
	pipes    map[*pipe]struct{}      // those that a cut holds up
	queues   map[string]queue        // by machine
	busy     map[[2]string]time.Time // until when a path with a Rate is, by sender and receiver
	watcher  func(Packet)
	loses    func(Packet) bool
	slowness time.Duration // a factor
	// onDemand holds the machines that have yet to start, and closes each channel when that one listens.
	onDemand map[netip.Addr]chan struct{}
}

// New returns a network with no machines, whose paths are perfect.
func New(seed uint64) *Network {
	return &Network{
		random: rand.New(rand.NewPCG(seed, 0)), addrs: map[string]netip.Addr{}, machines: map[netip.Addr]*Machine{},
		paths: map[[2]string]Path{}, pipes: map[*pipe]struct{}{}, slowness: 1, onDemand: map[netip.Addr]chan struct{}{},
		queues: map[string]queue{}, cuts: map[[2]string]int{}, degraded: map[string]Path{}, busy: map[[2]string]time.Time{},
	}
}

// Domain may follow a machine's name in an address. No real host has such a name, so a dial that escapes the simulation reaches nothing.
const Domain = ".fleet.invalid"

// Any stands for every machine in SetPath and Cut.
const Any = "*"

// SetPath sets the way between two machines, in both directions. One set for the pair comes
// before one set with Any, unless it is perfect.
func (n *Network) SetPath(a, b string, p Path) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.paths[[2]string{a, b}], n.paths[[2]string{b, a}] = p, p
	n.deliverHeld()
}

func (n *Network) path(from, to *Machine) Path {
	if from == to {
		return Path{}
	}
	return n.withFaults(n.pathSet(from, to), from, to)
}

func (n *Network) pathSet(from, to *Machine) Path {
	if len(n.paths) == 0 {
		return Path{}
	}
	for _, pair := range [][2]string{{from.name, to.name}, {from.name, Any}, {Any, to.name}, {Any, Any}} {
		if p := n.paths[pair]; p != (Path{}) {
			return p
		}
	}
	return Path{}
}

// Reset breaks the connections between two machines, as a firewall that has lost its state does.
func (n *Network) Reset(a, b string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, ends := range [][2]string{{a, b}, {b, a}} {
		if m := n.machines[n.addr(ends[0])]; m != nil {
			for c := range m.conns {
				if c.out.to.name == ends[1] {
					c.reset()
				}
			}
		}
	}
}

// Watch has f called for each packet, in place of any earlier f. It must not call the network.
func (n *Network) Watch(f func(Packet)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.watcher = f
}

// Lose drops each datagram for which f reports true, in place of any earlier f. It must not call the network.
func (n *Network) Lose(f func(Packet) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.loses = f
}

// Addr returns the IP address of the machine with that name, which need not have been started.
// It is a loopback address, so a dial that escapes the simulation does not leave this host.
func (n *Network) Addr(name string) netip.Addr {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.addr(name)
}

func (n *Network) addr(name string) netip.Addr {
	if _, known := n.addrs[name]; !known {
		i := len(n.addrs) + 1
		n.addrs[name] = netip.AddrFrom4([4]byte{127, 99, byte(i >> 8), byte(i)})
	}
	return n.addrs[name]
}

// OnDemand has each dial to a machine wait, whatever its deadline, until that machine listens.
// A large fleet then costs only the nodes that are used, and one that is started is reached in no time.
func (n *Network) OnDemand(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.onDemand[n.addr(name)] = make(chan struct{})
}

// Close crashes every machine.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, m := range n.machines {
		m.crash()
	}
}

// flightTime draws the time that one packet takes.
func (n *Network) flightTime(p Path) time.Duration {
	if p.Jitter == 0 {
		return p.Delay
	}
	return p.Delay + time.Duration(n.random.Int64N(int64(p.Jitter)))
}

func (n *Network) happens(chance float64) bool { return chance > 0 && n.random.Float64() < chance }

func (n *Network) observe(p Packet) {
	if n.watcher != nil {
		n.watcher(p)
	}
}
