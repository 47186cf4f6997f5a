# A change of TLS authority cut off nodes of the first release

**Found by** an independent test of the release, by a model.

**How it showed.** After the manual's steps and a restart of the gateways, every question failed while every server said `ready`.

**Cause.** During the change an authority's file holds two certificates. The platform passed it on whole, and a `65151fa` node reads only the first.

**Fix.** Each certificate is an entry of its own. Such a node reads them only at its start, which the procedure's restart of the platforms provides.

**Test.** `platform.TestANodeGetsEachAuthorityByItself`.

**The first fix broke more than it mended.** It made an entry of every PEM block, also of the list of removed machines. So once any machine had been replaced, no node could start.
Its own test and script had no such list, and nor had the tests that were picked to run with it. `deploy.TestGuide` failed in the first full run of CI, 4 times of 4.
Each entry now keeps that list (`platform.TestEachAuthorityKeepsTheListOfRemovedMachines`).
