# A failed `up` marked a production trust root as development

**Found by** an independent test of the operator's tools, by a model. Script: `up-marks-production-root`.

**How it showed.** `blindlot up --dir D`, by mistake in the app team's folder, exited 1. It had already marked `device.json` and the first trust root, and the next monthly run spread the mark, which waives confinement.

**Cause.** `up` took any folder with a `topology.json` for a development cluster of the first release, which left its roots unmarked.

**Fix.** It marks only a folder that is a development one by its topology, its root or its content, and refuses any other before it changes a file.

**Test.** `provision.TestAProductionFolderIsNeverMarkedAsDevelopment`.
