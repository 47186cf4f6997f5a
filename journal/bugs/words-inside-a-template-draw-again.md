# A user's words in the middle of an app's template marked no chat

**Found by** an independent test of [an earlier fix](edited-history-draws-again.md), by a model.

**How it showed.** A chat drew again if the user's words stood above a last line such as `Answer:`.

**Cause.** They were in no piece of the message that was marked.

**Fix.** That line is marked too.

**Test.** `draw.TestAChatIsKnownThoughTheAppEditsItsHistory`.
