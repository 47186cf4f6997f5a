// Package session lets one server keep connections to tens of thousands of others. A session carries short HTTP
// calls and one-way notices over mutual TLS.
//
// An idle session holds one goroutine on the smallest stack and no buffer of its own, which is about a fifth of the memory of an HTTP/2
// connection. A message is held whole, and sending never waits for the peer. journal/sessions.md has the measurements.
//
// # Frames
//
// Each platform, gateway and mirror keeps a session with every replica, on the replica's usual port, with the ALPN name
// blindlot-session/1.
//
//	frame = kind:1  call:4  length:4  payload          at most 8 MiB
//	kind  = 0  a notice, whose call is 0
//	      | 1  the caller's request, in the form of HTTP/1.1
//	      | 2  the response to the request or query with that call
//	      | 3  a query, which only issuers take
//
// # Notices to the log's replicas
//
// Notices are JSON. A platform sends its heartbeat to every replica, at the interval that its orders give, and at once
// with news. The leader answers with orders, which it also sends unasked when they change. Any other replica keeps the
// heartbeat, and answers with the replicas' addresses.
//
// A gateway sends its report to every replica, four times a second. The leader answers with doubts, which are seats to
// probe, and the directory's version. Any other replica answers with the replicas' addresses.
//
//   - A replica checks the caller's certificate at each frame. A heartbeat counts only for the seats in it. One that
//     names a seat twice, or a zone or address of over 300 bytes, is refused.
//   - A new leader starts from the heartbeats that it has kept. Changed orders reach a fleet of 10,000 in about 5 s.
//   - Orders carry a term, which is the log's size after their leader's first manifest. A platform ignores a lower term
//     until it has not heard the higher for two intervals and 3 s.
//   - The directory's version is the sum of its places' digests, so it is the same under any leader. A gateway names
//     the version that it has, and gets the changes since.
//   - Bundles of entries and binaries go by HTTP/2. A replica that answers Blindlot-Binary-Ready: 1 over a session
//     keeps room for that download for 3 s.
//
// With a replica, platform or gateway of v0.6, heartbeats and reports are HTTP/2 requests, and the leader holds its
// reply to a heartbeat until the orders change.
package session
