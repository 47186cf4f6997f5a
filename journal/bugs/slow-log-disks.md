# With syncs of 3 s the log elected nobody

**Found by** the project's own fault runs. A model's scripts showed it on real processes. Scripts: `known-J26-slow-log-disks`, `known-j26-slow-log-disks`.

**Cause.** Time-outs stretched at most five-fold, so a candidate waited 2 to 3.5 s. A vote took 6 s: the candidate's sync, and then the voter's.

**Fix.** Replicas tell each other how long their writes take, and each paces itself by the quickest majority in reach (`log/pace.go`). Requests for votes and entries now leave while their sender writes, as in section 10.2.1 of Ongaro's thesis.

Stretching by a replica's own disk alone was dropped on paper. Beside two slow voters, one prompt candidate would have gone on starting new elections before either could answer. And a lone slow leader must still be replaced at once.

| With syncs of 3 s, after the leader restarts | A controller answers | An order is logged |
|---|---|---|
| Before | Not in 90 s | Not in 60 s |
| With the majority's pace alone | After 55 s | Not in 60 s |
| And with requests sent early | After 22 s | After 44 s |

Each is one run, on a busy machine.

**Tests.** `log.TestThePaceFollowsTheQuickestMajorityOfDisks`. The consensus simulation sends requests before the write, which a power cut may lose. It still catches answers that leave early.

**What is left.** The pace stops growing at syncs of 10 s. Replicas of `04e153e` count as prompt.
