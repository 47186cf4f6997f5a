# A part went to a seat's next node, while the former waited for it

**How we knew.** The first whole run of `long-chats.json` at `one_machine` failed 9 of 797,590 questions, all during its rollout. Six had resumed once a second for up to 30 s,
and two later turns paid a redraw. At `small` the same rollout had failed none: the window is one round trip of a phone, once for each seat.

**Cause.** A node admits an envelope, and waits for its part or for a history that it has dropped. It then hands its seat over. Gateways send resumes to both of a seat's nodes, but sent parts only to the present one.
So the phone heard `part-missing` from the former node however often it uploaded. A new envelope did not help, since the next node rightly starts no question that the former holds. After 30 s the former gave up, which a phone takes for a failed engine.
Before nodes overlapped this could not happen, since a node left its seat only when it had no open question.

| Option | Against it |
|---|---|
| Send each part to both nodes | Doubles the upload's memory and needs credit from two streams |
| The former node drops its waiting questions when it leaves | Each costs its user a second token, and a part that is half uploaded is thrown away |
| **The former node tells gateways which parts it waits for** (chosen) | One more flag in the node's state. The marks take the place of the bundle, so an older gateway reads past them |

`TestAPartReachesTheNodeThatHasHandedOverItsSeat` failed before the fix, both before the next node is up and beside it.

**The other three failures** were light phones with histories of about 900 KB. Our first guess, a deadlock at one size of padding, was wrong: with uploads of 0.4 to 1.1 MB on an overloaded machine, four runs failed 23, 0, 5 and 0 of about 815 questions, at many sizes.
All twelve that the first report lists were light phones. One that we traced had a congestion window of 24 KB, and had sent 700 KB in 15 s. Why a starved light phone sees such losses is not traced.
