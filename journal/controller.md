# Where the controller lives, and what it stores

## The problem

Something must turn 2,000 heartbeats and an operator's orders into manifests, survive its own crash in the middle of
a rollout, and never have two copies of itself disagree in public.

## Options

| Option | For | Against |
|---|---|---|
| A service of its own that calls the log | Can be upgraded alone | Needs its own election, fencing and replicated state: a second consensus, with a second recovery rule for old disks |
| Stateless, reading everything back from the manifest | Nothing private to lose | A manifest cannot say why a seat is out, which wave it is in, or what it ran before |
| **Inside the log's leader, with a private state that is replicated in the same Raft entry as the manifest** | One election. State and manifest change together or not at all | The controller's bugs share a process with the log |

These were weighed and not measured. The third was built.

## What is not replicated

Health and addresses. Every replica [hears the platforms itself](sessions.md), so a new leader only needs to hold its
judgement until the gateways have reported. Gateways merge the directory into what they know, and never delete from it.

Platforms report for their nodes, twice a second and at once on a change. With nodes reporting for themselves the
leader would hold 2,000 connections, and a crash would show only as silence. A platform sees the exit at once.

## Decisions that came from thinking through failures

- **Dead seats stay listed at the floor.** Taking out a dead seat under the floor would turn a partial outage, which
  phones can redraw around, into a refusal of every question. Only revoking and retiring go under it.
- **A fleet that is coming up is admitted whole.** Admitting seats as they came would log a manifest at the floor at
  every first start. That is the very manifest that a hostile operator wants to hold a victim on, so the monitor must
  flag it, and an alarm that always rings is no alarm.
- **Each term starts by logging the manifest again.** The last leader may have died between replicating an entry and
  getting it cosigned. Without the extra entry, a repeated `publish` would find its release already there, and
  acknowledge something that no witness has seen.
- **The witnesses bound the controller's clock.** Closing a ledger epoch cannot be undone, and phones refuse a key
  that is replaced before its promised time. One leader with its clock a week ahead would do both. Its time is capped
  at a minute past the median cosignature, and a rotation waits for the witnesses' time.
- **Binaries stay out of Raft.** They are tens of megabytes and need no order. `publish` stores one on a majority
  before it logs the entry, and replicas copy from each other what they lack.
