# Unnamed chats give a seat more than its share, and some retries a free draw

**Found by** independent tests of named chats and of the phone's guards, by a model. **It is not fixed.**

**How it showed.** Three seats of 12 that broke off identical openings read 38 of 40 second turns. In four narrower cases a chat changes seats or draws again.

**Cause.** Without a name, a retry and another chat can send the same bytes.

**Attempt.** Four other rules were built and run. [Each broke another promise, and every rule must](../unnamed-chats.md).

**Tests.** `scenario.TestKnownIssueAVictimsFewLaterTurnsGoToSeatsThatBreakOffOpenings` is expected to fail. The tests beside it stop a cure that draws or pays.
