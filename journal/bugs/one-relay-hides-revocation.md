# One relay could hide a revocation

**Found by** two independent tests by models: one of the whole system under faults, and one of the phone's guards. Scripts: `one-relay-hides-revocation`, `one-stale-relay-hides-revocation`.

**How it showed.** One relay and one platform had lost the log, and the other two relays were 250 ms further away. About a fifth of
questions were answered by a release that had been revoked 37 to 117 s before. A relay that also gave an old `Date` taught the
phone that its clock was ahead, after which it doubted no old view.

**Causes.**

1. A doubtful view was settled by a count of three, to which a reply, a failure and 50 ms of silence each added one. One relay could also add several.
2. The phone's usual lag was learnt from the `Date` fields that it had seen, even if one server gave them all.

**Fix.** `question/opinion.go` counts servers, and only those that gave a view. Three settle a doubtful view at once. Two do once the
others have failed, or have had 2 s. One never does, unless the trust root lists no other, so the question ends in `stale-log`. Requests
to slow servers stay open meanwhile. The clock is learnt only from two servers or more.

A view that is doubted only for its `Age`, with cosignatures under 30 s old, is still used once three servers have been asked.
Any relay could have shown it as sound, and every election in the log makes such views, so waiting would cost all users and protect none.
It becomes doubtful again when its cosignatures are 30 s old.

**Wrong steps.** The phone's first version left the agreeing relays shunned after the poll. With the log down and one relay silent, the question
then went to the silent one, with a patience that the poll had doubled, and took 7 s in place of 2.

**Tests.** `TestOnlyAnotherServersViewIsASecondOpinion`, `TestQuestionsFlowWithTheLogAndRelaysDown`, `question/testdata/views.txt`.

**Costs.** While the log has been down for over 30 s, a question waits 2 s if a relay is silent.

**See also** [views-on-one-host-hide-revocation](views-on-one-host-hide-revocation.md), [fast-clock-refused-by-old-gateways](fast-clock-refused-by-old-gateways.md), [fast-clock-waits-beside-paused-relays](fast-clock-waits-beside-paused-relays.md), [one-relay-hides-revocation-again](one-relay-hides-revocation-again.md), [log-outage-needs-two-relays](log-outage-needs-two-relays.md), [gateway-passes-to-revoked-release](gateway-passes-to-revoked-release.md).
