# A gateway whose disk hung got no new key or address

**Found by** an independent check of clients' records under faults, by a model, which saw it once.

**How it showed.** The gateway stayed fit, and after two rotations answered nothing.

**Cause.** One goroutine both fetched keys and stored them, and another both fetched seats' addresses and stored them. Issuers have the same ring of keys.

**Fix.** Each store has a goroutine of its own. A gateway needs nothing from its disk while it runs, so it stays in use and works. It still counts as a key's holder only once it has stored the key.

**Tests.** `keys.TestAMachineWhoseDiskHangsStillGetsNewKeys` and `gateway.TestTheDirectoryFollowsSeatsWithoutWaitingForItsDisk`.

**What is left.** Ended keys stay on such a disk until it works again. No program can change a disk that takes no write.
Wrapping the keys would help only if the wrapping key lay elsewhere and could be erased. In memory alone, it would not outlive the restart that the disk is there for. On the peers, it would leave a fleet that restarts together with the same problem, for the wrapping key.
