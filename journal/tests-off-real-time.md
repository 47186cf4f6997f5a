# Moving four packages' tests onto the simulated clock

## The problem

The tests of the log, the ledger, the witnesses and the phone's transport ran real servers in real time. Those servers give up on a peer that waits too long for a processor,
so CI ran the four packages one at a time on cores of their own. They had still failed eight times.

## The options

| Option | Verdict |
|---|---|
| Rewrite them as stories on `testkit/fleet` | Not tried. They reach into their packages, plant broken disks and play hostile witnesses, so every assertion would have been written again |
| A simulated machine for each server | Not tried. The tests make their own faults with proxies and valves, and would gain nothing from it |
| One simulated machine in place of loopback | Chosen. It is `testkit/simhost`. Each harness changed in a few lines, and each test gained only a wrapper |

Files stay real. Sending, computing and syncing take no simulated time. No assertion or limit changed.

## The numbers

All runs had the race detector and four cores, which other runs shared. So the wall times are upper bounds, and CPU is the figure to compare.

| Package | Before: wall, CPU | After: wall, CPU | Runs after, all passed |
|---|---|---|---|
| `operator/log` | 241 s, 310 s | 112 s, 171 s | 10 |
| `operator/ledger` | 117 s, 75 s | 40 s, 54 s | 10 |
| `audit/witness` | 243 s, 303 s | 182 s, 273 s | 10, and 1 of the seeded simulations, which did not change |
| `phone/transport` | 7.6 s, 3.1 s | 1.0 s, 2.1 s | 30 |

The witnesses' time is nearly all in their seeded simulations. The gain is that none of the four needs cores of its own.

These stay on real sockets: the ledger's hung disk, three tests of the transport, and one new test for each of the other three packages.

## What went wrong

- **A dial escaped.** A test's proxy took its context from a server that had no simulated machine, and dialled the real loopback. Servers from `simhost` now pass the machine on.
  Ports are still claimed from the real system, so such a dial reaches nothing. A build whose real dialler panics on the simulated clock then found no other.
- **One test relied on slow syncs.** `TestAChangedDigestKeyAcceptsNothingTwice` spent 100 tokens, and expected two named replicas to refuse another key. A spend needs only two votes of three,
  and the third replica copies it later. With instant syncs it had copied none, so it rightly started, and the test waited for ever. The test now waits until both hold the spends.
- **A wrong guess:** that loopback needs a delay, or a loop of calls would stop the clock. None did.
- The ledger's valve held a `sync.RWMutex` while time passed, which stops a simulated clock. It has a `slow.Mutex`.

## The scripts of known issues

Two of seven became stories in `controller/scenario`. The cut zone fails 40 of 360 questions there, where real processes failed 44 of 344.
Four others need a browser, a second user, real processes or real CPU time. The photo behind a long queue needs a link with a rate and a queue, and was not tried.
