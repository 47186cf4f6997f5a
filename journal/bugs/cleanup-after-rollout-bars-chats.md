# Dropping the old release after a rollout barred open chats from their seats

**Found by** an independent check of clients' records under load, by a model. Script: `cleanup-after-rollout-bars-chats`.

**How it showed.** A rollout ended, and the old release was revoked and dropped from the approval, as the manual advises. Of 12 open chats, 4 paid to move and 8 failed, with every seat live.

**Cause.** A chat followed its seat only to a release that was later in the approval. Its own was no longer there, so nothing was later.

**Fix.** A dropped release counts as earlier than every approved one. Only the app team can drop one, and a release that few seats run is [charged](seat-moved-to-later-release.md) as before.

**Tests.** `TestAChatKeepsItsSeatWhenTheOldReleaseIsDroppedAfterARollout`. `view.TestAQuestionFollowsOnlyForward` asserted the old rule, and now asserts that an unapproved release is still not followed.
