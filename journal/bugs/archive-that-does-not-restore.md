# The archive reported success, and did not restore

**Found by** an independent test of the operator's tools, by a model. Script: `archive-sticks-to-cut-off-replica`.

**How it showed.** With the first replica's zone cut off, the archive exited 0 with 5 of 9 entries, and `log restore` then refused for good.

**Cause.** It read one replica, changed only on an error, and ignored `Blindlot-Stale`.

It shares one mistake with the entries below: success meant "no error this time", and not "I hold what the log holds".

**Fix.** One follower for each replica. `--once` and `/readyz` share one test: within 5 s, the archive held all that a majority had while those heard a leader.

**Wrong guess.** Heeding `Blindlot-Stale` on one replica looked enough. But a leader that is cut off does not know it for up to 2 s, and a binary is only promised to be on a majority. Hence the majority.

**Tests.** `controller.TestOneRunOfTheArchiveTrustsNoReplicaThatIsCutOff`.

**Costs.** The archive holds a long poll on each replica in place of one. `--once` fails while the log has no leader, though it still copies what it can reach.

**See also** [archive-stops-at-tls-rotation](archive-stops-at-tls-rotation.md), [archive-of-another-log](archive-of-another-log.md), [archive-never-checks-itself](archive-never-checks-itself.md), [archive-waits-for-binary](archive-waits-for-binary.md).
