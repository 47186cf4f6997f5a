package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// mtu is near loopback's, so that a photo costs the kernel as few packets as it would there.
const mtu = 65000

// Routing rules are tried in this order. Each loss has a priority of its own, so that
// overlapping faults are undone independently.
const (
	priorityLoss    = 1
	priorityDelayed = 30000
	priorityDetour  = 30001
)

// Both ends of every link share one hardware address, which spares them ARP.
var linkAddress = net.HardwareAddr{2, 0, 0, 0, 0, 1}

// A Network is a hub and its machines. Add them all before calling anything else.
type Network struct {
	hub      netns.NsHandle
	machines map[netip.Addr]netns.NsHandle
	losses   atomic.Int32
}

// New makes the calling process's namespace the hub. It refuses one that has any
// interface but loopback, since that might be the host's.
func New() (*Network, error) {
	links, err := netlink.LinkList()
	if err != nil {
		return nil, err
	}
	for _, link := range links {
		if attrs := link.Attrs(); attrs.Flags&net.FlagUp != 0 {
			return nil, fmt.Errorf("not in a new network namespace: %s is up", attrs.Name)
		}
	}
	if _, err := bringUp("lo", Hub); err != nil {
		return nil, err
	}
	err = setSysctls(
		"ip_forward=1", "conf/all/rp_filter=0", "conf/default/rp_filter=0",
		// All the devices dial from the hub's one address.
		"tcp_tw_reuse=1", "ip_local_port_range=1024 65535",
	)
	if err != nil {
		return nil, err
	}
	hub, err := netns.Get()
	return &Network{hub: hub, machines: map[netip.Addr]netns.NsHandle{}}, err
}

// Add creates the machine with that address.
func (n *Network) Add(addr netip.Addr) error {
	var ns netns.NsHandle
	err := n.visit(func() (err error) { ns, err = netns.New(); return err })
	if err != nil {
		return fmt.Errorf("creating a network namespace: %w", err)
	}
	n.machines[addr] = ns
	name := fmt.Sprint("m", len(n.machines))
	veth := netlink.NewVeth(netlink.NewLinkAttrs())
	veth.Name, veth.MTU, veth.HardwareAddr = name, mtu, linkAddress
	veth.NumTxQueues, veth.NumRxQueues = 1, 1
	veth.PeerName, veth.PeerHardwareAddr, veth.PeerNamespace = "eth0", linkAddress, netlink.NsFd(ns)
	if err := netlink.LinkAdd(veth); err != nil {
		return fmt.Errorf("creating a veth pair: %w", err)
	}
	link, err := bringUp(name, netip.Addr{})
	if err != nil {
		return err
	}
	if err := netlink.RouteAdd(&netlink.Route{LinkIndex: link, Dst: ipNet(Host(addr)), Src: Hub.AsSlice()}); err != nil {
		return err
	}
	return n.Within(addr, func() error {
		if _, err := bringUp("lo", netip.Addr{}); err != nil {
			return err
		}
		link, err := bringUp("eth0", addr)
		if err != nil {
			return err
		}
		return netlink.RouteAdd(&netlink.Route{LinkIndex: link, Gw: Hub.AsSlice(), Flags: unix.RTNH_F_ONLINK})
	})
}

// Within runs f on a thread in the machine's namespace.
// The sockets and processes that f creates belong to that machine.
func (n *Network) Within(addr netip.Addr, f func() error) error {
	ns, ok := n.machines[addr]
	if !ok {
		return fmt.Errorf("no machine has the address %s", addr)
	}
	return n.visit(func() error {
		if err := netns.Set(ns); err != nil {
			return err
		}
		return f()
	})
}

// visit runs f, which may leave its thread in any namespace.
func (n *Network) visit(f func() error) error {
	runtime.LockOSThread()
	err := f()
	if back := netns.Set(n.hub); back != nil {
		return errors.Join(err, back) // the thread stays locked, so nothing else runs on it
	}
	runtime.UnlockOSThread()
	return err
}

