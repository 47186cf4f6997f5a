// Package memo reads and writes the extensions in which the operator keeps records for its own servers and for monitors:
// its orders, retired seats, and a controller that cannot hear the fleet. They permit nothing, and phones skip them.
//
// # Extensions that only the log's own replicas read
//
// The notation is that of docs/protocol/trust.md, which has the other extensions. Package log gives the format of 35.
//
//   - 25: what earlier releases wrote in place of 34, and a restore still reads: u64 index of this manifest, and bytes
//     seats that are held out, and are still listed or in a pool with shifts. While a rollout is under way, there
//     follow u8 target and way back (places in releases from 1, or 0), u8 1 for a rollback, u64 start, time allowed and
//     time between turns (nanoseconds), u64 waves, and bytes excepted seats. Seats are encoded as the approval's roster
//     is. It is ignored unless the index is right.
//   - 27: for each pool after the first whose rollout is under way: u8 its place, and the rollout as in 25. It counts
//     only if 25 does.
//   - 34: the operator's orders, for a restore: u64 index of this manifest, bytes seats that are held out, and a list
//     of pools in the approval's order. A pool has u32 release, list<u32 release, bytes seats> of exceptions, u8 1 if
//     its past rollouts are unknown, bytes its seats that are in no roster (none for the first pool), and u32 target of
//     its latest rollout, or 0. After a target follow u32 way back, u8 outcome (0 under way, 1 done, 2 halted), u8 1 if
//     forced, u8 1 for a rollback, and the last five fields of 25. A release counts from 1 among all release entries of
//     the log. The release and the exceptions leave out a rollout that is under way. It is ignored unless the index is
//     right.
//   - 36: a release's private name, only in the manifest that logs it: AES-256-GCM under the operator's names.key,
//     after its nonce, of the measurement and the name in 40 bytes, with this manifest's u64 index as additional data.
//   - 40: what v0.6 wrote of replaced ledger replicas. It is dropped when the upgrade ends.
//   - 43: time: the controller's own count of the phones' D, in the lifetime rule, while stand-ins have put it beyond
//     the token key's keep_until.
//   - 52: u32 epoch of the token key in use, while it is retiring by a plain order, and so may wait for the ledger.
package memo
