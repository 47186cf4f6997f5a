# A slow upload outlasted its node's patience

**Found by** a simulation of a relay that keeps an upload until it is whole, written by a model.

**How it showed.** A photo that took over 30 s to upload failed, or went up twice.

**Cause.** The node saw nothing of the part, and gave the question up after 30 s though the phone kept resuming. The phone, for its part, gave up a minute after its last chunk.

**Fix.** The node gives up after 30 s with neither an upload nor a resume, or after ten minutes in all. While its upload moves, the phone takes the node's `part-missing` as progress.

**Test.** `scenario.TestASlowUploadPassesARelayThatBuffersIt`, which was a known issue's, and now has an upload of 150 s too. `gateway.TestAQuestionNeedsNoReaderWhileItsPartArrives` holds the node to both sides of the 30 s.

**Cost.** A question whose phone vanishes in mid-upload stays for 30 s, where it stayed for 8. It holds no slot, but a stopping node waits for it. [A queue of 5 s](photo-behind-a-5-s-queue.md) still fails large questions.
