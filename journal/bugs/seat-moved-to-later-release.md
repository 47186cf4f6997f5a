# The operator can move a chat's seat to a later approved release (open)

**Found by** a model's review of the limits that the manual admitted, and then shown on the real programs.

**How it showed.** With two releases approved, the operator rolled the second out to one chat's seat alone. The next turn was sealed to it, and no redraw was spent.

**Cause.** A chat follows its seat to a later release in the approval, so that rollouts cost no redraws.

**Why it is open.** Every honest rollout starts in the same way: three seats take the release first. A phone on one of them sees the same manifests as the victim.
These were weighed on paper, and none was built:

| Rule | Why not |
|---|---|
| Follow only once most seats run the release | Half of all chats that speak during a rollout pay or wait for it, which is [the opposite bug](rollout-costs-chats-redraws.md) |
| Follow only while a rollout is under way | The operator says so, and keeps one seat draining for as long as it likes |
| Fix the order of seats by a hash of the approval | Sound, but one sick or excepted seat then stops a rollout, and if seats may be skipped the operator chooses again |

The attack needs a bad release that the app team has approved, and the operator could as well give that to every seat. It gains only a quieter log. Approve a release when it is to be rolled out, and no sooner.

**Test.** `TestKnownIssueADrawnSeatCanBeMovedToALaterRelease`, which is expected to fail.
