# A hung disk froze a ledger replica's health port

**Found by** an independent test of the ledger, by a model. Script: `hung-ledger-disk-freezes-readyz`.

**How it showed.** With its disk hung, a replica answered none of 20 probes of `/readyz`, nor `/healthz` or `/metrics`, and so looked like a dead machine.

**Cause.** Small commits were written and synced by raw system calls on the process's only processor, so nothing else ran until they returned.

**Fix.** The journal uses ordinary calls. A second processor would not do, since the collector stops every goroutine and then waits for the raw call. Nor would leaving the raw calls after a slow write, since the first hang may come with no warning.

**Test.** It was shown on real processes, with a FUSE disk that hangs. `ledger.TestAHungDiskLeavesTheHealthPortAnswering` makes the real sync hang in a child process, by a seccomp filter that nobody answers.

**Costs, and what is left.** [An earlier measurement](../ledger-at-size.md) found that raw calls for the write, the sync and the pause saved a quarter of a replica's CPU. The pause keeps its raw call. The cost has not been measured again.
