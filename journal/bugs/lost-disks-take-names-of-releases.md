# A reclaim or a restore forgot the name of every release

**Found by** the project's own list of known issues.

**How it showed.** After two of the log's disks were lost, or after `log restore`, `status` showed no release's name. That was so even if the surviving replica had held the names for months.

**Cause.** The controller's state is rebuilt from public entries, and a name is private. The survivor's state was thrown away whole, since its orders may be out of date. An archive held no names.

**Fix.** A name is only a label, so an old one does no harm. A reclaim keeps the names in the leader's own state. `log archive` stores them in the file `names`, and a restore reads that.

**Tests.** `e2e.TestABinaryThatTwoDisksLoseIsNamedAndComesBackFromTheArchive` and `TestALogThatLostEveryDiskIsRestoredFromItsArchive` now check the name.

**What is left.** A name that only the lost disks held: [see why](../lost-data-that-stays.md). A running archive is up to 5 s behind, and does not give names back after a reclaim.
