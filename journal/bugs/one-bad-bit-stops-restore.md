# One bad bit in the archive stopped a restore

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `log restore` exited 1 for a bit in a bundle, in `head`, or in a revoked release's binary, though all 7 witnesses kept the entries.

**Cause.** A restore asked the witnesses only for what followed the archive's end.

**Fix.** It reads the archive as far as that is sound, and takes the rest from the witnesses, under a checkpoint that the log signed. Every witness must still accept the result. A damaged binary counts as missing.

**Tests.** `log.TestARestoreTakesFromTheWitnessesWhatHasRottedInTheArchive`.

**Costs, and what is left.** A bundle that is older than the 65,280 entries which witnesses keep still needs a second archive. Rot in the log's signature or in `head` needs a witness that keeps entries.
