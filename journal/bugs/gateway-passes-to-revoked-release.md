# Gateways passed questions to a revoked release

**Found by** the independent tests, by models, that found [one-relay-hides-revocation](one-relay-hides-revocation.md).

**How it showed.** A phone with an old view was answered by a release that had been revoked 37 to 117 s before.

**Cause.** Gateways passed envelopes to a node that their own manifest had revoked.

**Fix.** A gateway refuses new envelopes for a node whose quote its manifest has withdrawn, and still passes on resumes. A manifest shows
a retired seat only as out, so the gateway refuses a seat that is out if its quote is from before the last withdrawal. A node that has seen more of the
log than the gateway is never refused, or a gateway that has lost the log would stop every new release.

**Wrong step.** The gateway at first withheld such a node's bundle too. That only hid from phones, and from `e2e.TestPhonesRefuseTheWrongSoftware`,
what the node runs.

**Test.** `gateway.TestNoQuestionStartsOnARevokedReleaseOrARetiredSeat`.
