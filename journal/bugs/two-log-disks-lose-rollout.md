# Two lost disks took a release's binary and an unfinished rollout

**Found by** the project's own README, which admitted it with no test. An independent test of the log, by a model, added that a reclaim named no lost binary, and that a rollout to one drained a seat and waited.

**Cause.** Witnesses keep only public entries. A binary and the controller's private state are on a majority of the replicas, and nowhere else.

**Fix, for binaries.** A new leader checks each release's binary against its folder, once it has copied from its peers. `status` and its log name each that is missing, until it is back.
A running archive that holds one stores it on the replicas again. Otherwise the operator publishes the release again, which its commit reproduces.

**Test.** `e2e.TestABinaryThatTwoDisksLoseIsNamedAndComesBackFromTheArchive`.

**Still open: the rollout.** `e2e/known/testdata/two-log-disks-lose-rollout` shows it. Nothing was built. Three ways were weighed.

| Way | Why not |
|---|---|
| Go on from the survivor's state | It lacks an order that it missed. Worse, it would resume a rollout that was halted or rolled back meanwhile |
| Infer the rollout from the manifests | They show neither its pace nor its exceptions, nor a pause, and nothing before its first move |
| Give the witnesses the state, sealed | It would work. But every order and every step of the planner would then wait for the witnesses, the state can be 4 MiB, and the sealing key must outlive rotations of the log's |

The fleet stays as the last manifest has it, and the operator orders the rollout again.
