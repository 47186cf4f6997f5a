# A change of TLS authority cut off nodes of the first release

**Found by** an independent test of the release, by a model.

**How it showed.** After the manual's steps and a restart of the gateways, every question failed while every server said `ready`.

**Cause.** During the change an authority's file holds two certificates. The platform passed it on whole, and a `65151fa` node reads only the first.

**Fix.** Each certificate is an entry of its own. Such a node reads them only at its start, which the procedure's restart of the platforms provides.

**Test.** `platform.TestANodeGetsEachAuthorityByItself`.

**See also** [split-authorities-stop-nodes](split-authorities-stop-nodes.md).
