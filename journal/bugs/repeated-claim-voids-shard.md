# A restart voided a shard whose last vote was a repeated claim

**Found by** an independent test, by a model. Script: `repeated-claim-voids-shard`. No release had it.

**How it showed.** An issuer repeated a claim after a lost reply. The replicas then restarted on their own sound disks, and 100 of 100 unspent tokens were void.

**Cause.** Every yes raised the mark, but a repeated one stores nothing, so no commit followed. Spenders remembered a mark that was on no disk, and showed the disks to be old.

**Fix.** Only a yes that stores a digest raises the mark. Every other change of the mark already brings on a commit.

**Test.** `core.TestABallotsMarkIsThatOfItsCommit`.
