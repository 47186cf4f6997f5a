# The steering alarm came late for some failures, and accused honest overload

**Found by** an independent test of the phone's guards, by a model. The false accusation was a known limit.

**How it showed.** Relays that answered 511, closed the connection or sent only heartbeats needed 41 failures to raise the alarm, in place of 8. With six nodes at four times their capacity, over 40% of calls ended in `steering-suspected`.

**Cause.** A failure counted only if a relay had given a reply that was not taken for a captive portal's. And the alarm replaced the code of every failure, `busy` too.

**Fix.** Any sign of life counts, since TLS has shown who gives it. `busy` cannot be told from a lie, so it must still count and space draws. Only the code changes:
it stays `busy`, the error also wraps `steering-suspected`, and `Status` shows the alarm. Going by the last failure alone was tried first, and still left 154 of 1,176 calls with the accusation, since a question that queues until its deadline is `unavailable`. So one `busy` among the last 8 is enough.
Not counting `busy` was dropped, since an attacker would say nothing else.

**That half was undone.** A review of the promises, by a model, found that it let the attacker choose the code: one `busy` in every eight failures hid the alarm from the proxy's callers, from Kotlin and from any app that goes by the code.
A phone sees the same replies from full nodes as from a gateway that says that they are full, so it must give both the same code. `steering-suspected` is the safer, as it was in `04e153e`.
Its advice, to wait and ask again in the same words, is right for both, and its error wraps `busy`.

**Tests.** `TestEightFailuresRaiseTheAlarmHoweverARelayEndsThem`, and `TestOverloadAfterTheDrawIsAFailureLikeAnyOther`, which has its old expectations back. `TestKnownIssueHonestOverloadRaisesTheAlarm` is expected to fail.

**Costs.** In a deep overload a device's calls end in `steering-suspected`, though nobody steers.
