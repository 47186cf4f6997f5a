# A phone with a fast clock is refused before gateways of `04e153e`

**Found by** an independent test of [the fix for wrong clocks](one-relay-hides-revocation-again.md), by a model. It was a regression from that fix. Script: `fast-clock-refused-by-old-gateways`.

**How it showed.** A phone whose clock is 90 s fast is refused if one relay is in reach and the gateways are of `04e153e`, which give no opinion. So is one whose slow clock has been set right.

**Cause.** Every view is doubtful to it, and one server's view needs a gateway's word.

**Not fixed.** What it sees is the same as when that relay hides a revocation, so this stays.

**Test.** `TestKnownIssueAFastClockNeedsTwoRelaysBeforeOldGateways` is expected to fail.
