# Weights that were written through a mapping were served under the approved measurement

**Found by** an independent test of the fix for [files that change](file-changes-during-launch.md), by a model. Script: `mapped-write-changes-weights`.

**How it showed.** A tool edited the weights on a tmpfs in place. 75 s later the node gave other answers under the same measurement.

**Cause.** The platform compared only identity, size and times. Linux dates a mapped write only when it makes a clean page dirty. A tmpfs has no clean pages, and on a disk a page that was dirty before the launch stays writable until it is written back.

**Fix.** Before each look at a file on a disk, the platform has its pages written back, so that the next write is dated. A file in memory is read again at each check, for a fingerprint under a secret seed. The checks have their own goroutine: in the first version a long one kept the platform from telling a node that its server had been killed.
A lease was not chosen, since it needs the file's owner, nor inotify, which tells of a mapping only when it is closed. A sealed copy would double the memory that the weights take.

**Cost.** Each seat reads its files on a tmpfs twice a minute, and before each quote. A write there that is undone between two checks is still not seen, nor is one by another machine to a network's file system before that reports it.

**Test.** `platform.TestAWriteThroughAMappingIsNoticed`, on a tmpfs and on the temporary folder's disk.
