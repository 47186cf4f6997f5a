# A turn gave up after 3 s because its view had once been too old

**Found by** an independent check of clients' records under faults, by a model. Script: `old-view-ends-turn-in-3s`.

**How it showed.** A chat's platform restarted, on a device with no redraw left. Three turns of four failed after 3.2 s as `stale-log`, with every relay and the log well.

**Cause.** The new node's bundle quoted a later checkpoint than the view. That is a lasting fault, which ends a call with no deadline after 3 s. The next view was good and had the seat out,
but nothing ended the run of lasting faults, so the wait for the seat was cut short.

**Fix.** The run ends when the bundle is admitted, when a view has the seat out, or when a gateway speaks of the seat. A new view alone does not end it, or a relay that stays behind would hold a call for 30 s.

**Test.** The last story of `question/testdata/views.txt`.

**Cost.** None.
