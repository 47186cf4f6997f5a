# A rotation of the log's key voided the entries that witnesses keep

**Found by** an independent test of the operator's tools, by a model. Script: `key-rotation-voids-kept-entries`.

**How it showed.** With an archive 4,600 entries behind and the key rotated since, `log restore` refused, though all seven witnesses held every entry.

**Cause.** `findLoss` skipped each parcel that no present key had signed, and witnesses are sent only the newest 16 again.

**Fix.** Only the checkpoint at the end needs a present key, since it proves all before it. Where no parcel of a bundle is signed, the version that most witnesses hold is tried.
Anybody can make such bundles up without end, so a leader follows them only up to a signed checkpoint that it has seen, and a restore for 256 bundles.

**Test.** `log.TestBundlesUnderARetiredKeyAreReclaimedIfAPresentOneEndsThem`.

**Later.** If only one honest witness held such a bundle, a hostile one could outvote it. Where versions differ and the chain ends short, the log now tries again without each one or two witnesses, which is at most 28 tries for seven. `log.TestHostileWitnessesOutvoteNoEntriesUnderARetiredKey` shows it.
