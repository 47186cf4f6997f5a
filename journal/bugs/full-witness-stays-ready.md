# A witness with a full disk said ready

**Found by** two independent tests of the log, by a model: one read it in the code, and one showed it. A regression from [keeping entries at the witnesses](two-log-disks.md). Script: `full-witness-stays-ready`.

**How it showed.** With three full disks no order passed, and all three said `ready` and counted no 503.

**Cause.** The log stops at a refused parcel, so the witness never reached the write that made it unready.

**Fix.** A failed write of a parcel makes the witness unready until one succeeds, and a refused parcel is counted. An unsound parcel does not, since anybody can send one.

**Test.** `witness.TestAWitnessThatCannotKeepEntriesIsNotReady`.
