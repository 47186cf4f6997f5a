# Honest overload raises the steering alarm

**Found by** the project's own list of known limits. An independent test of the phone's guards, by a model, showed it. **The fix was undone.** Script: `known-j19-overload-raises-alarm`.

**How it showed.** With six nodes at four times their capacity, over 40% of calls ended in `steering-suspected`.

**Cause.** The alarm replaced the code of every failure, `busy` too.

**The attempt.** `busy` cannot be told from a lie, so it must still count and space draws. Only the code changes:
it stays `busy`, the error also wraps `steering-suspected`, and `Status` shows the alarm. Going by the last failure alone was tried first, and still left 154 of 1,176 calls with the accusation, since a question that queues until its deadline is `unavailable`. So one `busy` among the last 8 is enough.
Not counting `busy` was dropped, since an attacker would say nothing else.

**Why it was undone.** A review of the promises, by a model, found that it let the attacker choose the code: one `busy` in every eight failures hid the alarm from the proxy's callers, from Kotlin and from any app that goes by the code.
A phone sees the same replies from full nodes as from a gateway that says that they are full, so it must give both the same code. `steering-suspected` is the safer, as it was in `04e153e`.
Its advice, to wait and ask again in the same words, is right for both, and its error wraps `busy`.

**Test.** `TestOverloadAfterTheDrawIsAFailureLikeAnyOther`, which has its old expectations back. `TestKnownIssueHonestOverloadRaisesTheAlarm` is expected to fail.

**Cost.** In a deep overload a device's calls end in `steering-suspected`, though nobody steers.
