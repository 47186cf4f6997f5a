# Once a machine had been replaced, no node could start

**Found by** the first full run of CI after the fix of [tls-rotation-strands-old-nodes](tls-rotation-strands-old-nodes.md), which had caused it.

**How it showed.** `deploy.TestGuide` failed 4 times of 4.

**Cause.** That fix made an entry of every PEM block, also of the list of removed machines. Its own test and script had no such list, and nor had the tests that were picked to run with it.

**Fix.** Each entry keeps that list.

**Test.** `platform.TestEachAuthorityKeepsTheListOfRemovedMachines`.
