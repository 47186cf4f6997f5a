# A zone that had been away vouched for two old ledger disks

**Found by** a model, as what [an earlier fix](late-spender-ignored.md) had left. Script: `away-zone-vouches-for-old-disks`.

**How it showed.** One zone, down since a snapshot, started first beside two disks that had gone back to it. 100 of 100 tokens were accepted twice, until another zone came.

**Cause.** Any one spender could vouch for the disks.

**Fix.** Replicas wait for [spenders of two zones](cold-start-waits-for-third-spender.md). On real processes that case went from 100 of 100 tokens accepted twice to none. The wait has no time limit, since any limit would open the hole again.

**Test.** `ledger.TestAZoneThatWasAwayDoesNotVouchAlone`.
