# A `touch` hid a write to the weights

**Found by** a model, reading the journal. `68e117b` noticed such a write.

**How it showed.** A file was written through a mapping, and the write undone. In 13 of 18 combinations of file system, mapping and later `touch` or link, the platform saw nothing.
Nor did it see a listed link, or a folder above, that was moved and put back. A sandbox that starts in between keeps the other files for good.

**Cause.** The platform excused a moved time if it found a harmless cause, and one cause does not rule out another. It watched only the last name of each path.

**Fix.** Every write needs the file open for writing. inotify reports each such writer once it has closed and unmapped the file, and until then Linux grants no lease. Either ends the node.
A moved time is excused only if both could be asked, and both say no. So nothing is hashed twice, and the fingerprints of files in memory are gone. Each name on a path is watched.

**Cost.** `touch` ends the node. So does a new link or mode, if the platform's user does not own the file, or it lies on an overlay or a network. A file in memory that it does not own is refused.

**Test.** `platform.TestNothingHidesAWriteThroughAMapping` and `TestAnyChangeToAMeasuredFolderIsNoticed`.
