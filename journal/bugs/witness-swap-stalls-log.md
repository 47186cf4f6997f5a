# Replacing a witness stops the log while two others are down

**Found by** an independent test of the fixes to the log, by a model. Script: `witness-swap-stalls-log`.

**How it showed.** `trust-root publish` hung, and phones got `stale-log`. `9d870d3` was not affected.

**Cause.** Replicas now drop the old witness as soon as their folder comes, and still need the old root's six.

Asking the old witness for longer was not enough: the other witnesses drop it as a peer at the same moment, and refuse its deposits, so it could not have cosigned.

**Fix.** A replica keeps a removed witness as a former one, which is no part of its own quorum, and asks it while the trust root names it. A witness takes the deposits of the peers that it last removed.
And the checkpoint that logs a trust root is held to that root, which is the one that phones will hold it to, and no longer to the one before.

**Tests.** `log.TestARemovedWitnessIsAskedUntilReadersDropIt` and `witness.TestARemovedPeerCanStillCosign`.

Both remembered only until they restarted, which was [fixed later](restart-forgets-former-witness.md).
