package cluster

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/deploy/roles"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/server/mtls"
)

// A Process is a row of processes.json. One that has died keeps its last row, so that its
// argv can be run again, until another takes its place.
type Process struct {
	Role    mtls.Role `json:"role"`
	Name    string    `json:"name"`
	PID     int       `json:"pid"`
	Running bool      `json:"running"`
	Addr    string    `json:"addr"`
	Admin   string    `json:"admin,omitempty"`
	Zone    string    `json:"zone,omitempty"`
	Region  string    `json:"region,omitempty"`
	DataDir string    `json:"data_dir"` // a node writes nothing, and has its platform's
	Argv    []string  `json:"argv"`
	Seat    *uint32   `json:"seat,omitempty"`
	Pool    string    `json:"pool,omitempty"` // a node's, as the topology has it
}

type processList struct {
	client *http.Client // for platforms

	mu      sync.Mutex
	rows    map[string][]Process // by machine: its server, then its nodes
	written []Process
}

// Refresh asks the platforms for their nodes, brings processes.json up to date, and returns its rows.
func (c *Cluster) Refresh(ctx context.Context) []Process {
	l := &c.list
	l.mu.Lock()
	defer l.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond) // a paused server never answers
	defer cancel()

	machines := c.machines()
	fresh := make([][]Process, len(machines))
	var asking sync.WaitGroup
	for i, m := range machines {
		asking.Go(func() { fresh[i] = c.rows(ctx, m, l.rows[m.Name]) })
	}
	asking.Wait()
	l.rows = map[string][]Process{}
	for i, m := range machines {
		l.rows[m.Name] = fresh[i]
	}

	all, path := slices.Concat(fresh...), c.opts.Folder.Path("processes.json")
	if !reflect.DeepEqual(all, l.written) {
		// The next refresh tries again if this fails.
		data, _ := json.MarshalIndent(all, "", "  ")
		if os.WriteFile(path+".new", append(data, '\n'), 0o600) == nil && os.Rename(path+".new", path) == nil {
			l.written = all
		}
	}
	return all
}

func (c *Cluster) rows(ctx context.Context, m topology.Machine, last []Process) []Process {
	server := Process{
		Role: m.Role, Name: m.Name, Addr: m.Addr(), Admin: m.AdminAddr(), Zone: m.Zone, Region: m.Region,
		DataDir: c.opts.Folder.Data(m), Argv: c.specs[m.Name].Argv,
	}
	if m.IsPublic() {
		server.Addr = m.PublicAddr()
	}
	if server.PID, server.Running = c.PID(m.Name); !server.Running && !c.opts.Restart && len(last) > 0 {
		// Somebody else may have run its argv. Ask even if the last process exists,
		// as a dead one does until its parent has waited for it.
		server.PID, server.Running = c.askPID(ctx, m, last[0].PID)
		server.Running = server.Running || last[0].Running && exists(server.PID)
	}
	rows := []Process{server}
	if m.Role != mtls.Platform {
		return rows
	}

	nodes, err := platform.Nodes(ctx, c.list.client, m.Addr())
	known := map[uint32]Process{}
	for _, row := range last[min(1, len(last)):] {
		row.Running = row.Running && err != nil && exists(row.PID)
		known[*row.Seat] = row
	}
	for _, n := range nodes {
		seat := uint32(n.Seat)
		known[seat] = Process{
			Role: mtls.Node, Name: mtls.NodeName(seat), PID: n.PID, Running: true, Addr: n.Addr, Zone: m.Zone, Region: m.Region,
			DataDir: server.DataDir, Argv: n.Argv, Seat: &seat, Pool: c.opts.Topology.PoolOf(n.Seat),
		}
	}
	for _, seat := range m.Seats {
		if row, ok := known[seat]; ok {
			rows = append(rows, row)
		}
	}
	return rows
}

func exists(pid int) bool { return syscall.Kill(pid, 0) == nil }

// askPID returns the process ID of whatever serves as m, or else last.
func (c *Cluster) askPID(ctx context.Context, m topology.Machine, last int) (pid int, running bool) {
	number, err := c.gauge(ctx, m, roles.ProcessIDMetric)
	if err != nil {
		return last, false
	}
	return int(number), true
}
