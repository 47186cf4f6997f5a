# The drill took a sound second seal for an unverified one

**Found by** an independent test, by a model. One overloaded run of the drill, with rollouts and a crashed and a frozen relay, ended with `P1_unverified_seals: 2`. Only that count was kept, and four more runs counted none.

**Cause.** One sequence gives that count with no fault of the phone's:

1. The old node opens a question, and the relay dies before any reply.
2. A rollout restarts the seat.
3. The phone, which cannot know that its token was spent, verifies the new bundle and seals again with the same token.

The checker matched the old node's note to the *last* attempt with that seat and token, and so reported that the old release had opened a seal to the new one.

The real client, relay, gateway and node play that sequence on the test bed, and the old checker miscounts its record. The run had every ingredient, and its generator ran seconds late. Its record is gone, so that this is what happened there is likely, and not proved.

**Fix.** A node's note names the key that opened the question, and the checker matches by that too. It is stricter than before: a question that is opened with a key which its phone did not verify now counts, even on the right release.

**What reading ruled out.** A call does one thing at a time, so its recipient cannot change between a seal and the report of it. A view is reported in the same step that stores it.

**Tests.** `TestAQuestionThatARolloutOvertakesIsSealedAgainWithTheSameToken` in `phone/scenario`, and three stories in `drill/check`: the sound one, and two that must count.
