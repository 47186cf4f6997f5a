# An archive that had lost its `head` file was taken for no archive

**Found by** an independent test, by a model.

**How it showed.** `log restore` said that the folder "holds no archive", though it had every full tile. With an empty `head` the same folder restored whole.

**Cause.** A missing `head` meant a new archive, which is right for `log archive` and wrong for a restore.

**Fix.** A restore takes a folder with a first bundle and no `head` for one whose head is damaged, and so gets the rest from the witnesses. A folder with neither is still refused, since that is likelier a wrong path.

**Test.** A case of `log.TestARestoreTakesFromTheWitnessesWhatHasRottedInTheArchive`.
