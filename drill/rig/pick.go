package rig

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
)

// A target is a server or a node.
type target struct {
	name    string
	role    mtls.Role
	machine topology.Machine // a node's is its platform
	addr    string
	seats   []uint32
	pid     int // 0 if it does not run here
}

func (t target) host() netip.Addr { return netip.MustParseAddr(t.machine.Host) }

func (t target) port() uint16 { return netip.MustParseAddrPort(t.addr).Port() }

// servers lists those with a role, or with "" all.
func (r *Rig) servers(role mtls.Role) (list []target) {
	for _, m := range r.topology.Machines {
		if role == "" || m.Role == role {
			t := target{name: m.Name, role: m.Role, machine: m, addr: m.Addr(), seats: m.Seats}
			if pid, running := r.cluster.PID(m.Name); running {
				t.pid = pid
			}
			list = append(list, t)
		}
	}
	return list
}

func (r *Rig) nodes(ctx context.Context) (list []target) {
	pids := map[string]int{}
	for _, p := range r.cluster.Refresh(ctx) {
		if p.Seat != nil {
			pids[p.Name] = p.PID
		}
	}
	for _, m := range r.topology.With(mtls.Platform) {
		for i, seat := range m.Seats {
			name := mtls.NodeName(seat)
			list = append(list, target{name, mtls.Node, m, m.NodeAddr(i), []uint32{seat}, pids[name]})
		}
	}
	return list
}

// candidates lists the processes with f's duty that no other fault holds.
func (r *Rig) candidates(ctx context.Context, f Fault) (list []target) {
	switch role := f.role(); role {
	case "":
	case mtls.Node:
		list = r.nodes(ctx)
	default:
		list = r.servers(role)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(list, func(t target) bool { return r.held[t.name] || r.held[t.machine.Name] })
}

// Loads says how busy each process is that runs here and that f might hit.
func (r *Rig) Loads(ctx context.Context, f Fault) map[string]float64 {
	return loadsOf(r.candidates(ctx, f))
}

func loadsOf(list []target) map[string]float64 {
	loads := map[string]float64{}
	for _, t := range list {
		if t.pid != 0 {
			loads[t.name] = cpuShare(t.pid)
		}
	}
	return loads
}

// Choose names the processes that f should hit, given every rig's Loads. The list is never nil.
func (r *Rig) Choose(ctx context.Context, f Fault, loads map[string]float64) ([]string, error) {
	targets, err := r.choose(ctx, f, r.candidates(ctx, f), loads)
	names := []string{}
	for _, t := range targets {
		names = append(names, t.name)
	}
	return names, err
}

func (r *Rig) pick(ctx context.Context, f Fault) ([]target, error) {
	list := r.candidates(ctx, f)
	if f.Targets != nil {
		return slices.DeleteFunc(list, func(t target) bool { return !slices.Contains(f.Targets, t.name) }), nil
	}
	return r.choose(ctx, f, list, loadsOf(list))
}

func (r *Rig) choose(ctx context.Context, f Fault, list []target, loads map[string]float64) ([]target, error) {
	if f.role() == "" {
		return nil, nil
	}
	if len(list) == 0 {
		return nil, fmt.Errorf("every machine with the duty %q is held by another fault", f.Duty)
	}
	if f.Pick == "all" {
		return list, nil
	}
	if f.Pick == "leader" && f.role() == mtls.Log {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		status, _ := r.cluster.Operator().Status(ctx) // with no leader, the busiest will do
		if i := slices.IndexFunc(list, func(t target) bool { return t.name == status.Leader }); i >= 0 {
			return list[i : i+1], nil
		}
	}
	if f.Do == workload.Stutter && f.Share > 0 {
		r.random().Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
		return list[:workload.ShareOf(f.Share, len(list))], nil
	}
	if f.Pick == "random" {
		return []target{list[r.random().IntN(len(list))]}, nil
	}
	return []target{busiest(list, loads)}, nil
}

func busiest(list []target, loads map[string]float64) target {
	return slices.MaxFunc(list, func(a, b target) int { return cmp.Compare(loads[a.name], loads[b.name]) })
}

// claim holds the targets until a is undone, and returns those that run here.
func (r *Rig) claim(targets []target, a *Applied) []target {
	r.mu.Lock()
	defer r.mu.Unlock()
	targets = slices.DeleteFunc(slices.Clone(targets), func(t target) bool { return r.held[t.name] })
	for _, t := range targets {
		r.held[t.name], r.hit[t.machine.Name] = true, true
	}
	_ = a.onUndo(func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, t := range targets {
			delete(r.held, t.name)
		}
		return nil
	}, nil)
	return slices.DeleteFunc(slices.Clone(targets), func(t target) bool { return !r.cluster.Runs(t.machine.Name) })
}

// random returns the next of a series of generators that the seed fixes.
func (r *Rig) random() *rand.Rand { return rand.New(rand.NewPCG(r.opts.Seed, r.draws.Add(1))) }
