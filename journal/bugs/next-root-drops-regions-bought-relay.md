# A topology's proposal dropped a later region's bought relays and views

**Found by** an independent test, by a model.

**How it showed.** After a rotation of the log's key, the region was back on the topology's relays, with no `views`. The draft said only "changes log, extensions".

**Cause.** The proposal replaced the whole list of regions, though a topology cannot hold those entries.

**Fix.** Each region keeps its views and bought relays. The draft names each extension that changes.

**Tests.** `provision.TestAProposalKeepsALaterRegionsViewsAndBoughtRelays`.
