// Package network gives each machine of a drill a network namespace of its own, so that
// zones can be far apart or cut off without the servers' help.
//
// The calling process's namespace is the hub, which routes between the machines and holds
// the devices. Traffic between two zones takes a detour through a delay line. Every loss is
// silent: nobody gets a reset or an ICMP error.
package network

import "net/netip"

// Outside is the zone of machines that belong to none: they are never delayed or partitioned.
const Outside = 0

// MaxZones is the most zones that the address plan holds.
const MaxZones = 200

// Hub is the address at which every machine reaches the calling process.
var Hub = netip.MustParseAddr("10.255.0.1")

// Address is that of a zone's nth machine, counted from 0.
func Address(zone, n int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(zone), byte(n / 250), byte(n%250 + 1)})
}

// Zone is the prefix that holds a zone's machines.
func Zone(zone int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(zone), 0, 0}), 16)
}

// Host is the prefix that holds one machine.
func Host(addr netip.Addr) netip.Prefix { return netip.PrefixFrom(addr, addr.BitLen()) }

// A Flow is the packets from one prefix to another.
type Flow struct{ From, To netip.Prefix }
