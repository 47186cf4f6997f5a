# Checking every promise on the final code

## Problem

The tests and the first workloads were written beside the code, and mostly strike one machine at a time. This check starts from the
design, the README and the manual, with new workloads and a second judge that shares no code with the product or the drill.

## Result

**No promise was broken on `7c9f9e2`**, the last commit that changed the product's behaviour. Everything ran on one busy 32-core
machine, at small scale. Separate machines could not be had, so no fault has been tried across a real network, and the systemd unit has not been run.

| Run on `7c9f9e2` | Size | Outcome |
|---|---|---|
| `overlapping-faults.json` | 17 nodes, 14,783 questions | Passed. 138 errors, all where faults piled up on one role |
| `troubled-rollout.json` | 43 nodes, 12,720 questions | Passed, with no error. The 70 s rollout overran by 57 s, against a limit of 60 |
| `slow-links.json` | 26 nodes, 10,667 questions | Passed. All 546 errors were the attacked targets'. Their draws met the bad seats 8.5% of the time, within the bound for 2 of 26 |
| `real-faults.json` | 13 hosts on loopback addresses, 11,128 questions | Passed, with no error. Whole hosts were killed or paused, all of a role at once too, and rejoined |
| The black box | 13 nodes, 174 faults, 5,503 runs of `ask`, 749 chats | No violation. 16 streams were cut, each with an error |
| The deployment guide | 9 hosts on loopback addresses, 11 parties' folders | The canary had 564 answers of 564 |

The workloads are in `workloads/`, and ran at `small`. Their power loss is an ext4 shutdown that flushes nothing, and their partitions drop packets
between network namespaces. The killed hosts of `real-faults.json` kept their page cache.

**The black box** is a script, which is not kept. It ran `up --no-restart`, and killed, paused and restarted processes by `processes.json`, with the same,
an old, an empty or no data folder. Ledger, log, witnesses, front servers and nodes each had their own loop of faults, so that they overlapped,
while a release was rolled out and the old one revoked. It judged only what `ask --json`, `proxy` and `release` printed, against the log's tiles,
which it hashed and parsed from [the protocol](../docs/protocol/trust.md) after a restart of the whole cluster.

**The guide** was followed with certificates renewed, the servers and one platform upgraded one at a time from `c315eae`, and a host with
two ledger replicas, a log replica and a witness wiped and replaced.

## The promises

The drill's checker found no violation under any of its 13 keys in any of the four drills. This is what the other runs add.

| Promise | Check |
|---|---|
| P1. A phone seals only to logged software | Each answer's seat and measurement are in the manifest under its checkpoint. Each release had its own number of rounds, so the digest shows which software really answered |
| A revoked release is not used 30 s later | No such answer, and `seals_to_revoked` was 0 |
| A phone refuses a fleet below the floor | No answer came from such a manifest. The fleet touched the floor and did not pass it, so refusal itself was not provoked |
| P2. Checkpoints are consistent | Each is a prefix of the final log of 110 entries, and no device's went back. The monitor saw no fork |
| An acknowledged release survives | 20 of 20. Nearly all were followed at once by a fault on the leader or on all three replicas |
| P3. A token is accepted once | A device's folder was copied, its next token spent, the ledger damaged, and the copy used. All 294 copies needed another token. In half of the rounds one replica was paused for the spend and another for the replay. Of 28 three-way races, none had two winners |
| P4. Draws are fair and bounded | No device passed 4 + n·33/32. Seats fit a uniform draw: χ² of 12.9 with 12 degrees of freedom |
| P5. One right answer, or an error | Every digest was computed again. No stream ended cleanly without its last event |
| Nothing holds a question | A marker was in no file of any server, device or monitor, plain or in hex. Memory was not searched |
| Recovery needs no operator | Every restarted server became ready, and none died unprovoked. Two ready replicas always carried their shard |
| `processes.json` is kept current | It named every restarted server |
| The device's state survives a kill or power loss | 304 kills and 150 power cuts of a process that kept saving lost or tore no acknowledged save. Without the sync, 128 of 150 cuts did |
| An archive and a clone work for a new user | `up` and `ask` from both, `verify`, `monitor`, and `release reproduce` from the clone. This ran on `c315eae` and `9d0f483` only |

Not checked here: speed, overload, the ledger at 100 million tokens, successors of the trust root, model servers, the mobile binding,
and the unlinkability of requests beyond the checker's `marked_devices`.

## What the first round found

| Fault | Cause and fix |
|---|---|
| A shard stopped for 30 s with two replicas that had said `ready` | A server was ready once all the conditions added *so far* held. A ledger replica's mirror added one, which its stored checkpoint met, before the journal was loaded. A rolling restart by the book could thus stop a shard. Now a server is starting until its role has added its last condition |
| `processes.json` kept dead process IDs | A dead process exists until its parent waits for it. The server's own port is now asked each time |
| The drill failed to copy a disk that had lost power | The copy waits for the machine |
| `memory_ratio` subtracted the last free heap of a server that did not answer | Outside the baseline it now counts in full. The metric is of live memory, and says nothing of resident memory |
| A test of isolation excused ten refusals for each phone | It excuses them only if the test's own process has stalled |
| The manual said that a seal heeds the newest manifest accepted | Another process's counts only until the token leaves the wallet. The manual says so |

Two results of that round were not the product's fault, as far as we know:

- The black box took `live_seats` for the count under the answer's checkpoint, and reported 17 violations. It is the count at the draw. The judge now wants it to be that of some manifest up to the checkpoint, and at least the floor.
  That was looser than it had to be, and [exact checks](speed-review.md#changes-to-checks) have replaced it.
- `troubled-rollout.json` first **failed**, with 37% errors in its first 52 s and no promise broken. The load average was over 200 and the generator was 7 s late.
  The same file passed on the final commit with the generator 17 ms late. We blame the machine, and have not proved it.

## Left

While one shard has no quorum, a question whose token falls on it resends that token until it gives up, although another token might fall on a sound shard.
That was 134 of the 138 errors above. It takes two faults in one shard.
