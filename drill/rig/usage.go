package rig

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"larchmere.example/blindlot/drill/report"
	"larchmere.example/blindlot/internal/server/mtls"
)

// Usage is what one role's processes have used.
type Usage struct {
	CPU    time.Duration // since Start, dead processes included
	Memory int64         // bytes of private resident memory, now
}

// Usage returns CPU and memory by role. All that platforms launch counts as "node". The CPU of model servers is also given by itself.
func (r *Rig) Usage() map[string]Usage {
	memory := map[mtls.Role]int64{}
	for _, t := range r.servers("") {
		own, nodes := r.meter.sampleOne(t.role, t.pid)
		memory[t.role] += own
		memory[mtls.Node] += nodes
	}
	usage := map[string]Usage{}
	for role, cpu := range r.meter.totals() {
		usage[string(role)] = Usage{cpu, memory[role]}
	}
	if r.opts.Thin { // Nearly all of it is the nodes'.
		usage[string(mtls.Node)], usage[string(mtls.Platform)] = usage[string(mtls.Platform)], Usage{}
	}
	return usage
}

// A meter keeps the last reading of every server process there has been. The rig takes
// one just before it kills a server, so a crash hides no CPU.
type meter struct {
	mu   sync.Mutex
	last map[reading]time.Duration
}

// A reading is of a server's own CPU, or with the role "node" that of its children.
type reading struct {
	role    mtls.Role
	pid     int
	started uint64
}

// ModelServerName is the name that a model server's program must have.
const ModelServerName = "model-server"

// tick is the unit of the times in /proc.
const tick = 10 * time.Millisecond

// sampleOne reads a server's CPU, and returns its memory and that of its nodes.
func (m *meter) sampleOne(role mtls.Role, pid int) (memory, nodeMemory int64) {
	stat, memory, ok := readProcess(pid)
	if !ok {
		return 0, 0
	}
	m.record(reading{role, pid, stat.Starttime}, stat.UTime+stat.STime)
	if role == mtls.Platform {
		ticks := uint(stat.CUTime + stat.CSTime) // of the nodes that have ended
		for _, child := range childrenOf(pid) {
			node, size, _ := readProcess(child)
			if ticks += node.UTime + node.STime; node.Comm == ModelServerName {
				m.record(reading{report.ModelServers, child, node.Starttime}, node.UTime+node.STime)
			} else {
				nodeMemory += size
			}
		}
		m.record(reading{mtls.Node, pid, stat.Starttime}, ticks)
	}
	return memory, nodeMemory
}

func (m *meter) record(key reading, ticks uint) {
	m.mu.Lock()
	defer m.mu.Unlock()
	// A node that ends during a reading is in neither count until the next.
	m.last[key] = max(m.last[key], time.Duration(ticks)*tick)
}

func (m *meter) totals() map[mtls.Role]time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	totals := map[mtls.Role]time.Duration{}
	for key, cpu := range m.last {
		totals[key.role] += cpu
	}
	return totals
}

// readProcess leaves out memory that is backed by files: 2,000 nodes share one binary.
func readProcess(pid int) (stat procfs.ProcStat, memory int64, ok bool) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return stat, 0, false
	}
	stat, err = proc.Stat()
	if pages, err := proc.Statm(); err == nil {
		memory = int64(pages.Resident-pages.Shared) * int64(os.Getpagesize())
	}
	return stat, memory, err == nil
}

// cpuShare is the part of a core that a process has used over its life.
func cpuShare(pid int) float64 {
	stat, _, ok := readProcess(pid)
	uptime, err := os.ReadFile("/proc/uptime")
	var now float64
	if _, scanErr := fmt.Sscan(string(uptime), &now); !ok || err != nil || scanErr != nil {
		return 0
	}
	return stat.CPUTime() / max(1, now-(time.Duration(stat.Starttime)*tick).Seconds())
}

// childrenOf asks each thread, since a child belongs to the one that started it.
func childrenOf(pids ...int) (children []int) {
	for _, pid := range pids {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // none if it has ended
		for _, thread := range threads {
			list, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", pid, thread.Name()))
			for field := range strings.FieldsSeq(string(list)) {
				if child, err := strconv.Atoi(field); err == nil {
					children = append(children, child)
				}
			}
		}
	}
	slices.Sort(children)
	return slices.Compact(children)
}
