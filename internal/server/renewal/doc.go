// Package renewal takes renewed certificates from the operator's desk to every server, through the log's replicas.
//
// A renewal certifies the key that the machine already has, so it is public, and the authority that signs it
// stays offline. The desk gives all renewals to each replica's Depot, and the depots copy from one another.
// Each server asks a depot for its own, and trusts none: it checks that its authority signed what it gets.
//
// # The calls
//
// Each replica keeps the latest renewal of every certificate, outside Raft and the public log. A renewal has the same
// key, authority and names as the certificate in the machine's folder, and its ID is a hash of those. A replica, like
// the server that asks, takes only what a trusted authority has signed for a machine that is not removed.
//
//   - The operator adds a list in PEM by PUT /v1/certificates. The reply counts those added and refused, once they are
//     on disk.
//   - Each minute a replica asks each other one for GET /v1/certificates?had=DIGEST. It gets the whole list, with its
//     digest as ETag. The body is empty if that digest is among had.
//   - Every server but the witnesses dials with the ALPN name blindlot-renewals/1 each ten minutes, and sooner near a
//     certificate's end. It sends a count and that many IDs of 32 bytes. The replica sends a length and a list in PEM,
//     and closes. Both numbers have four bytes. Only here may the caller's certificate have expired.
package renewal
