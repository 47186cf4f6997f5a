# A rollout of small nodes made questions pay to move

**Found by** a review of the system, by a model, and shown on the real programs by an independent test under load. Script: `known-j28-rollout-costs-redraws`.

**How it showed.** On 24 nodes of 4 slots at just over half load, a rollout took the share of questions that paid to move from 4.4% to 8.2%, and in another run from 3.2% to 6.2%.

**Cause.** A rollout drained seats until the rest were 82% full. That suits nodes of 64 slots or more. Phones draw blindly, so small nodes fill by chance far sooner.

**Fix.** Platforms report their nodes' slots, and the load that a rollout may cause is the lesser of 82% and 1 − 1.2/√slots. The constant fits the measured
[spare capacity](../../docs/operations/deploy.md#spare-capacity) at one move in 32 questions, which is what a phone earns.

**Test.** `plan.TestARolloutLeavesSmallNodesMoreRoom`.

**Cost.** A busy fleet of small nodes rolls out more slowly. A 32nd of the seats, and at least one, may always go, since otherwise a rollback under load could take a day.
So a fleet that is over that load already still loses a little: a seat cannot restart without leaving the draw.

**Measured.** On a busy shared machine the share went from 1.3% to 2.5% with the rollout, and from 1.7% to 4.3% in a run with no rollout at all. So that load's own drift is larger than what is left, and these runs show no more than that.

**Why the rest cannot be fixed.** A seat cannot restart without leaving the draw, so the script's 24 nodes go from 55.0% to 57.4% full, and more questions meet a full one. Nothing smaller than one seat can go.
Waiting for a lower load would let a busy fleet keep a bad release, and making those moves free would let servers steer by saying `busy`.
`plan.TestKnownIssueARolloutAddsToTheLoadOfSmallNodesThatAreTooFull` is expected to fail.

**Measured again,** after the script had failed once with 1.4% before and 4.4% after. Two runs of today's code gave 2.2% and 3.9%, and 2.4% and 3.2%. Two of `dd575e06` gave 4.4% and 3.6%, and 1.8% and 3.3%.
In all four, no draw saw fewer than 23 of the 24 seats live, and no question failed. Moves come in bursts, from 0 to 19 in ten seconds, so the script's verdict turns on its first 45 s. We see no regression.
A fifth run, of today's code, gave 0.8% and 7.8%, and 144 questions failed. It says nothing of rollouts: answers had gone from 2.6 s to 16 s, and two seats had left, before the order was given.
It shared three cores with a test suite, as the other four did. We did not trace that slowdown.
