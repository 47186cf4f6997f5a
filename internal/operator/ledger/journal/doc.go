// Package journal is a ledger replica's disk: a series of segment files that hold
// checksummed commits. A segment is filled with zeros ahead of use, so a commit
// is one overwrite and one data sync. Each process starts a new segment.
//
// # Format
//
// The journal spares a starting replica a copy of everything, and carries seals. The data folder holds
// NNNNNNNNNNNN.segment files of 4 MiB, filled with zeros ahead of use. A commit is one frame and one data sync, at most
// every 100 ms.
//
//	frame     ^length(4) ‖ length(4) ‖ [header] ‖ commit ‖ CRC-32C(4), seeded with segment × 0x9e3779b1 XOR offset
//	header    "blindlot ledger\n" ‖ version(1) ‖ shard(2) ‖ replica(1) ‖ writer(8) ‖ first segment needed(8)
//	          ‖ the previous segment's writer(8) and length(4)
//	commit    mark(8) ‖ the state's form(1): 5, or 0 for none ‖ [state] ‖ batches
//	state     facts ‖ damaged(1) ‖ 3 × position copied ‖ 4 × withdrawn run's ID(8) ‖ has seal(1) ‖ [life(4) ‖ vector]
//
// A segment's first frame has the header and a state. The oldest segments go once all their epochs are closed.
// internal/operator/ledger/journal/testdata has a sample of each form.
//
// In a shard of five, each list of three has five entries, the header's version is 2, and a state's form is one higher.
//
// # Damage
//
//   - At a start, a last frame that is cut short or has a sector of zeros is a write that was never synced. It is
//     dropped.
//   - At a start, after any other bad frame, a bad sector or a missing segment, the replica keeps the facts, and drops
//     all digests, positions and seals.
//   - Another replica's journal, or a later format, is an error. Nothing is touched.
//   - A running replica goes on voting, and serves copies from memory, after a bad frame, a failed read or write, a
//     full disk, or 524,288 digests that wait for the disk. It begins a new journal as soon as it can, which has no
//     position and no seal until it has every digest.
//   - After a write that fails, or takes over 2 s, the replica is also not ready.
//
// A running replica scrubs its journal, past the page cache on Linux, at 2 MiB a second.
package journal
