# `key rotate --stolen` did nothing if the key rotated while it waited

**Found by** an independent test of the ledger, by a model. Script: `stolen-ignored-when-key-is-due`.

**How it showed.** With the token key overdue, the command printed "The next token key is in use" and exited 0. That key and 13 of the 14 coming ones were on the stolen disk.

**Cause.** An order counted as done once any later epoch was in use. The schedule needs one new key and the order 15, so the schedule won. Machines also answered an order for new keys
with any unlogged candidates that they held, and the stolen disk could hold those too.

**Fix.** An order about stolen keys ignores the epoch. It has a random ID, and is done only when the leader has committed that ID. It starts a new series of candidates, and
a machine offers again only keys that it made itself for the same series.

**Not chosen.** Sending the highest listed epoch. The gateways have one coming key, so with short lives the schedule passes that epoch while the command waits.

**Tests.** `controller.TestStolenKeysGoThoughTheScheduleRotatesWhileTheOrderWaits`, `keys.TestKeysThatWereMadeBeforeATheftAreNotOfferedAfterIt`.

**Costs.** A new leader makes new candidates. If the acknowledgement is lost with the leader, the next one discards the coming keys once more.
