# A reclaim or a restore forgot the name of every release

**Found by** the project's own list of known issues.

**How it showed.** After two of the log's disks were lost, or after `log restore`, `status` showed no release's name. That was so even if the surviving replica had held the names for months.

**Cause.** The controller's state is rebuilt from public entries, and a name is private. The survivor's state was thrown away whole, since its orders may be out of date. An archive held no names.

**Fix.** A name is only a label, so an old one does no harm. A reclaim keeps the names in the leader's own state. `log archive` stores them in the file `names`, and a restore reads that.

**Tests.** `e2e.TestABinaryThatTwoDisksLoseIsNamedAndComesBackFromTheArchive` and `TestALogThatLostEveryDiskIsRestoredFromItsArchive` now check the name.

**Later.** A name that only the lost disks held was still gone. The order that names a release now logs a manifest, which holds the name sealed under a key of its own, since the log's key rotates and a digest key ends.
Only that one manifest holds it, so views are 100 bytes longer until the next. All names are padded to one size. A list of all names in every manifest was dropped on paper, at up to 2 KB a view.
`controller.TestTheLogAloneGivesBackTheNamesOfReleases` shows it. An operator who restores secrets from before that key gets a new one, and loses only labels.
