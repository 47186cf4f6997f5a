# Replaced replicas that nobody could reach accepted tokens twice

**Found by** a model, which tried what [the last fix](replaced-quorum-accepts-twice.md) had left. Script: `replaced-quorum-out-of-reach`.

**How it showed.** Two replicas of three were paused, replaced together, and went on. One gateway did not get its new folder. 100 of 100 tokens of the next epoch were accepted twice.

**Cause.** Only folders told a spender of a replacement, and nothing makes a spender get its folder. The void closed the current epoch, and the next was open on both quorums.

**Fix.** The manifest lists each replica's latest machine, on that machine's own word, and spenders count no ballot of an earlier one. A replica voids only by a manifest that lists it and the peers that it copied.
A gateway takes an epoch's tokens only under a manifest that issues them, so it has the list before any token that the new machines accept. It then shows the list to the old machines, which exit.

**The same mistake elsewhere.** New machines that started on copies of the old disks looked sound, voided nothing, and shared the current epoch with the old ones. An earlier machine's disk now counts as damaged.

**Weighed and dropped.** Listing the machines from the log's config: its replicas may lack their new folders too. Listing them with the report of the void: the key can rotate on its schedule between the two.
Deleting provisioning's refusal of a running quorum: safety no longer needs it, but it saves the shard's tokens.

**Tests.** `ledger.TestAReplacedQuorumThatStillRunsAcceptsNothingTwice`, with two and three of three, three of five, and copied disks. `e2e.TestTheEpochAfterTwoReplacementsListsBoth`.

**Costs, and what is left.** About 18 bytes of the manifest for each replaced replica, and three atomic loads and a look at that list for each ballot. A shard with unlisted replacements voids only once the log takes writes.
Moving a quorum at once loses its tokens even if the disks move too. A gateway of `dd575e06` [does not read the list](../lost-data-that-stays.md). Two machines that run one folder have one entry.