// Detour sends the traffic between zones 1 to zones through one TUN device for each
// sending zone, and returns those. It flows only while Delay runs on each.
func (n *Network) Detour(zones int) ([]*os.File, error) {
	var tuns []*os.File
	for from := 1; from <= zones; from++ {
		name, table := fmt.Sprint("delay", from), 1000+from
		tun, err := openTUN(name)
		if err != nil {
			return nil, fmt.Errorf("creating a TUN device: %w", err)
		}
		tuns = append(tuns, tun)
		device, err := netlink.LinkByName(name)
		if err != nil {
			return nil, err
		}
		link, err := bringUp(name, netip.Addr{})
		back := netlink.NewRule()
		back.Priority, back.IifName, back.Table = priorityDelayed, name, unix.RT_TABLE_MAIN
		err = errors.Join(err,
			netlink.LinkSetMTU(device, mtu), netlink.LinkSetTxQLen(device, maxHeld), netlink.RuleAdd(back),
			netlink.RouteAdd(&netlink.Route{LinkIndex: link, Table: table, Dst: ipNet(netip.MustParsePrefix("10.0.0.0/8"))}))
		for to := 1; to <= zones && err == nil; to++ {
			if to != from {
				out := netlink.NewRule()
				out.Priority, out.Src, out.Dst, out.Table = priorityDetour, ipNet(Zone(from)), ipNet(Zone(to)), table
				err = netlink.RuleAdd(out)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("routing through %s: %w", name, err)
		}
	}
	return tuns, nil
}

// Drop loses the packets of these flows between machines, until heal is called.
func (n *Network) Drop(flows ...Flow) (heal func() error, err error) {
	var rules []*netlink.Rule
	heal = func() (err error) {
		for _, rule := range rules {
			err = errors.Join(err, netlink.RuleDel(rule))
		}
		return err
	}
	for _, flow := range flows {
		rule := n.lossRule()
		rule.Src, rule.Dst = ipNet(flow.From), ipNet(flow.To)
		if err := netlink.RuleAdd(rule); err != nil {
			return nil, errors.Join(err, heal())
		}
		rules = append(rules, rule)
	}
	return heal, nil
}

// Silence loses all that a machine sends from one TCP port, or with port 0 from any,
// its kernel's resets included. Its peers see what they would if it had no power.
func (n *Network) Silence(addr netip.Addr, port uint16) (heal func() error, err error) {
	rule := n.lossRule()
	if port != 0 {
		rule.IPProto, rule.Sport = unix.IPPROTO_TCP, netlink.NewRulePortRange(port, port)
	}
	heal = func() error { return n.Within(addr, func() error { return netlink.RuleDel(rule) }) }
	return heal, n.Within(addr, func() error { return netlink.RuleAdd(rule) })
}

func (n *Network) lossRule() *netlink.Rule {
	rule := netlink.NewRule()
	rule.Type = unix.RTN_BLACKHOLE
	rule.Priority = priorityLoss + int(n.losses.Add(1))%(priorityDelayed-priorityLoss)
	return rule
}

// Close lets the kernel remove each namespace once its processes have ended.
func (n *Network) Close() {
	for _, ns := range n.machines {
		_ = ns.Close()
	}
	_ = n.hub.Close()
}

// bringUp starts a link in the current namespace, with addr if that is valid, and returns its index.
func bringUp(name string, addr netip.Addr) (int, error) {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return 0, err
	}
	err = errors.Join(netlink.LinkSetARPOff(link), netlink.LinkSetUp(link))
	if err == nil && addr.IsValid() {
		err = netlink.AddrAdd(link, &netlink.Addr{IPNet: ipNet(Host(addr))})
	}
	if err != nil {
		return 0, fmt.Errorf("starting %s: %w", name, err)
	}
	return link.Attrs().Index, nil
}

func setSysctls(settings ...string) error {
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	return nil
}

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), 32)}
}
