// Package relay takes phones' connections, forwards their Oblivious HTTP requests
// (RFC 9458, and chunked) to a gateway, and serves the log's manifest and proofs.
//
// A relay sees who asks, and padded sizes, but not what is asked or of which
// seat. It passes on a request's media type and body, and nothing else. It holds
// no gateway or node key, keeps nothing about a phone, and logs no address.
//
// # Choosing a gateway
//
// A relay uses the gateways whose notices (docs/protocol/links.md) stand best, and prefers those of its own zone. It
// has four links to every gateway for requests of up to 64 KiB, and one for larger ones. Its place gives it the i-th of
// n equal slices of the gateways, so that its streams share few links. It moves requests off a gateway that is slow.
//
// # Sharing tickets' keys
//
// Each relay exchanges all its keys with each of its peers, at its start and every minute, over mutual TLS under the
// relay party's own authority. For each period the key that was made first wins.
//
// A removed relay gets no keys, whatever a later folder says. A relay stores the removals that its folders have listed
// in the file removed-relays of its data folder, and sends them with each exchange in the header Blindlot-Removed, as
// JSON that maps names to the least generation. A peer's word counts until that peer is itself removed.
//
// Each ticket holds the random ID of its issuer's run and a rising number, and each exchange of keys gives the sender's
// last. Under a key that it did not make, a relay takes only tickets that their issuer numbered after the two first met
// with that key in hand. So neither a restart nor a wrong clock lets it take one twice.
//
// # Bounds beyond those of docs/protocol/relay.md
//
//   - A QUIC or HTTP/2 connection may have 256 KiB unread. The phone then waits.
//   - 32 KiB may wait for a phone whose request is still arriving. The relay then reads no more of the request, and
//     closes the connection after 10 s.
//   - 256 uploads may wait for a slow gateway. Further ones are refused as overloaded.
//   - 2,048 requests may have begun to arrive and not be whole. The one that has been silent longest is then dropped.
//   - QUIC may have 65,536 connections for each core, and one for each 46 KiB of a cap on memory. The address that
//     holds most then gives way (package quic), and phones that find no room use TCP.
//   - QUIC may hold 64 MiB unacknowledged or out of order for each core. The connection that holds most is then closed.
//   - With 90% of its descriptors in use, the relay closes connections, longest waiting first, that are idle, or have
//     sent under 8 KiB in the last second of a handshake or request, or have left a response untaken for a second. At
//     95% it closes new connections at once, which leaves the rest for files, links and health checks. Issuers,
//     witnesses and the monitor do the same.
package relay
