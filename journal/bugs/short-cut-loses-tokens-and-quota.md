# A cut of 2.6 s lost tokens and whole quotas

**Found by** an independent test of the stored core, by a model. Script: `short-cut-loses-tokens-and-quota`.

**How it showed.** One replica of three was down, and the second heard no spender for 2.6 s. 30 of 30 fresh tokens got `token-spent`, and 20 of 20 accounts lost their quota of 10.

**Cause.** The second replica copied the first one's yes after 2 s, and then refused the spend itself. A spend may wait 6 s for each of two replicas in turn.

**Fix.** The lag is derived from the spender's own limits, and is 13 s. A claim of quota [no longer depends on it](../exact-quota.md).

**Test.** `ledger.TestAShortCutFromTheSecondVoterLosesNoToken`.

**Cost.** Only its voters hold a spend for 13 s, where it was 2 s. If they all lose their disks in that time, tokens are void as before, and those slots of quota can be had again.
