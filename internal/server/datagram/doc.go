// Package datagram carries an answer's paced chunks from a node to a gateway over UDP, beside their link.
//
// A datagram needs no acknowledgement and wakes nobody, since the gateway reads its socket only at its own tick.
// Each piece of a response says where it belongs and when the next is due. The gateway puts the pieces
// in order, and asks over the link for any that is missing. So a lost datagram costs time, and never a byte.
//
// The package does no I/O and reads no clock. A time is a duration since any instant that the caller keeps fixed.
// No type here is safe for concurrent use.
//
// # What goes as datagrams
//
// Only paced chunks do. Everything else stays on the link: questions, first outputs and the heartbeats before them,
// resumed chunks, flushes of over 1 KiB, answers of version 1, credit and resets. A lost datagram delays its chunks by
// about 30 ms, or an answer's first by up to one pace. Where UDP is blocked, the link carries everything and no chunk
// is late. A gateway takes datagrams at its listen address. If that UDP port is in use, it logs a warning and takes
// another.
//
// # Starting
//
//  1. The node sets flag 64 in its notice. A gateway that does not know the flag ignores it, so either role can be
//     upgraded first.
//  2. The gateway sends an invitation, as a notice of its own. The node obeys only the first on a link.
//  3. When the node next has a paced chunk, it sends a probe, and sends the chunk over the link.
//  4. The gateway answers each probe with a confirm frame. From then on paced chunks go as datagrams.
//
// The notice is:
//
//	invitation: 1 (1 byte) | link ID (4 bytes) | UDP port (2 bytes)
//
// The node sends only to the address from which the link was dialled, from a socket that it never reads. Until a probe
// is confirmed, it sends another with the first chunk after 1 s, then 2 s, and so on up to 32 s.
//
// # Format
//
// Numbers are big-endian.
//
//	datagram: link ID (4 bytes) | counter (8 bytes) | AES-128-GCM(entries)       at most 1,232 bytes
//	entry:    stream (4 bytes) | length of the piece (2 bytes) | piece
//	piece:    offset (4 bytes) | next (1 byte) | data
//
// The fields are:
//
//   - Key: 16 bytes from the link's TLS exporter, with the label "EXPERIMENTAL blindlot datagrams v1" and no context.
//   - Nonce: the datagram's first 12 bytes.
//   - Counter: rises from 1. The gateway opens each at most once, and none that is 64 or more behind the highest.
//   - Offset: how many of the response's bytes come before the data, modulo 2³².
//   - Next: the time within which the node expects to send more, in units of 2 ms. 0 ends the response.
//
// Zero bytes may follow the entries. A node pads all but the last of a tick's datagrams, so that Linux takes them in
// one call. A probe holds 1,204 zero bytes in place of entries, so it also shows that the path takes the largest
// datagram.
//
// The link gains six frames:
//
//   - Type 6, resend, to the node on the stream. Payload: offset (4 bytes) and length (4 bytes) of what is missing.
//   - Type 7, piece, to the gateway on the stream. Payload: a piece. Flag 0x40 marks what a tick made, as on a data
//     frame.
//   - Type 8, confirm, to the node on stream 0. Payload: none.
//   - Type 9, shift, to the node on stream 0. Payload: how much later to tick, in ms (1 byte).
//   - Type 11, pairs, to the node on stream 0. Payload: 1 to ask for pairs, and 0 to stop (1 byte).
//   - Type 13, late, to the node on stream 0. Payload: none. A piece that was asked for has come as a datagram after
//     all.
//
// A response begins with ordinary data frames. Once any of it has gone as a piece, all the rest does, by either path.
// The bytes of pieces count against the stream's window, and the gateway gives credit for them once they are in order.
//
// # Loss
//
// The gateway passes on each byte once and in order, and keeps up to 4 MiB that has come behind a gap. It sends resend
// for each stream that has a gap, or whose next piece is 8 ms late, and repeats that at doubling times for about 4 s.
// It waits longer while pieces prove only late, or many streams stall together.
//
// The node keeps what it has sent as datagrams for 4 s, also after a stream's end. It sends each such piece again at
// most once, over the link, and not in its first 5 ms. If a piece is lost for good, the phone hears nothing more and
// resumes the answer. A gateway must not use a stream's number again within 4 s.
//
// A node falls back to the link after eight pieces in a row were lost, or while over one in 16 is. It probes again
// after 10 s. Each late frame takes one loss back, and leaves with the link's next write. Datagrams have no congestion
// control of their own, so a link sends at most 4 MiB of them in any 4 s, and the rest over TCP.
//
// # Shifts
//
// A paced chunk waits at the gateway for a margin, and then for the start of a stride. To keep that second wait short,
// the gateway sends a shift of 20 ms with its invitation, and another whenever the node's ticks keep coming late or
// early. The node adds each to its earlier shifts, modulo a stride, for the streams that the gateway opens on this link
// afterwards. Open streams keep their phases.
//
// # Pairs
//
// A gateway that is nearly full asks for two chunks in each datagram, which spares it about a fifth of all the packets
// that it receives. A pairs frame holds for the streams that are opened after it, and a node that does not know it
// ignores it.
//
// The node seals the same chunks at the same ticks. It sends the first paced one alone, with a next of two paces, and
// from then on keeps every second one for the following tick's datagram. When two entries in a row are of one stream,
// the gateway holds the second for the first's next. So a phone sees one gap of two paces, and then the usual pace.
// Neither end holds an answer's last chunk. A node makes pairs only of chunks of up to 591 bytes, and only if its pace
// is a whole number of strides and at most 150 ms.
package datagram
