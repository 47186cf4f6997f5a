// Package drill plays a workload against a deployment of real processes, and judges what happened.
//
// A run has one or more hosts. Each runs some of the deployment's machines, applies the faults
// that fall on them, and samples their CPU. It also starts its shares of the load, each a process
// of its own. The first host keeps the time and acts as the operator. Every process follows the
// same Layout, and none gives another an order: they only read facts from one another, such as the
// start time and the nodes' notes. Each leaves a summary, and the summaries add up to the report.
//
// Faults and misbehaving parties live below this package, never in the product's binaries.
//
// Servers and nodes run from the drill's own binary, with the product's code. Nodes run unconfined, so that they can write
// their notes, but one that opens any other file for writing is killed, and fails the run.
//
// # Flags for large runs
//
//   - --platform-per-seat: gives every seat a platform process of its own, as in production. Otherwise at most 30 platforms
//     share the seats. A seat then takes about 55 MiB of memory, and 33 MiB of disk for each release.
//   - --thin: runs real nodes inside their platforms' processes, so that thousands fit. They share a heap and timers, so
//     the node figure of CPU is too low and includes the platforms. A workload that crashes or pauses one node is refused.
//   - --shortcut: light phones put their sealed requests straight on a relay's links to the gateways, and take views from
//     memory. It loads everything behind the relays at a rate for which you have no relays. Probes and bad requests still
//     use real ones. It cannot play chats.
//
// # Several hosts
//
//   - A host gets one machine for each time that it is listed. Machines go to the zones in turn, and every three ledger
//     machines are a shard.
//   - With --platform-per-seat, the seats' platforms go round the --platform hosts. List a multiple of three, so that each
//     host stays in one zone.
//   - A --light host may have two or more relays. Its phones then use only those, which spares the network their packets.
//     Real clients use every relay, so the waits still include that hop.
//   - Hosts for phones get equal load. If their speeds differ, run blindlot-drill speed on each and give --load
//     l1=9100,l2=14800.
//   - The first --load host waits for the others, names the start time, and picks each fault's target among all hosts'
//     machines. Listed machines take the ports above --port, and relays take theirs for UDP too.
//   - Each host applies the crashes, crash loops, bad releases, pauses, clock steps, frozen keys and wrong disks that fall
//     on its machines. In a workload with freeze_keys, servers of that duty reach the log through a local forwarder, which
//     the event stalls.
//   - A host without phones that lost power rejoins with the same play command. Its CPU figures then start again, and
//     --scratch must have kept its files.
//   - After the run, each process of phones reads from every host what the nodes opened of its questions, and checks its
//     own history. So a token that two machines accepted is caught. A process of phones that dies fails the run.
package drill
