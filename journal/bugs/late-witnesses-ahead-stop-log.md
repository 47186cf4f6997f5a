# Two witnesses on a dead branch stranded each one that restarted

**Found by** an independent test of the fixes to the log, by a model. Script: `late-witnesses-ahead-stop-log`.

**How it showed.** Two witnesses cosigned an entry and went down, and the two log disks that held it were lost. The log went on without them. After three other witnesses had restarted no order passed, and all seven said `ready`.

**Cause.** A starting witness was bound by every peer's head, also one on a branch that it had long passed.

**Fix.** It ignores a peer's head that is smaller than its own deposit. Such a head is a prefix of that, or conflicts with what binds it anyway, so it protects nothing.

**Test.** `witness.TestPeersOnADeadBranchStrandNoWitnessThatRestarts`.

**What is left.** The two stay on their branch until they are emptied, as `docs/operations/witness.md` says, and a new witness can still learn it from them. No log can know of entries whose every holder is down.
