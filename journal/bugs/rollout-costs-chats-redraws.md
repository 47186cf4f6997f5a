# A rollout cost open chats their redraws, and then failed their turns

**Found by** an independent test of the whole system under load, by a model. Script: `rollout-costs-chats-redraws`.

**How it showed.** With a model that loads in 40 s, the first seat of an ordinary rollout cost one proxy all four redraws, and six turns failed.

**Cause.** A drain covers draws, and a chat lasts an hour. The manifest showed a planned restart as it shows a lost machine, so a later turn paid to move at once.

**Fix.** The manifest lists the seats that a rollout is restarting, in an extension that older phones skip. A later turn waits for such a seat, for the two minutes that a rollout gives it.
The mark permits nothing, so a hostile operator gains only a delay, which it could cause anyway. A call with a deadline waits for half of its time, and then pays as before.

**A wrong guess.** The first version had no mark, and took a seat that was out with a later release for a restarting one. A manifest gives no release for a seat that is out.

**Tests.** `TestATurnWaitsForItsSeatsPlannedRestart`, `TestATurnWithADeadlineLeavesASlowRestartInTime` and `plan.TestTheManifestMarksASeatForAllOfItsPlannedRestart`.

**Costs.** Such a turn waits as long as the model takes to load, where it used to be answered at once elsewhere.
If the release never comes up, the turn waits out its time and then pays. The manifest grows by at most a bit for each seat during a rollout.

**What cannot be fixed.** Open chats still pay to move after `seat out`, and after a rollback. A chat's seat is then gone for an unknown time, or on older software, so the chat needs a new draw.
If that were free on the operator's word, the operator could hold out each honest seat that a victim drew until it drew a bad one. Keeping the seat draining until its chats end would take a day, and no server knows of them.
Having turns wait, as for a restart, would add two minutes to each before it paid all the same. So the bound on steering comes first.

**See also** [restart-outlasts-30-seconds](restart-outlasts-30-seconds.md).
