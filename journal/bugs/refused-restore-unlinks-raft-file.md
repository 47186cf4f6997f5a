# A refused restore took a running replica's Raft file from under it

**Found by** an independent test of the log under faults, by a model. Script: `refused-restore-unlinks-raft-file`.

**How it showed.** `log restore` was run on replicas that were still running, and refused: "already holds a log replica". Each then said `ready` and acknowledged orders into a deleted file.
A plain crash of the three lost four acknowledged entries from every disk. The witnesses gave those back, but an acknowledged rollout was gone.

**Cause.** Opening the Raft file writes it afresh and renames the copy into place, so that nothing is reported which only the page cache held. The restore opened it in order to see whether it was empty.
Every other user of a data folder takes the folder's lock first. This command read its config by hand, and took none.

**Fix.** It goes through `daemon.WithConfig`, like the servers and their `create` commands. A search for other readers of a server's config found none that opens the folder.

**Test.** `e2e.TestALogThatLostEveryDiskIsRestoredFromItsArchive` first tries a restore on a replica that runs.

**Cost.** None.
