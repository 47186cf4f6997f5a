# One node's crash restarted its platform's other seats

**Found by** an independent test of the release, by a model.

**How it showed.** A seat was ordered onto a release that its platform had not got yet, and its node crashed. The platform's other seats restarted, with no drain.

**Cause.** The seat launched its old image, which did not match its order, so the platform checked that image's files again. That made a new `Image` value, and seats compared those by pointer.

**Fix.** A node stays if the new image has the same contents and its own measurement is the ordered one.

**Test.** `platform.TestAnImageThatWasOnlyCheckedAgainRestartsNoSoundNode`.
