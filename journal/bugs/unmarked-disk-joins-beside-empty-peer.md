# An old disk joined among five while another replica was refilling

**Found by** an independent test of [an earlier fix](old-disk-after-restore.md), by a model.

**How it showed.** A disk from before a restore of `04e153e` started among five while another replica was refilling. It joined, and a revocation was acknowledged on two sound disks.

**Cause.** Only two reports ended in era 1, which is no quorum.

**Fix.** An empty peer now counts toward the quorum.

**Test.** `consensus.TestAnUnmarkedDiskIsDiscardedBesideAnEmptyPeer`. The simulation missed it because it damages one disk at a time.
