# Files added to a measured folder were never noticed

**Found by** an independent test of the node and its connectors, by a model. Script: `measured-folder-grows`.

**How it showed.** A file was added to a listed folder, and a link there pointed at it. The server read it at once, and still answered under the approved measurement 80 s later.

**Cause.** The whole folder is bound into the sandbox, but the check looked only at the real files of the launch, and skipped folders' times.

**Fix.** The walk that makes the digest notes every folder and link too, before it lists or follows them. A folder's times move with any entry that is added, removed or replaced.

**Test.** `platform.TestAnyChangeToAMeasuredFolderIsNoticed`.
