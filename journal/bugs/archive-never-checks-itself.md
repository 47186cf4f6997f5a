# An archive with a flipped bit was called whole

**Found by** an independent test of the operator's tools, by a model. Script: `archive-never-checks-itself`.

**How it showed.** With one bit flipped in a full tile the archive exited 0, and `log restore` refused it.

**Cause.** It never read a tile back.

**Fix.** `Archive.Take` checks and mends every tile at the start and every 6 hours, and does so at once when `head` is not what it wrote.

**Found on the way.** A running archive whose folder was deleted went on writing only `head`. An interrupted `--once` exited 0. A rotten binary that no replica listed stayed, and a restore refused it.

**Test.** `log.TestAnArchiveMendsItself`.

**Cost.** `--once` reads every tile.
