package drill

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
)

// A Spread says how a run is spread over several hosts.
type Spread struct {
	// Topology is the deployment. Plan changes it as the drill needs.
	Topology *topology.Topology
	// Split says who plays the phones. The first host of real clients also keeps the time and is
	// the operator, so no fault should hit it.
	Split
	// PlatformPerSeat says that the topology gives every seat a platform of its own, many to a host.
	PlatformPerSeat bool
	// Thin runs the nodes inside their platforms' processes.
	Thin bool
	// Port is where each host serves facts to the others.
	Port int
	// Data and Scratch are folders that every host has. Servers write below the first, unless the
	// topology says otherwise. The drill's own records go below the second, which no fault should touch.
	Data, Scratch string
}

// Place returns a standard deployment with one machine of each role for each time that a host is
// listed under it. Machines go to the zones in turn, and every three ledger machines are a shard.
// The log's three replicas and the seven witnesses go round the hosts that they are given, and so
// do the platforms if there is to be one for each seat.
// Ports run on from firstPort, and none is used twice, so the hosts may be one computer's addresses.
// Only a platform for each seat is numbered by host, since thousands would reach the ports that hosts dial from.
func Place(plan *workload.Plan, hosts map[mtls.Role][]string, firstPort int, platformPerSeat bool) (*topology.Topology, error) {
	for _, role := range topology.Roles {
		if len(hosts[role]) == 0 {
			return nil, fmt.Errorf("no host is listed for the role %s", role)
		}
	}
	if len(hosts[mtls.Ledger])%3 != 0 {
		return nil, errors.New("the ledger's hosts must come in threes")
	}
	if plan.Pools != nil {
		return nil, errors.New("a workload with pools runs on one host")
	}
	size := topology.Size{
		Seats: plan.Scale.Nodes, Zones: plan.Network.Zones, Relays: len(hosts[mtls.Relay]), Gateways: len(hosts[mtls.Gateway]),
		Issuers: len(hosts[mtls.Issuer]), Shards: len(hosts[mtls.Ledger]) / 3, Platforms: len(hosts[mtls.Platform]),
	}
	if platformPerSeat {
		size.Platforms = size.Seats
	}
	t := topology.Standard("drill", size)
	t.AssignPorts(firstPort)
	placed := map[mtls.Role]int{}
	for i := range t.Machines {
		m := &t.Machines[i]
		m.Host = hosts[m.Role][placed[m.Role]%len(hosts[m.Role])]
		placed[m.Role]++
	}
	if platformPerSeat {
		t.Rehost(mtls.Platform, hosts[mtls.Platform], firstPort+t.Ports()-t.With(mtls.Platform)[0].Ports()*size.Platforms)
	}
	return t, t.Validate()
}

// Plan provisions dir, a new folder, for one run on several hosts. Each host then needs a copy
// of it, and this same binary, to Play its part.
func Plan(plan *workload.Plan, dir string, s Spread) (*Layout, error) {
	t := s.Topology
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty", dir)
	}
	if t.SeatCount() != plan.Scale.Nodes {
		return nil, fmt.Errorf("the topology has %d seats, and the scale has %d nodes", t.SeatCount(), plan.Scale.Nodes)
	}
	if platforms := len(t.With(mtls.Platform)); s.PlatformPerSeat && platforms != t.SeatCount() {
		return nil, fmt.Errorf("the topology has %d platforms for %d seats, and not one for each", platforms, t.SeatCount())
	}
	if len(s.Real) == 0 || t.Accounts != nil {
		return nil, errors.New("a drill needs a host for its load, and a topology without an identity provider")
	}
	for _, e := range plan.Events {
		if e.IsFault() && faultOf(e).NeedsOneHost() {
			return nil, fmt.Errorf("the event %q can be played only on one host: apply it from outside the drill instead", e)
		}
	}
	if err := s.checkApart(); err != nil {
		return nil, err
	}

	run := "blindlot-drill-" + rand.Text()[:8]
	l := &Layout{Version: layoutVersion, Workload: plan.Workload, Scale: plan.ScaleName, Scratch: filepath.Join(s.Scratch, run)}
	l.PlatformPerSeat, l.Thin = s.PlatformPerSeat, s.Thin
	if err := l.checkThin(plan); err != nil {
		return nil, err
	}
	host := func(name string) *Host {
		i := slices.IndexFunc(l.Hosts, func(h Host) bool { return h.Name == name })
		if i < 0 {
			i, l.Hosts = len(l.Hosts), append(l.Hosts, Host{Name: name, Addr: net.JoinHostPort(name, strconv.Itoa(s.Port)), Machines: []string{}})
			l.Hosts[i].Relays = s.relaysOn(name)
		}
		return &l.Hosts[i]
	}
	if err := l.split(plan, s.Split, host); err != nil {
		return nil, err
	}
	for i, m := range t.Machines {
		h := host(m.Host)
		h.Machines, h.Seats = append(h.Machines, m.Name), append(h.Seats, m.Seats...)
		if m.DataDir == "" {
			t.Machines[i].DataDir = filepath.Join(s.Data, run, "data", m.Name)
		}
	}
	t.DailyQuota, t.Controller.FirstKeysAge = max(t.DailyQuota, cluster.DevelopmentQuota), config.Duration(firstKeysAge)
	t.SimulateHardware(plan.Nodes.Hardware)

	folder, err := provision.NewFolder(dir)
	if err != nil {
		return nil, err
	}
	if err := provision.All(folder, t, provision.Options{}); err != nil {
		return nil, err
	}
	return l, errors.Join(configfile.Save(folder.Topology(), t), l.save(folder.Path(layoutFile)))
}

