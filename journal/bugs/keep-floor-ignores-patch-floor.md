# `--keep-floor` ignored a new patch floor

**Found by** an independent test, by a model. Script: `keep-floor-ignores-patch-floor`.

**How it showed.** An approval raised the patch floor `--despite` three of six seats. `approval publish --keep-floor` said "from 6 to 6" and exited 0, and three seats served under a floor of four.

**Cause.** The controller knew nothing of any seat's hardware.

**Fix.** A heartbeat carries the image, product and patch level of the chip's last report, and an approval's effect leaves out the seats that fail its terms. Naming the seats in the proposal would have been simpler, but days can pass before that is published. A platform of an earlier release sends none of this, and its seats still count.

**Test.** `e2e.TestAFleetOfChipsIsEnrolledPatchedAndAudited`.
