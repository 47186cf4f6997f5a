package log

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/operator/log/consensus"
)

const (
	tick = 50 * time.Millisecond
	// slowestTick keeps a slow leader's heartbeats within a prompt follower's patience.
	slowestTick = 5 * tick
	// paceMemory is the number of prompt ticks in which a longer period shrinks by 1/e.
	paceMemory = 100
	// A tick lasts at least 1/ticksPerWrite of the time that a majority needs for a write, counted up to slowestWrite.
	// So a candidate waits for two writes, and a follower for three.
	ticksPerWrite, slowestWrite = 4, 10 * time.Second
	// writeHeader gives that time for the sender of a batch of messages, in milliseconds.
	writeHeader = "Blindlot-Write-Ms"
)

// A pace is the period of a replica's clock, which all its time-outs are counted in. It lengthens while the replica's
// own disk or processor keeps ticks waiting, and further while no majority of the disks is prompt. Otherwise replicas
// that need longer to vote than a candidate waits would never elect anyone. The zero pace is that of a prompt replica.
type pace struct {
	extra atomic.Int64 // for its own sake
	floor atomic.Int64 // for the majority's

	mu sync.Mutex
	// writes holds how long this replica's last two writes took.
	writes [2]time.Duration
	// peers holds what each peer last said of its own.
	peers [consensus.MostReplicas]peerWrites
}

type peerWrites struct {
	take  time.Duration
	heard time.Time // zero if the peer is out of reach
}

func (p *pace) period() time.Duration { return max(p.own(), time.Duration(p.floor.Load())) }
func (p *pace) own() time.Duration    { return tick + time.Duration(p.extra.Load()) }

// stretch returns a time-out, which is given for a prompt replica, at this pace.
func (p *pace) stretch(d time.Duration) time.Duration { return d / tick * p.period() }

// observe takes how long a tick waited. One pause, however long, only doubles the period.
func (p *pace) observe(late time.Duration) {
	period := p.own()
	if late > 2*period {
		period = min(2*period, slowestTick)
	} else {
		period = max(period-period/paceMemory, tick)
	}
	p.extra.Store(int64(period - tick))
}

// wrote takes how long one of this replica's writes took.
func (p *pace) wrote(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.writes = [2]time.Duration{took, p.writes[0]}
}

// writeTime returns how long this replica's writes take. One slow write does not count.
func (p *pace) writeTime() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(p.writes[0], p.writes[1])
}

// hear takes a peer's write time.
func (p *pace) hear(from consensus.ID, take time.Duration, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.peers[from-1] = peerWrites{take, now}
}

// miss notes that a peer took no messages. Unless it may only be busy writing, no majority can count on its disk.
func (p *pace) miss(peer consensus.ID, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.peers[peer-1].heard) > slowestWrite {
		p.peers[peer-1] = peerWrites{}
	}
}

// follow keeps pace with the slowest disk of the quickest majority in reach. A slow minority changes nothing, so a
// leader whose disk is the only slow one is replaced as soon as ever.
func (p *pace) follow(replicas int) {
	times := []time.Duration{p.writeTime()}
	p.mu.Lock()
	for _, peer := range p.peers {
		if !peer.heard.IsZero() {
			times = append(times, peer.take)
		}
	}
	p.mu.Unlock()
	slices.Sort(times)
	var floor time.Duration
	if len(times) > replicas/2 {
		floor = min(times[replicas/2], slowestWrite) / ticksPerWrite
	}
	p.floor.Store(int64(floor))
}