// checkApart refuses to let real clients share a host with a relay, which would take a network out
// of the waits, or with light phones, which would put the generator's load into them.
func (s Spread) checkApart() error {
	for _, p := range s.Real {
		if len(s.relaysOn(p.Host)) > 0 {
			return fmt.Errorf("%s would run both real clients and a relay", p.Host)
		}
	}
	for _, p := range s.Light {
		if plays(s.Real, p.Host) {
			return fmt.Errorf("%s would run both real clients and light phones", p.Host)
		}
		if len(s.relaysOn(p.Host)) == 1 {
			return fmt.Errorf("the light phones of %s would have no second relay: give that host two or more, or none", p.Host)
		}
	}
	return nil
}

// relaysOn returns the URLs of a host's relays.
func (s Spread) relaysOn(host string) (urls []string) {
	for _, m := range s.Topology.With(mtls.Relay) {
		if m.Host == host {
			urls = append(urls, m.URL())
		}
	}
	return urls
}

// Play runs one host's part of the run that Plan provisioned in dir, and leaves its summary,
// and its servers' logs, in out. A host without phones that lost power can Play again, and
// rejoins the run.
func Play(ctx context.Context, dir, name, out string, opts Options) error {
	l, plan, err := loadLayout(filepath.Join(dir, layoutFile))
	if err != nil {
		return err
	}
	h := &host{Options: opts, layout: l, plan: plan, out: out, index: slices.IndexFunc(l.Hosts, func(h Host) bool { return h.Name == name })}
	if h.index < 0 {
		return fmt.Errorf("%s has no part for the host %q", dir, name)
	}
	// The planned folder stays as it is, so that hosts may share one.
	h.folder = filepath.Join(l.Scratch, hostPart(name))
	_, err = os.Stat(h.folder)
	if h.resume = err == nil; h.resume && len(h.self().Shares) > 0 {
		return errors.New("this host has played its phones already: plan a new run")
	} else if !h.resume {
		if err := errors.Join(os.MkdirAll(h.folder, 0o700), os.CopyFS(h.folder, os.DirFS(dir))); err != nil {
			return err
		}
	}
	return errors.Join(h.play(ctx), h.keepLogs())
}

// keepLogs copies the end of each server's log beside the summary.
func (h *host) keepLogs() error {
	logs := filepath.Join(h.folder, "logs")
	entries, _ := os.ReadDir(logs) // none if no server ran here
	for _, entry := range entries {
		tail := 16 << 10
		if strings.HasPrefix(entry.Name(), "log-") {
			tail = 1 << 20 // so that a rollout's progress does not crowd out the changes of leader
		}
		data, err := os.ReadFile(filepath.Join(logs, entry.Name()))
		if err == nil {
			err = os.WriteFile(filepath.Join(h.out, entry.Name()), data[max(len(data)-tail, 0):], 0o644)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
