// Package nodestate is what a node tells gateways about itself, and what they put in front of
// each message that they pass it.
//
// # A gateway's link to a node
//
// A gateway has one link to every node, with the frames of docs/protocol/links.md. Each stream carries one message and
// its answer.
//
// A request is 32 bytes, and then the content of the phone's request. Its first frame has those and the content's
// headers. An envelope is there only if the ledger has just accepted its token, and the 32 bytes are then the SHA-256
// of what the token signed. Otherwise they are zero. The response is the sealed answer, or empty for a part. A reset
// before any of it reaches the phone as a sealed refusal.
//
// The node sends a notice when the link opens and at each change:
//
//	flags (1 byte) | number of keys (1 byte) | key IDs (8 bytes each) | bundle
//
// The flags say which requests the gateway refuses by itself, with the token unspent:
//
//   - 1, serving. Without it the gateway refuses bundles and new questions. A stopping node still resumes.
//   - 4, knows version 2. Every node sets it. Without it the gateway drops the link, and logs why.
//   - 8, busy: 40 ms of expected wait, and at least two in the queue. The gateway refuses questions of version 2 that
//     are not patient.
//   - 2, full: 1 s of expected wait, or the whole queue. It refuses questions of version 1 too.
//   - 16, packed: 4 s of expected wait or the whole queue, and as many waiting as there are slots. It refuses patient
//     questions too.
//
// Flag 64 offers datagrams. Each of busy, full and packed turns off when the queue is half as long. The gateway serves
// the bundle from memory. It also refuses a question, with its token unspent, if the node is not connected, is silent,
// or lacks the key that the question names.
//
// No request waits for a seat, since a relay could time that. One for a seat that is not connected is refused, and
// hastens the next dial.
//
// # A seat with two nodes
//
// A node that stops by plan finishes its answers, gives up the seat's address, and sets flag 32, vacated. Its platform
// then ends the model server and launches the next node. Meanwhile the former node keeps its finished answers, with or
// without a link, for 10 s after each one's end, or for as long as the answer's blindlot-linger asked. If the next node
// is already loaded, the node vacates first, and goes on streaming its open answers. A gateway keeps that link and
// dials the seat again. The platform passes the former node's handles to the next, which says not-held to those
// questions even if they are paid for. A stopping node waits for each answer that makes progress, for up to an hour,
// and for uploads 30 s. Its platform kills it after 45 s in which it reports no open question, or in which its release
// is revoked. Once it has no open answer, the platform lets it stay for two minutes, for 45 s if its release is
// revoked, and for 12 s if the platform itself is stopping.
//
// Meanwhile a resume goes to the present node, and to the former if the present one says not-held or is not connected.
// An answer that outlasts two changes leaves two former nodes, and each is asked in turn. The phone hears not-held only
// once all have said it. A part goes to the present node, unless the former has claimed it. A vacated node whose
// questions still wait for parts sets flag 128, and sends in place of its bundle the first 8 bytes of each one's ID,
// for up to 276 parts.
//
// # Reaching a former node
//
// Any gateway can dial a former node until that exits, through the seat's one address. A node that vacates opens a port
// on 127.0.0.1, and its platform tells all the seat's nodes of that port. While no present node listens, because the
// next one is loading, has crashed or is not wanted, the platform lends the address to the newest former node. It kills
// one that has not given the address back after 10 s.
//
// The ALPN name says what a connection carries:
//
//   - blindlot-seat/1: a link on which the node also sends frame 10, before its first notice and at each change. A
//     gateway prefers this name.
//   - blindlot-link/1: a link without that frame. A vacated node takes no new one.
//   - blindlot-tunnel/1: the former node's port (2 bytes) from the gateway, and one byte in reply. Both ends then drop
//     this TLS session, and the node passes all further bytes to that port. The gateway makes a link over them, with no
//     datagrams.
//
// Frame 10 holds:
//
//	1 if this is a former node that has the address, or 0 (1 byte) | its own port, or 0 (2 bytes) | the former nodes' ports (2 bytes each)
//
// A gateway dials each port that is named and to which it has no link, and meanwhile says seat-unavailable in place of
// not-held. It keeps links to a seat's newest eight former nodes.
package nodestate
