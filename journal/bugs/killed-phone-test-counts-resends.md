# The test of a killed phone took a resend for a second use

**Found by** our own test runs.

**How it showed.** `TestAsk/killed_at_random_moments` failed once in CI: a token "left the phone 2 times". 23 further runs passed. That run's messages were not kept, so its cause is inferred.

**Cause.** A call that hears nothing sends its own token again, as the protocol says. Holding one message for 4 s makes the test fail in that way.

**Fix.** The test notes which process sent each token, and fails if two did.

**Tests.** That test passes with the held message. It fails if the phone's old state is written back unnoticed, so that a later call sends an old token.
