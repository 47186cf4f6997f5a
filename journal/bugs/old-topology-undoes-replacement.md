# An older topology undid a replacement

**Found by** an independent test of the operator's tools, by a model. Script: `old-topology-undoes-replacement`.

**How it showed.** `provision machines` ran with the topology of before a ledger replica's replacement, and said nothing. At its next restart the replica exited with "has been replaced".

**Cause.** The party's register had the higher generation, and only a rise was looked for. The manual did not have the topology backed up.

**Fix.** Each step refuses a topology in which one of the party's own machines has a lower generation than in the register, and names the number. Another party's machine may lag, since only its owner writes its config.

**Test.** `provision.TestATopologyFromBeforeAReplacementIsRefused`.
