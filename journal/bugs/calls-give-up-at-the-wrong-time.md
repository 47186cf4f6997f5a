# Calls gave up too early, or blamed the user's network

**Found by** an independent test, by a model. Scripts: `dead-dials-end-call-at-13-s`, `dead-relays-are-called-offline`, `busy-storage-fails-named-question`, `named-retry-stays-in-lost-region`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a handover, 15 of 80 calls with no deadline gave up at 13 to 15 s | Dials from the old address timed out, and started the 3 s for lasting faults | The failure of a request that was already doubted starts them only if it found no route | The last story of `question/testdata/dead.txt` |
| With all relays killed, users were told to check their connection | "Connection refused" passed for `offline` | It is `unavailable` | `scenario.TestRelaysThatRefuseConnectionsAreNotCalledOffline` |
| A named question with 60 s failed after 10, while a neighbour held the storage's lock | The look-up had its own limit | It has the call's | `scenario.TestANamedQuestionWaitsForTheStorageAsLongAsAnyOther` |
| With deadlines of 5 s, 6 of 6 recalls stayed in a lost region | Each waited afresh for its answer | In a lost region, a call that has too little time for that wait waits half of its time | `scenario.TestARecallWithAShortDeadlineLeavesALostRegion` |
