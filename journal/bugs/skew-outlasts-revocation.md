# A revoked release read chats after 30 s, through a relay with a slow clock

**Found by** an independent test of clocks and networks, by a model.

**How it showed.** A relay that was 55 s slow and cut off from the log passed up to 8 of 60 turns to the revoked release, 40 s after the revocation.

**Cause.** The guard measured the cosignatures' age by the relay's wall clock alone.

**Fix.** The log or a quorum must also have vouched for the relay's view within 25 s, by its monotonic clock.

**Tests.** `relay.TestARelayThatHasNotHeardTheLogVouchesForNothing`.
