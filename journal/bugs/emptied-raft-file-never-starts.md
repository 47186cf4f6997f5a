# A log replica whose file went back while it ran never started again

**Found by** an independent check of clients' records under faults, by a model. Script: `emptied-raft-file-never-starts`.

**How it showed.** A replica's `raft` file was emptied, or an old copy was written over it, while the replica ran. It stayed ready, and then exited at every start: 514 times in one run.
A second replica's power cut then stopped the log, and 687 calls failed as `stale-log`. Nothing was lost.

**Cause.** `Write` appended without noticing that the file had shrunk. The next start found a sound record in the header's place, or behind a gap, and took it for another release's file.

**Fix.** `Write` first compares the file's size with what it wrote. If they differ the replica stops, and starts again as the old or empty disk that it is.
Counting such records as damage was weighed and dropped: the replica would still have acknowledged changes that it could not read back.

**What is left.** A file that is already in this state must be removed by hand.

**Later.** The file could still shrink between that check and the write. A record is now written at its own offset, so the gap reads as zeros, and the file opens as an old disk: `wal.TestAFileThatShrinksDuringAWriteOpensAgain`.

**Test.** `wal.TestAFileThatGoesBackWhileOpenTakesNoWriteAndOpensAgain`.

**Cost.** One `fstat` before each synced write. It was not measured.
