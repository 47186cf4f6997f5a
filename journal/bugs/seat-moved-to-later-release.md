# The operator could move every chat's seat to a later approved release

**Found by** a model's review of the limits that the manual admitted, and then shown on the real programs. Script: `known-J25-seat-moved-to-later-release`.

**How it showed.** With two releases approved, the operator rolled the second out to one chat's seat alone. The next turn was sealed to it, and no redraw was spent.

**Cause.** A chat follows its seat to a later release in the approval, so that rollouts cost no redraws.

**Why it cannot be refused.** Every honest rollout starts in the same way: three seats take the release first. A phone on one of them sees the same manifests as the victim.
The first of these rules was built, and the others weighed on paper:

| Rule | Why not |
|---|---|
| Follow only once most seats run the release | It stops the attack, 0 chats of 40. But each chat on an early seat of an honest rollout pays a redraw, and `TestATurnWaitsForItsSeatsPlannedRestart` fails, which is [the opposite bug](rollout-costs-chats-redraws.md) |
| Follow only while a rollout is under way | The operator says so, and keeps one seat draining for as long as it likes |
| Fix the order of seats by a hash of the approval | Sound, but one sick or excepted seat then stops a rollout, and if seats may be skipped the operator chooses again |

The attack needs a bad release that the app team has approved, and the operator could as well give that to every seat. It gains only a quieter log. Approve a release when it is to be rolled out, and no sooner.

**Fix.** What differs is how often it happens. An honest phone meets a rollout's first half now and then, and the victim meets one in every chat.
So following a seat to a release that under half of the seats run adds 4 to the device's [excess](victim-held-at-floor.md), and covers all its chats for 20 minutes, so that a proxy pays once.
Above 16 the seat counts as barred. The other half of the sum is kept for outages. Of 40 chats half an hour apart, all 40 followed before, and at most 6 do now.

**What is left.** The first four times are still free, and one more for each 16 chats. The script that found this makes one chat, so it still fails.

**Tests.** `TestFewChatsFollowTheirSeatsToAReleaseThatNoOtherRuns`. `TestKnownIssueADrawnSeatCanBeMovedToALaterRelease` is expected to fail.

**Costs.** A device that has met four such rollouts with few chats between them, or a long outage, pays a redraw for each chat on a seat of a rollout's first half.
