# After the log's key was rotated, the monitor refused a proof of a fork

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A phone was held on a fork, and the log's key was then rotated, which is the manual's answer to a theft. The monitor called the phone's evidence `malformed`, kept nothing, and stayed clean.

**Cause.** Checkpoints that are handed in were checked against the trust root in force alone, though `monitor evidence` knew the whole lineage.

**Fix.** Both use one lineage. A retired key counts only with a quorum of its root's witnesses, so that a thief of an old key cannot raise a lasting alert alone.

**Test.** `monitor.TestEveryForkBecomesEvidence`, "under a retired key".

**Cost.** None.
