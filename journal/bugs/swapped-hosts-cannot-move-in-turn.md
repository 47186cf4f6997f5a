# The upgrade's steps could not mend two hosts that had changed regions

**Found by** an independent test, by a model.

**How it showed.** `topology` of `dd575e06` could put a whole zone of each region on a host of the other. To mend that, the two hosts' machines change places. Provisioning refused each step of that, since a host would serve two regions meanwhile.

**Cause.** The refusal is right: an exception for it would let [a platform join another region's host](upgrade-cannot-part-regions.md) again. The upgrade's steps did not say that such a swap needs a spare host.

**Fix.** They now do. The program is unchanged, so there is no new test. The finder's control moves the machines by way of spare hosts, and passes.
