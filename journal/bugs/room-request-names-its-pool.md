# A request for room told the gateway its question's pool

**Found by** a comparison of the threat model with the last release's, by a model. No release had it.

**How it showed.** By reading. The [fix for full pools](one-pool-shuts-out-the-others.md) had a question name its pool before its draw, so the threat model needed a new exception.

**Cause.** The gateway was asked about one pool, though it can as well answer for all.

**Fix.** The request is empty, and the same for every question. The reply has a byte for each pool, and the phone reads its own.

A gateway could still refuse one pool and watch who goes on. It gains nothing by that, since a question that goes on names its seat.
A relay cannot read or choose the reply. It sees that a question got no answer, as it did when a full node refused one.

**Tests.** `world.TestARequestForRoomDoesNotShowItsPool`. The tests of full and dead pools are unchanged.

**Cost.** A gateway no longer knows whom it turns away. It counts each reply with a full pool as `busy`, so in one pool's shortage that count includes other pools' questions.
