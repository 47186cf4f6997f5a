# Answers broke under load with no fault

**Found by** [the comparison of CPU](../where-the-cpu-goes.md), by a model: three answers were interrupted in three runs of `mobile:4000:200:30`.

**How it was traced.** The same cut ran on three shared cores, at 380 to 520 questions a second, with 15 to 30% of links pausing for 5 to 6 s. A patched build logged each failed question's events by both the phone's clock and the real one.

| Real clients | Cut by their deadline | Lost as `not-held` or the like | Of all those, by real clients |
|---|---|---|---|
| 5% | 647 | 16 | 0 |
| 30% | 38 | 1 | 0 |

**Cause.** It lay in the drill. A light phone's clock stands still while its process is short of CPU, and here ran at a third of real time. Its resumes then came 3 s apart, and nodes logged that they had had no reader for 8 s.
By the phone's own clock the same events looked like a node that gave up after 4 s, and like a call that hung for 20 s. Both were wrong guesses.

Relays had a part: they refuse a QUIC hello that has waited over 400 ms, even a resume's. Such a refusal for overload came before 11 of those 17 losses.

**Fix.** Once its answer has begun, a light phone waits no longer in real time than it meant to, or a second. The phones that a starved generator admits late can still meet their deadlines in mid-answer.

**Test.** `light.TestAStarvedPhoneKeepsItsNodesTimeInMidAnswer`. Three further runs at 450 questions a second lost no answer. Deadlines cut 66, 14 and 417, all of light phones.

**Not shown.** The first three runs kept no such trace, so that they had this cause is an inference. Late cancels in an upgrade were not traced.
