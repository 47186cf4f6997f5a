// Package platform stands in for a machine's trusted hardware and its host.
//
// As hardware, it holds each seat's sealed root key, measures the binary and
// configuration that it really launches, and signs quotes whose every field but
// the node's key is its own. The root key never enters a node's process. By
// default that key is the only root of trust, so whoever controls this process controls its seats.
// If the trust root demands hardware, the platform runs in a confidential guest, whose chip reports on each quote.
// Outside a development fleet it quotes only nodes that it has confined.
//
// As host, it reports its nodes' health to the controller, fetches the releases
// that it is ordered to run, and restarts nodes. It sees no question. It keeps
// its last orders on disk, so it can restart while the log is down. Nodes die
// with it.
//
// # Starting
//
// A platform that starts waits 5 s for orders, and only then runs what it ran before. It leaves out a release that its
// copy of the log has revoked, and a new one that has not yet served on it for 30 s, since that may be what brought the
// machine down. It starts nothing while that copy is too old for a phone (10 minutes).
//
// # Changing a seat's release
//
// If the machine has room for two nodes, the next one loads and tests its own model servers while the seat drains, with
// no address and no quote. The old node then gives up its address at once, and finishes its open answers with its own
// servers. Without room, or if the next node could not start beside the last, the open answers finish before the new
// servers start.
//
// A seat of several servers makes room by halves:
//
//  1. The old node moves its chats off the later half of replicas, rounded up. The platform ends those servers once
//     their answers have ended.
//  2. The next node loads on their devices, and takes the seat. If it fails to load, the old node gets new servers
//     there.
//  3. The next node gets the other devices once the old node's last answer has ended.
//
// An answer on the later half holds up the first step, for an hour at most, and the seat stays draining meanwhile.
//
// After its last answer, the old node stays for 10 s for phones that resume, or for up to two minutes if an app may be
// asleep. It has no model server by then, and nothing waits for it. A seat takes new questions under one release at a
// time. A model server never passes from one node to another, so each chat's first turn on the new node is read from
// its start.
package platform
