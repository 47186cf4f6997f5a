# One hung log disk kept every relay from its renewal

**Found by** an independent test of the operator's tools, by a model. Script: `hung-disk-blocks-relays-renewal`.

**How it showed.** `certificates renew` took 60 s, blamed all five replicas, and gave no relay a renewal.

**Cause.** Publishing waited for every replica, and both parties' lists shared one deadline.

**Fix.** Each list has its own deadline, and publishing waits 10 s after a majority has stored it.

**Test.** `fleet.TestOneHungLogDiskHoldsUpNoRenewal`.
