# A slow link to three witnesses stopped the log

**Found by** an independent test of the log under faults, by a model. A regression from [keeping entries at the witnesses](two-log-disks.md). Script: `slow-link-to-witnesses-stops-log`.

**How it showed.** With 256 kbit/s to three witnesses and 235 entries, nothing was cosigned in 50 s, and phones got `stale-log`.

**Cause.** Each new entry sent each witness the whole last bundle, 214 KB, under a limit of 5 s. A try that was cut kept nothing.

**Fix.** The log sends only the entries after the witness's last checkpoint, and the witness completes the bundle from its file. The same order now takes 0.6 s.
A whole bundle still goes to a witness that is new or has lost its disk, so both ends allow it the time that 64 kbit/s needs, also when it comes back. And a cosignature waits only for the unpublished entries: the older 15 bundles follow while the witness is idle.

**Tests.** `log.TestAWitnessIsSentOnlyTheEntriesThatItLacks` and `witness.TestAWitnessCompletesABundleFromItsShelf`. The longer time limit has no test.

**Costs.** A new entry can wait behind one older bundle. Traffic to each witness falls from the bundle to the entry and about 1 KB.
