package drill

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"larchmere.example/blindlot/drill/control"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/alarm"
)

// Each host of real clients sends the control's two kinds of message at a twentieth of the
// question rate, and at most at controlRate a second. That gives a p99 each minute, and loads nothing.
const controlRate = 25

// runControl times the control from this host, if real clients ask from it.
func (h *host) runControl(ctx context.Context) {
	relays, gateways := h.hostsOf(mtls.Relay), h.hostsOf(mtls.Gateway)
	ledgers, nodes := h.hostsOf(mtls.Ledger), h.hostsOf(mtls.Platform)
	timed := slices.ContainsFunc(h.self().Shares, func(i int) bool { return !h.layout.share(i).Light() })
	self := uint16(h.index)
	if timed {
		h.control.Connect(relays)
	}
	if slices.Contains(relays, self) {
		h.control.Connect(gateways)
	}
	if slices.Contains(gateways, self) {
		h.control.Connect(slices.Concat(ledgers, nodes))
	}
	if !timed {
		return
	}

	anyOf := func(hosts []uint16) uint16 { return hosts[rand.IntN(len(hosts))] }
	rate := 2 * min(controlRate, h.plan.PeakRate()/20)
	var asking sync.WaitGroup
	defer asking.Wait()
	for at := max(h.clock.now(), -h.plan.WarmupS.Duration()); at < h.plan.DurationS.Duration(); at += workload.Seconds(rand.ExpFloat64() / rate).Duration() {
		if alarm.Until(ctx, h.clock.Start.Add(at)) != nil {
			return
		}
		shard := 3 * rand.IntN(len(ledgers)/3)
		route := control.Route{Relay: anyOf(relays), Gateway: anyOf(gateways), Node: anyOf(nodes), Ledger: [3]uint16(ledgers[shard:])}
		r := &record.Control{At: at, Trips: 1 + rand.IntN(2)}
		asking.Go(func() {
			r.Failed = h.control.Ask(route, r.Trips == 1) != nil
			r.Wait = h.clock.now() - r.At
			h.history.Add(r)
		})
	}
}

// hostsOf returns the host of each of a role's machines.
func (h *host) hostsOf(role mtls.Role) (hosts []uint16) {
	for _, m := range h.rig.Topology().With(role) {
		i := slices.IndexFunc(h.layout.Hosts, func(o Host) bool { return o.Machines == nil || slices.Contains(o.Machines, m.Name) })
		hosts = append(hosts, uint16(i))
	}
	return hosts
}

// watchMachine records how hard this computer worked in the scored time. Only Linux says.
func (h *host) watchMachine(ctx context.Context) {
	if h.clock.sleep(ctx, 0) != nil {
		return
	}
	began := time.Now()
	first, firstErr := readMachine()
	sleepErr := h.clock.sleep(ctx, h.plan.DurationS)
	last, lastErr := readMachine()
	if errors.Join(firstErr, sleepErr, lastErr) != nil {
		return
	}
	h.history.Add(&record.Host{
		Name: h.self().Name, Span: time.Since(began), Packets: last.Packets - first.Packets,
		Total: last.Total - first.Total, Idle: last.Idle - first.Idle, Stolen: last.Stolen - first.Stolen,
		Kernel: last.Kernel - first.Kernel, Disk: last.Disk - first.Disk, Queued: last.Queued - first.Queued, Roles: h.roles(),
	})
}

// roles names the roles of this host's machines, and its phones.
func (h *host) roles() string {
	var names []string
	for _, role := range []mtls.Role{mtls.Relay, mtls.Gateway, mtls.Platform, mtls.Ledger, mtls.Issuer, mtls.Log, mtls.Witness} {
		if slices.Contains(h.hostsOf(role), uint16(h.index)) {
			names = append(names, string(role))
		}
	}
	if len(h.self().Shares) > 0 {
		names = append(names, "phones")
	}
	return strings.Join(names, ", ")
}

// readMachine returns the kernel's counts since it started.
func readMachine() (record.Host, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return record.Host{}, err
	}
	stat, statErr := fs.Stat()
	devices, netErr := fs.NetDev()
	cpu, packets := stat.CPUTotal, devices.Total()
	var queued time.Duration
	if pressure, err := fs.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil { // which not every kernel keeps
		queued = time.Duration(pressure.Some.Total) * time.Microsecond
	}
	return record.Host{
		Kernel:  workload.Seconds(cpu.System + cpu.IRQ + cpu.SoftIRQ).Duration(),
		Disk:    workload.Seconds(cpu.Iowait).Duration(),
		Queued:  queued,
		Total:   workload.Seconds(cpu.User + cpu.Nice + cpu.System + cpu.Idle + cpu.Iowait + cpu.IRQ + cpu.SoftIRQ + cpu.Steal).Duration(),
		Idle:    workload.Seconds(cpu.Idle + cpu.Iowait).Duration(),
		Stolen:  workload.Seconds(cpu.Steal).Duration(),
		Packets: int64(packets.RxPackets + packets.TxPackets),
	}, errors.Join(statErr, netErr)
}
