# The tests on four cores, without root

`make test` was run four times from a clone outside the project's folder, as an unprivileged user, pinned to 4 cores of a busy 32-vCPU guest.

| Commit | The four cores | Took | Failed, besides lint and vet findings that were then fixed |
|---|---|---|---|
| 327b22e | Shared with builds and other tests | 15 min | Two tests in `hop`, one in `e2e` |
| 5d80865 | Shared with load runs; stalls of seconds | 17.5 min | One in `hop`, two in `log`, one in `e2e/broken` |
| d3e2cf7 | Reserved; 24 packages' results cached | 9.4 min | None |
| db35d7f | Reserved, but for 3.5 minutes of the interop tests; nothing cached | 10.4 min | None |

A fifth run, of `9207f70` on 20 cores with empty caches, passed whole in 8 minutes. Nothing needed root or the workloads' folder. No failure was a wrong answer.

- **Live peers were taken for dead.** A relay gave up on a slow gateway and sent the request again, so a fresh token came back `token-spent`; a gateway refused
  a bundle because a pong was late. The first did not recur once patience began stretched, and the second neither.
- **Still possible when starved:** a 32 MiB question under the race detector got `seat-unavailable` in both shared runs. Which limit fired is not known.
- **The log's tests** ran out of time while the whole process stalled. One reported a "malformed entry bundle": its helper ignored read errors, so a cut reply would look whole. It no longer does.
- **The broken build "one witness is enough" went uncaught once.** From the code, the likely cause is that its fork fools only phones that have not seen the last entry, so the release must be logged within 2 s. That was not confirmed, and the test is unchanged.

An earlier starved run had two `ledger-unavailable` failures. They did not come back in these runs, nor in 11 more of those two tests beside a running suite, so their cause
is not known. One candidate is that a ledger client gives up on a replica after a second, even when the shard has no quorum without it.

A test that panics leaves its cluster running.
