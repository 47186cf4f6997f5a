# Two lost disks took a release's binary and an unfinished rollout

**Found by** the project's own README, which admitted it with no test. An independent test of the log, by a model, added that a reclaim named no lost binary, and that a rollout to one drained a seat and waited.

**Cause.** Witnesses keep only public entries. A binary and the controller's private state are on a majority of the replicas, and nowhere else.

**Fix, for binaries.** A new leader checks each release's binary against its folder, once it has copied from its peers. `status` and its log name each that is missing, until it is back.
A running archive that holds one stores it on the replicas again. Otherwise the operator publishes the release again, which its commit reproduces.

**Test.** `e2e.TestABinaryThatTwoDisksLoseIsNamedAndComesBackFromTheArchive`.

**Fix, for the rollout.** The script `two-log-disks-lose-rollout` showed it. Three ways were weighed first, and dropped.

| Way | Why not |
|---|---|
| Go on from the survivor's state | It lacks an order that it missed. Worse, it would resume a rollout that was halted or rolled back meanwhile |
| Infer the rollout from the manifests | They show neither its pace nor its exceptions, nor a pause, and nothing before its first move |
| Give the witnesses the state, sealed | Every step of the planner would wait for the witnesses, the state can be 4 MiB, and the sealing key must outlive rotations of the log's |

All three try to save the planner's state. But only the order cannot be made again, and that is some 55 bytes and no secret. So it now stands in the manifest, as extension 25, for as long as the rollout runs or is paused.
Witnesses and archives keep manifests already. An order and a halt each change the manifest, so neither is acknowledged or shown before it is cosigned. A rebuild plans the rollout again, by the code that takes an order.
The same extension keeps a `seat out` whose seat is still listed, which a rebuild used to call back.

**The trap.** An earlier release copies an extension that it does not know. If it led and halted the rollout, the manifest would go on saying that it runs. So the extension names its manifest's own index.
Every leader begins by logging a manifest, which voids a copied one.

**Tests.** `plan.TestARolloutOutlivesARestoreAtAnyMoment`, `plan.TestARestoreSpreadsNoBadRelease`, `plan.TestASeatThatIsLeavingStillLeavesAfterARestore` and `controller.TestAnAcknowledgedRolloutIsInTheLog`.

**Costs.** Views are that much longer during a rollout, and an order or an end that moves no seat logs a manifest. A rollout's options become public.
A restore in the middle of a trial forgets the trial: of 30 simulated seats, a bad release then reached up to 6, where it otherwise reaches 3. The remaining seats go in the order of their numbers, since no zone is known yet.

**What is left.** A release's name is the operator's private label, so it is in no entry. It now comes from [a survivor or an archive](lost-disks-take-names-of-releases.md). The outcome of a rollout that has ended goes too, and `release rollback` then refuses.
To keep those takes the third way, with its key.
