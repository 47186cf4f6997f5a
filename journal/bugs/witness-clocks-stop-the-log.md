# Witnesses' clocks that kept to the manual stopped the log

**Found by** an independent test of the core under wrong clocks, by a model.

**How it showed.** Three of seven witnesses were 50 s fast. All cosigned, and nothing was published. Once the manifest had expired, phones refused and told their users to check the date. Every server said `ready`.

**Cause.** The leader wanted a quorum within 30 s of one another. The manual allows each clock a minute either way, and phones accept two minutes ahead.

**Fix.** The spread may be two minutes and a witness's time to answer. A leader that has enough cosignatures and no agreement logs that.

**Test.** `log.TestClocksWithinAMinuteOfTheTruthMakeAQuorum`.

**Cost.** A first quorum may now include a clock that is two minutes off, which a phone with a slow clock ignores. The checkpoint is published again with the other cosignatures within a second.
