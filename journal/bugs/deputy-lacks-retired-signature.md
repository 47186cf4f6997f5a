# Witnesses that knew only a retired key did not cosign for a deputy

**Found by** a model, by reading, when it built [the deputies](../outliving-the-log.md). It was not shown on real processes.

**How it showed.** In a test, three witnesses of seven demanded a retired key's signature. With the log down, no deputy got a quorum, so phones would stop long before the promised day.

**Cause.** Those signatures are in no published checkpoint, and a deputy holds no key.

**Fix.** Witnesses that keep entries also keep the note that the log sent them. A deputy that gets no quorum tries one of those next, picked at random, so a witness that lies only delays it. What it publishes is unchanged.

**Test.** `log.TestADeputyIsHeededByWitnessesThatKnowOnlyARetiredKey`.

**Costs, and what is left.** A try that gets no quorum fetches a parcel from each witness, for up to 3 s. If no witness that keeps entries is up, the fault remains.
