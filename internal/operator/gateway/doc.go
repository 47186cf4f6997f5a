// Package gateway opens the outer layer of a phone's request, serves seats'
// bundles, spends tokens and forwards each question to the seat that it names.
//
// A gateway sees neither who asks nor what: only the seat, the token and padded
// sizes. It follows RFC 9458 and chunked Oblivious HTTP, and so takes requests
// from any relay. No question reaches a node before the ledger has accepted its
// token, and whatever the gateway can tell will fail is refused before the spend.
// A resume, and a part that nobody can open yet, pass without a token while the node keeps up with them.
// All that it stores is a cache.
//
// Each request belongs to one of the loops (loop.go). It is opened (upload.go), judged (judge.go) and then becomes a question,
// a resume or a part. Only its outbox writes to the relay, at the ticks that the loop's queue keeps.
//
// # Credit for uploads
//
// A relay could time a seat by the credit that it gets. So the gateway gives credit at once for an upload's first 1 MiB
// in each 20 ms, or 2 MiB over HTTP, and for the rest when that time is over, whether or not the seat is up. While all
// uploads together bring over 12 MiB in 20 ms, each is held after 256 KiB, or 64 KiB over HTTP. Once the node has been
// behind for 20 ms the upload is held, and goes on at a later multiple of 20 ms. docs/protocol/links.md has the time of
// every other write.
//
// # Bounds on what nobody has paid for
//
//   - The gateway holds 256 MiB of uploads whose tokens are not yet accepted. The last quarter is for those that have
//     shown a sound token. When room is short, the slowest upload that has shown none is refused as overloaded.
//   - It lets 2,000 resumes wait for one node's first word, and as many whole parts and as many cancels, at any rate.
//   - If one ledger replica has called a later message's token spent, that message's resume waits only 50 ms for the
//     ledger's verdict.
//
// # A cold start
//
// The gateway takes a pool to be starting from when under a quarter of its listed seats serve until 15 in 16 do, or
// their number has reached no new height for 30 s. In a pool of under eight seats that ends as soon as a quarter serve.
// docs/protocol/relay.md says what phones are told meanwhile.
//
// A gateway cannot tell whom its reply to /v2/room turns away, so its metrics count each reply that has no room in some
// pool as busy.
package gateway
