# A digest key that was lost with the desk stopped all tokens for good

**Found by** an independent test of [the fixes for digest keys](digest-key-retired-in-use.md), by a model. Those fixes made the dead end.

**How it showed.** The desk was lost after `provision activate`, before an epoch had opened under key 1. From the backup, `rotate` made another key 1, which replaced the first on every machine. The log then bound its epochs to the first. 0 of 60 tokens were accepted, and no command mended it.

**Cause.** `rotate` saw only open epochs, and not the key that the log was set to use. A binding goes by key ID and is inherited, and nothing led to a higher ID.

**Fix.**
- The leader logs the check value of its configured key at once, so `rotate` refuses. It accepts the key's file from a machine in place of a newer backup.
- `activate` asks the fleet. If the log's latest key is not the desk's, it makes one with a higher ID. This covers a log that had not yet told of its key, and a key that no machine has.

Binding each epoch to a check value of its own would also do. It was not tried, since a leader of `04e153e` would not carry such bindings forward.

**Tests.** `provision.TestADeskThatLostTheNewDigestKeyHasAWayOn`, `controller.TestTheNextDigestKeyIsLoggedBeforeAnEpochHangsOnIt`.

**Costs.** `activate` needs a relay in reach. Epochs that were opened under a key that is truly lost still accept nothing.
