# Seats that moved to a new pool kept their old pool's release

**Found by** an independent test, by a model, of [an earlier fix](dropped-pool-keeps-its-release.md).

**How it showed.** One approval took three seats from a pool and made a new pool of them, which listed their old release and then a newer one. `status` named the newer, and the old one answered 20 of 20 questions.

**Cause.** The seats joined the pool before it had a release. It then gave its first release only to seats that had none.

**Fix.** A pool's seats join it again when it gets its first release.

**Test.** `plan.TestSeatsGetTheReleaseOfThePoolThatIsMadeForThem`, which failed before.
