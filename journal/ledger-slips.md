# A changed key, a second create and a rotten disk

## The problem

Three things that the ledger's simulation did not model each lost or doubled tokens on real replicas.

| Slip | Result in the first release |
|---|---|
| The digest key's file replaced, and two replicas restarted in turn | 100 of 100 spent tokens accepted again |
| `ledger create` on three lost disks | The same |
| A bit flips under a running replica, and later a peer gets a new disk | The copy found the bad frame, the replica stopped, and two damaged disks voided the shard, though its memory was whole |

## Options

| For | Option | Outcome |
|---|---|---|
| The key | Its check value in the logged epoch | Dropped. The controller would need the key, and epochs that are already logged have none |
| | Its check value in each epoch's stored terms | Dropped. It changes the journal and the peers' messages, which old replicas parse strictly. And a replica that refills from two peers that disagree must refuse the epoch for good |
| | A marker digest in each set | Dropped. A hash set cannot say whether it holds *another* key's marker |
| | **A small file beside the journal, and a header between peers** | Chosen. A replica with spends refuses to start, and one without cannot copy. No format changes |
| Create | `create` asks the log | Dropped. It fails open when the log is out of reach, as it is for a new fleet |
| | Compare the time of creation with the key's | Dropped. No clock matters to the ledger's safety |
| | **A shard with no mark anywhere is in doubt, like one with two damaged disks, and a fresh manifest settles it** | Chosen. It is the mechanism that voids. The price is that a fleet's first release must wait until its ledger votes |
| Rot | Scrub, stop and refill from peers | Dropped. It only narrows the window, and a stop while one peer is down stops the shard |
| | **Scrub, and write the journal again from memory** | Chosen. It needs no peer, and the replica votes throughout |

## What the simulation found

It now has both disk faults. At seed 188 a new replica voided for nothing: it had copied its peers before they voted, and its manifest came after the first release.
We had seen that race on paper and judged it too rare to mend. A replica in that doubt now asks its peers again once it has seen the shard in use.

One trap was caught on paper. A peer that is copying has been promised the journal up to a position. Once a repair drops that segment, the plain code says "done" at once,
since dropped segments used to hold only closed epochs. A copy now runs on to the end of the rewrite.

Dumping a table in its own order would also pile its values up in any smaller table at a peer, so the rewrite walks each table with a stride.
