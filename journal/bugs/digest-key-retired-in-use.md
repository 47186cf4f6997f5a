# The manual's steps deleted the digest key that was in use

**Found by** an independent test of the ledger, by a model. Script: `digest-key-retired-while-in-use`.

**How it showed.** Step 2 did not say to copy the log's folders, so new epochs kept the old key. Four days later `provision retire` deleted it, and 60 of 60 tokens were refused.

**Cause.** `retire` went by the desk's clock alone, and servers dropped whatever key their config no longer listed.

**Fix.**
- `retire` reads a verified manifest from the relays. It refuses while an open epoch names another key, or if the desk's new key is not the logged one.
- `rotate` asks too, since a desk from an old backup would make a file that replaces a key in use.
- The controller never opens an epoch under a lower key ID than it has listed. Else a replica that missed its folder could be elected after the deletion, and bring the key back.
- Servers keep the key of an open epoch in memory. The manual has the missing copy.

Retiring a TLS authority asks nobody: the old key signs nothing after `activate`, and the folder that drops it brings the machine's new certificate.

**Tests.** `provision.TestADigestKeyIsNotDestroyedWhileTheFleetUsesIt`, `controller.TestEpochsStayBoundToOneDigestKeyWhicheverConfigLeads`, `ledger.TestAKeyIsTakenWhenItsFileComesLateAndKeptWhileItIsInUse`.

**Costs.** These steps need a relay in reach. A new digest key cannot be backed out, only succeeded.
