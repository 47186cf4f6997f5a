# An older app refused an honest log for good

**Found by** an independent test of the trust root's successors, by a model.

**How it showed.** Two programs shared a folder, one shipped with version 1 of the trust root and one with version 2. After version 3, the first refused
every question. An app whose update is rolled back meets the same.

**Cause.** The newer program stored only version 3. The older one applied that to version 1, and failed before it asked any relay.

**Fix.** A program whose root the stored successors do not reach starts from its own, and a relay sends it all of them. It still needs a proof from the stored
checkpoint, and refuses a view under an earlier root than the stored one. By reading, with no stored successor at all, it had accepted such a view.

**Tests.** `view.TestAnOlderAppFollowsTheRootFromANewerOnesMemory`.

**Cost.** None. No format changed.
