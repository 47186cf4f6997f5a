# A file that changed during a launch was served under the approved measurement

**Found by** an independent test of the node and its connectors, by a model. Script: `file-changes-during-launch`.

**How it showed.** A chat template was written while the platform was still hashing the weights. The server loaded the changed file, and answered from it for good, with the approved measurement in each receipt.

**Cause.** The platform recorded sizes and times only after all hashing had ended, so the changed file became the baseline.

**Fix.** Each path is noted before it is read. The notes are compared at the end of the hashing, before every quote (the first comes after the server has loaded its files), and every 30 s.
They include the inode's change time, since a copy can keep size and modified time, as files from images with fixed dates do.

**Cost.** A `chmod` or a new hard link on a measured file also restarts its nodes.

**Test.** `platform.TestAFileThatChangesWhileOthersAreHashedIsNotLaunched`, whose weights are a pipe, so that it needs no timing.
