// Package link carries many exchanges between two servers over one mutual-TLS
// connection. docs/protocol/links.md gives its frames.
//
// It is built for forwarding. Data is delivered on the goroutine that read it,
// sending never blocks, and a Batch turns all that one read produced into one
// write for each connection. So a chunk crosses a server with no hand-off
// between goroutines and no allocation.
//
// Memory is bounded by flow control on each stream and on the link as a whole, and a Watcher notices a
// peer that has gone silent.
//
// # Bounds on a whole link
//
// While a link's streams are together 16 MiB ahead of their credit, each stops at 256 KiB. While 2 MiB wait to be
// written, every stream that is 32 KiB ahead stops until they have been. A gateway says busy to a new upload for a node
// that has 32 MiB waiting, and ends an upload at 96 MiB.
//
// # Silence
//
// Any frame counts as a sign of life, so a busy link carries no pings. For open streams, so does a datagram. Each side
// counts time in ticks of its own timer, so a process that was paused does not blame its peers. These are the times of
// a quiet fleet:
//
//	                  pings after a silence of          gives up on a stream   closes the
//	                  new stream   open ones   idle     with no response       link after
//	relay, gateway    10 ms        200 ms      2 s      100 to 300 ms          1.5 s
//	gateway, node     150 ms       350 ms      10 s     200 ms                 2 s
//	gateway, relay    never        1 s         10 s                            2 s
//	node, gateway     never        4 s         30 s                            2 s
//
// The first of each pair watches the second. The times grow while peers are slow, and a gateway with over 4,000 links
// pings idle ones more rarely.
//
//   - If a connection is dead on a route that works, as when a firewall has lost its state, the side that dialled finds
//     that out with a bare TCP connection, and replaces the link in about 0.6 s. Open answers resume.
//   - If a gateway is cut off from most nodes, it tells its relays first, so a phone's next try meets another gateway.
//     It answers requests for silent seats' bundles with unavailable, which blames no seat.
//   - If one host is slow, dials to it that ran out of time are made again eight at a time, with 6 s more for each
//     handshake. After a round trip of 100 ms a link is pinged less for some seconds, and lasts 6 s longer while it has
//     no stream.
//   - If most nodes are late together, the gateway takes that time as its lag, blindlot_gateway_lag_seconds, and gives
//     nodes up to 6 s more. It refuses a share of new questions as overloaded: none at a lag of 600 ms, and all at
//     1,200.
//   - If the gateway's nearest ledger replica is as late, the queue is the gateway's own. It asks nodes for pairs, sets
//     relays a limit, and tells the controller, which then evicts no sound seat on its word.
package link
