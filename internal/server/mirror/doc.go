// Package mirror is how a server follows the log. A mirror verifies each new
// checkpoint against the trust root, never goes back, and keeps the log's recent
// hashes, so that it can answer any number of phones without asking the log
// anything. Its memory does not grow with the log, nor does its disk, except at a relay.
//
// It sees only public data, and the tree size that a phone asks from.
//
// # What a mirror keeps
//
// A mirror keeps the edge of the tree and the hashes of the last 65,536 entries, about 5 MB at any age of the log. A
// platform's keeps only the edge.
//
// A phone that is further behind needs an older tile. A gateway fetches that from a replica. A relay never asks the log
// for a phone, since the tile shows when that phone last asked. It keeps every full tile in its mirror-hashes-* files,
// at about 32 MB a year. While one is missing or damaged, it says unavailable to the phones that need it.
//
// # Deputies
//
// Each issuer is a deputy, which keeps the last checkpoint cosigned while the log is down. It holds no key of the
// log's, so it can add no entry, and it hides nothing that a live log could not:
//
//  1. A mirror that no live replica has answered for 4 s also follows the deputies. They serve /log/checkpoint, the
//     hash tiles, and the entries that a view holds, on their mutual-TLS port.
//  2. A deputy whose view has then stood for 9 to 12 s offers its checkpoint to the witnesses. Deputies follow one
//     another, so the witnesses are asked about as often as by the log.
//  3. If a witness has seen more, the deputy fetches its parcels, and offers the longest continuation that the log has
//     signed, with its entries, to all of them.
//  4. For 15 s after a quorum was asked, or the log was heard, a deputy's reply counts as a live replica's, for Age and
//     for readiness. The header Blindlot-Vouched-Ms gives that age, and deputies pass it on, so that they cannot keep
//     one another current.
//
// A deputy stops a day after it last heard the log, by the witnesses' clocks. It keeps that time in log-heard.json, as
// {"time": RFC 3339}, and gives it to its peers in the header Blindlot-Log-Heard, in Unix seconds. One that has lost
// its disk goes by theirs, and does nothing until it has one. A log whose own checkpoint has stood for 45 s counts as
// unheard, since it may have lost only its way to the witnesses. A deputy has only the published signatures. If they
// get no quorum, it tries the notes in the witnesses' parcels, which also have those of witness_only_keys. That needs
// one witness that keeps entries.
package mirror
