# One trust root with no source of views ended installed apps for good

**Found by** an independent test of the clients, by a model. Script: `root-without-views-ends-phones`.

**How it showed.** A successor named only a bought relay, and left out `extensions.views`. `draft`, `sign` and `publish` exited 0, and each phone's first question was answered, so a quick trial passed.
After that 4 of 4 phones said `invalid-config`, also once a mended version had been logged.

**Cause.** A phone learns of successors from views. It stored the one that left it nowhere to ask. Only the phone checked for that, when it was too late.

**Fix.** The phone's check is now the root's own, `CheckViews`, and both `draft` and the controller refuse such a version.
It is not in `Validate`: servers read every logged version through that, so one that an earlier release had logged would stop them all.
A phone that has already stored such a version still needs an update of its app. Asking the servers of an earlier version would show them a phone that the app team has told to leave them.

**Test.** A case of `trustroot`'s test of what `Draft` refuses. Its test of proposals had drafted such a root by accident, and now names a full relay too.

**Cost.** None.
