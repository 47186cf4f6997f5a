# One uncommitted entry defeats the reclaim

**Found by** an independent test of the fixes to the log, by a model. Script: `stale-tail-defeats-reclaim`.

**How it showed.** Two disks were lost, and the survivor held an uncommitted order. It signed a tree that the witnesses' does not extend, and the log stayed down with every replica `ready`.

**Cause.** `findLoss` looks for a continuation of the whole tree, and not of its last cosigned checkpoint.

Worse, a new leader signed its whole tree before it knew what the witnesses had seen, and so did a follower that was asked whether it could lead better.

**Fix.** One rule replaces the reclaim that ran beside the cosigning: a leader signs only the published checkpoint until a quorum has seen nothing that its tree lacks (`log/survey.go`).
The App starts only then, so its first append needs no gate of its own. If witnesses show another branch, the tail is given up, which the [new era](old-disk-after-reclaim.md) makes possible.

One more of the kind was found by reading, and is closed by the same rule.

A restarted witness that has heard a lagging peer names only the least of its heads in a 409, so it never looked ahead. The leader now takes a 409 at the published size for "has seen more".

**A design that was dropped.** To ask with `old 0` and read the size from the 409. It needs no proof, and misses the case above.

**Tests.** `log.TestATailThatTheLostDisksOverwroteIsNeverSigned`, with a tail that is shorter, as long, and longer and fills a bundle. `log.TestThreeOldDisksStopTheLog` used to append through the App, and now requires that no App leads.

**Costs.** One more round trip to the witnesses at each election, and two with a tail. A witness that hangs adds half a second.

**What is left.** Other witness software tells only a size. If a whole quorum runs it, a tail that is at least as long as the lost entries is still signed: [fork-signed-before-blind-witnesses](fork-signed-before-blind-witnesses.md).

**See also** [two-witnesses-ahead-fork-log](two-witnesses-ahead-fork-log.md).
