// Package quic is QUIC version 1 (RFC 9000 to 9002) as a state machine with no socket, clock or lock.
// It has both ends. Package loop runs the server's end on real or simulated sockets.
//
// The owner of an [Endpoint] calls Advance with the time, Receive with each datagram, and then Flush, which sends
// what is due and says when to come back. A connection has no goroutine, but for the one that crypto/tls keeps during
// a handshake. Nothing here is safe for concurrent use.
//
// Handlers run only inside Receive and Flush, never inside a method of a Conn or a Stream. They may call anything
// but those two.
//
// The package leaves out these optional parts: ECN, discovery of the path's MTU, tokens for later connections, and spare
// connection IDs. So a server follows a client whose NAT gives it a new address, but asks it not to move by choice.
//
// # Choices that the RFCs leave open
//
//   - Versions: 1. A datagram of another version gets a list of versions if it has at least 1,200 bytes.
//   - Cipher suites: AES-128-GCM, AES-256-GCM and ChaCha20-Poly1305.
//   - Key updates: from either end. The relay starts one after 2²¹ packets.
//   - Datagrams: the relay sends at most 1,232 bytes and takes at most 1,472, over IPv4 and IPv6. It does not probe the
//     path's MTU, and ignores ECN.
//   - Connection IDs: it issues one, of eight bytes: 0xb1, the number of the loop that owns the connection, and six
//     random bytes. It keeps up to four of the client's.
//   - A change of address: it follows a client whose NAT rebinds, after a check of the new path that pauses the answer
//     for one round trip. If that check was shorter than 1,200 bytes, a full one follows, and the connection ends if
//     four go unanswered. It sets disable_active_migration.
//   - Address tokens: only in a Retry, for 10 s, bound to the client's address and port. Any other token counts as
//     none.
//   - Stateless resets: for a packet of an unknown connection. Each loop sends at most 4,096 resets and lists of
//     versions a second.
//
// # Before a client has proved its address
//
// The relay sends at most three times the bytes that it has received, and copies of a datagram count. Its first
// datagram takes at least 1,200 bytes of that. A client that gets later datagrams without that one should send a copy
// of its own first. The relay then repeats its handshake at once.
//
// While a loop has under 1,024 handshakes under way, a new client gets a handshake, unless the relay is overloaded.
// From 1,024 it gets a Retry first, which costs one round trip. Its early data is still taken. At 4,096 the relay is
// full.
//
// # A full relay
//
// No address has a limit, since thousands of phones may share one. When a relay has no room for another connection or
// handshake, it compares sources. A source is an IPv4 address, or a /48 of IPv6. Each loop counts by itself, and only
// addresses that have been proved.
//
// Say that the new client's source has n places. If the source that holds most has more than 2n + 1, the client gets a
// Retry, and then a place. For that the relay closes a connection of the largest source: of 16 that it draws, one with
// no stream if there is any, and the longest silent. Otherwise the client gets CONNECTION_REFUSED.
//
// # Loss and congestion
//
// Congestion control is NewReno. The first window is 40 KB, and a loss cuts it to 0.7. Packets are paced, in bursts of
// 16 or of 2 ms, whichever is more. The relay acknowledges every tenth packet or after 10 to 12 ms, and at once if one
// is missing.
//
// The relay probes sooner than RFC 9002 says: it repeats an unacknowledged handshake after 80 ms, and skips packet
// numbers so that a client acknowledges at once. With the copies that the Go client sends, any one lost datagram delays
// a warm phone's answer by at most 80 ms, on a simulated 60 ms path.
//
// # Bounds on a connection
//
// An idle connection takes about 6 KB. Its buffers beyond 4 KiB count toward the loop's limit.
//
//   - A client's hello: 16 KiB. Beyond that: CRYPTO_BUFFER_EXCEEDED.
//   - Gaps in one stream: 512. Beyond that: PROTOCOL_VIOLATION.
//   - Control frames that wait to be sent: 1,024. Beyond that: PROTOCOL_VIOLATION.
//   - Packets that wait for their keys: 32. Beyond that: they are dropped.
//   - Packets that await acknowledgement: 1,024. Beyond that: sending waits.
//   - A stream's bytes past the first unacknowledged one: 1 MiB. Beyond that: sending waits.
//
// The relay skips packet numbers at random, and closes a connection that acknowledges a skipped one.
//
// # Testing it
//
//	go test ./internal/relay/quic -seeds 20000             # both ends, with loss, copies, damage and reordering
//	go test ./internal/relay/quic/loop                     # against quic-go, and on real sockets
//	(cd interop && go test -run Aioquic .)                 # against aioquic, with each cipher suite
//	make fuzz/internal/relay/quic/FuzzConnection           # also FuzzHeader, FuzzFrame, FuzzParameters and FuzzDatagram
//	go test ./internal/testkit/world -run OnePercentLoss -v -lossy-questions 3000   # the whole phone's waits
//	go test ./internal/relay/quic -run '^$' -bench .       # CPU, and waits at 1% loss
//
// This package has had no outside review, and has not been run on a real mobile network.
package quic
