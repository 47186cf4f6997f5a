// Package log is one of the three or five replicas of the public, append-only log.
//
// It sees nothing of users or questions. Raft orders its entries, and the
// leader signs a checkpoint only over entries that a majority holds on disk. A
// checkpoint is published once a quorum of witnesses has cosigned it, through
// Raft too, so a replica that serves one has its tiles. An acknowledged entry
// survives any crashes. If the disks that held it are lost, it is reclaimed
// from the witnesses, who were given it before they cosigned.
//
// It follows c2sp.org/tlog-checkpoint, tlog-tiles and tlog-cosignature, and is
// a client of c2sp.org/tlog-witness.
//
// docs/protocol/log.md says what an acknowledgement means, and what witnesses and monitors see. Package consensus has
// the rule by which a replica recovers.
//
// # Reclaiming entries
//
// If a witness shows a new leader what its tree lacks, the leader reclaims it:
//
//  1. It takes from the witnesses the longest continuation of its tree that one of its signing_keys has signed. If
//     there is none, and more witnesses have seen another branch than its tail, it gives that tail up.
//  2. It offers the result until a quorum has cosigned it.
//  3. It opens an era, and its peers refill from it. The controller's state is made again from the entries.
//
// A restore does the same with what follows its archive.
//
// A leader whose witnesses have gone on without it, so that no quorum is left, resigns. The next leader then asks the
// witnesses what they have seen. A leader that finds it was paused for over 3 s sends the witnesses nothing more. It
// begins again as a new leader does, with a commit and by asking the witnesses, since the log may have been restored
// meanwhile.
//
// Replaced machines that start together would take their successors' entries for lost. So once a replica has been
// replaced, or an era opened, each manifest names the replicas in extension 35:
//
//	replicas = era:4  (tag:4  generation:8)×N          tag: the first bytes of the SHA-256 of the replica's name
//
// A leader stops, and signs nothing, if the last entry that it would reclaim shows that it has been replaced, or that
// most of its replicas have. That is a higher generation, or a later era without the name.
//
// A rollout that is under way and a "seat out" that is not complete stand in each manifest, so they come back with the
// entries. The rest of the controller's state is private and does not: the reason why a rollout halted, and each seat's
// record. A release's name comes back from the manifest that logged it, sealed. One that an earlier release gave it is
// taken from the leader's own disk. Witnesses keep no node binaries either. The leader names each release whose binary
// no replica in reach holds, and a running archive gives those back.
//
// # Reading
//
// Any role may call any replica, over mutual TLS:
//
//   - GET /log/checkpoint: the newest cosigned checkpoint, with an ETag. Blindlot-Stale: 1 if the replica hears no
//     leader, is behind, or its disk hangs, and together with Blindlot-Unconfirmed: 1 if it is only not confirmed.
//     Blindlot-Pending: 1 if it holds later entries. 503 until it has caught up.
//   - GET /log/checkpoint?wait=ETAG: the same, once it differs or after 1 s.
//   - GET /log/tile/L/N[.p/W], /log/tile/entries/N[.p/W]: tiles and entry bundles, at any width that the tree covers.
//   - GET /log/entry/INDEX: one entry.
//   - GET /v1/status: JSON, for operators only.
//
// An entry has at most 65,535 bytes. A command has at most 256 entries and 4 MiB of state.
//
// # Confirmed checkpoints
//
// A log that has a leader may still be reclaiming entries, or serve an archive's checkpoint after a restore. Only the
// witnesses can tell.
//
// A replica is confirmed once it has applied a checkpoint of the present Raft term. Until then it is stale and unready.
// A new leader that gets no quorum commits the published checkpoint again if too few witnesses are left to have made a
// quorum for a later one, even with one that lies. That takes four of seven that have seen nothing later. It does the
// same if no witness has seen more than it holds, and all replicas but one were confirmed earlier in their present
// runs, since one damaged disk loses nothing.
//
// A confirmed replica, or a deputy, may still lag by some seconds. Nothing in the ledger needs the newest manifest,
// only a cosigned one.
//
// # When the witnesses' clocks leap
//
// Keys rotate by the witnesses' time, and that cannot be taken back. Phones refuse a checkpoint that is dated far back.
// So each replica carries the last published time forward by its monotonic clock. The leader publishes no checkpoint
// that is over 125 s ahead of both that time and the wall clock, or as far behind both, at a majority of the replicas.
// It asks them at GET /v1/peer/horizon. A replica that has seen nothing published since its start does not object, so
// replicas whose clocks are steadily wrong stop nothing. A deputy makes the same check by itself.
//
// # Between replicas
//
// POST /v1/peer/messages carries messages one way, each after a 4-byte length. Numbers are big-endian throughout. The
// header Blindlot-Write-Ms gives the shorter of the sender's last two syncs.
//
//	message = version:1 (1)  from:1  to:1  from_run:8  to_run:8  is_hello:1  (hello | Raft's protocol buffer)
//	hello   = generations:3×8  challenge:8  answer:8  ask:1  term:8  last_term:8  last_index:8  cosigned_size:8  cosigned_root:32
//
// Five replicas use version 2, of messages and of the raft file. It has five generations, and runs:5×8 after is_hello.
//
// GET /v1/peer/standing tells a leader how many gateways and platforms call a peer, and with ?witnesses whether a
// quorum cosigns for it. Replicas are numbered from 1, in the order of their names. GET /v1/peer/tile/... gives a full
// tile's file.
//
// # On disk, version 1
//
// The data folder holds:
//
//   - raft: term, vote, generations, a snapshot, and the Raft entries since. Check: CRC-32C of each record.
//   - tile/L/N, tile/entries/N: full tiles and bundles, exactly as served. They never change. Check: their hash in the
//     tile above, at every read.
//   - raft.damaged: the last raft that ended in a bad record. Never read.
//   - witnesses: JSON: the url, key and TLS roots of each witness, and of removed ones until this replica has led under
//     a trust root without them. Check: a last line with its CRC-32C. A damaged file counts as missing.
//   - binaries/: the controller's node binaries. Check: their digests.
//
// The file raft has this format:
//
//	raft     = record(header)  record(promise item(snapshot) item(command)*)  record(promise item(command)*)*
//	record   = length:4  payload  crc32c:4             of the length and the payload
//	header   = version:1 (1)  "replica N of ORIGIN"
//	promise  = term:8  vote:1  generations:3×8
//	item     = term:8  index:8  blob                   an entry replaces any from its index on
//	blob     = length:4  bytes
//
//	snapshot = nothing, in a new log
//	         | version:1 (1)  blob(state)  blob(checkpoint)  checkpoint_size:8  blob(edge)
//	edge     = size:8  the partial tiles of levels 1 to 7  the partial entry bundle
//	command  = nothing
//	         | version:1 (1)  1  bundle                entries; the state is unchanged
//	         | version:1 (1)  2  blob(state)  bundle
//	         | version:1 (1)  3  checkpoint
//	         | version:1 (1)  4  blob(patch)  bundle
//	patch    = crc32c:4  (keep:4  drop:4  blob)*       of the new state; bytes of the old to keep and to drop, and bytes to insert. The rest is kept
//
// A leader writes a patch for a state of 8 KiB or more, which is about 550 seats, but never as its first command, nor
// before the upgrade from v0.6 has ended. That release cannot read one.
//
// raft is replaced atomically by a new snapshot after 1,024 entries or 8 MiB. Memory and restart time therefore do not
// grow with the log. A replica acknowledges a snapshot only once it has fetched every full tile under it.
//
// A torn or corrupt record ends the raft file. What precedes it is an old disk, which the recovery rule repairs. A tile
// that fails its check is fetched from a peer, checked and rewritten before it is used. Each replica reads all its
// tiles after it starts, and then every 6 hours. A write that fails stops the process.
//
// internal/operator/log/testdata/v1 is such a folder.
package log
