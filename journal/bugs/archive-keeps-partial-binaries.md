# A killed archive left partial binaries

**Found by** an independent test, by a model.

**How it showed.** Temporary files stayed in the archive's `binaries` through every later run.

**Cause.** Servers sweep their folders when they start, and the archive did not.

**Fix.** It sweeps that folder.

**Tests.** `controller.TestTheArchiveRemovesWhatAKilledRunLeftOfABinary`.
