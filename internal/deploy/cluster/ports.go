package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
)

// Clusters take ports in whole blocks.
const firstPort, endPort, blockSize = 10240, 1 << 16, 128

// A portRange includes both ends.
type portRange struct{ low, high int }

// ephemeralPorts returns those that this host gives to outgoing connections, any of which could take a server's
// port while it starts or restarts.
func ephemeralPorts() portRange {
	r := portRange{low: 32768, high: 65535} // macOS has no such file, and its range lies within this
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(text), &r.low, &r.high) // the kernel wrote it
	}
	return r
}

// starts returns each place at which count ports could begin. Those that avoid the ephemeral ports come first,
// rotated by turn.
func starts(count int, ephemeral portRange, turn int) []int {
	var safe, risky []int
	for first := firstPort; first+count <= endPort; first += blockSize {
		if first+count <= ephemeral.low || first > ephemeral.high {
			safe = append(safe, first)
		} else {
			risky = append(risky, first)
		}
	}
	turn %= max(len(safe), 1)
	return slices.Concat(safe[turn:], safe[:turn], risky)
}

// Each search for ports goes on where this process's last one ended, so that it spares those of a cluster which is stopped.
var search = struct {
	sync.Mutex
	turn int
}{turn: rand.IntN(endPort)}

// Ports is a claim on some blocks, which other clusters on this host respect. The claim on a
// block is a UDP socket on its first port: it needs no shared file, and ends with its process.
type Ports []net.PacketConn

// Close gives the blocks up.
func (p Ports) Close() (err error) {
	for _, claim := range p {
		err = errors.Join(err, claim.Close())
	}
	return err
}

var errClaimed = errors.New("another cluster has its ports")

func claim(t *topology.Topology, first, count int) (p Ports, err error) {
	for block := first / blockSize * blockSize; block < first+count; block += blockSize {
		addr := fmt.Sprint("127.0.0.1:", block)
		if slices.ContainsFunc(t.With(mtls.Relay), func(m topology.Machine) bool { return m.PublicAddr() == addr }) {
			continue // the relay's own UDP socket is the claim
		}
		claim, err := net.ListenPacket("udp4", addr)
		if err != nil {
			return nil, errors.Join(errClaimed, p.Close())
		}
		p = append(p, claim)
	}
	return p, nil
}

func checkFree(t *topology.Topology) error {
	for _, m := range t.Machines {
		for port := m.Port; port < m.Port+m.Ports(); port++ {
			l, err := net.Listen("tcp", net.JoinHostPort(m.Host, fmt.Sprint(port)))
			if err != nil {
				return fmt.Errorf("a port of %s is taken: %w", m.Name, err)
			}
			_ = l.Close()
		}
	}
	for _, m := range t.With(mtls.Relay) {
		udp, err := net.ListenPacket("udp", m.PublicAddr())
		if err != nil {
			return fmt.Errorf("the UDP port of %s is taken: %w", m.Name, err)
		}
		_ = udp.Close()
	}
	return nil
}

// AssignPorts gives t's machines loopback ports that are free, and claims them.
func AssignPorts(t *topology.Topology) (Ports, error) {
	search.Lock()
	defer search.Unlock()
	for _, first := range starts(t.Ports(), ephemeralPorts(), search.turn) {
		search.turn++
		t.AssignPorts(first)
		if p, err := claim(t, first, t.Ports()); err == nil {
			if checkFree(t) == nil {
				return p, nil
			}
			_ = p.Close()
		}
	}
	return nil, fmt.Errorf("there are no %d free ports in a row between %d and %d", t.Ports(), firstPort, endPort)
}

// reclaimPorts claims the ports that t had before.
func reclaimPorts(t *topology.Topology) (Ports, error) {
	first, end := 1<<16, 0
	for _, m := range t.Machines {
		first, end = min(first, m.Port), max(end, m.Port+m.Ports())
	}
	p, err := claim(t, first, end-first)
	if err != nil {
		return nil, err
	}
	// The servers of a run that was killed take a moment to go.
	for deadline := time.Now().Add(2 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if err = checkFree(t); err == nil {
			return p, nil
		} else if time.Now().After(deadline) {
			return nil, errors.Join(err, p.Close())
		}
	}
}
