# One relay could hide a revocation

**Found by** two independent tests by models: one of the whole system under faults, and one of the phone's guards.

**How it showed.** One relay and one platform had lost the log, and the other two relays were 250 ms further away. About a fifth of
questions were answered by a release that had been revoked 37 to 117 s before. A relay that also gave an old `Date` taught the
phone that its clock was ahead, after which it doubted no old view.

**Causes.**

1. A doubtful view was settled by a count of three, to which a reply, a failure and 50 ms of silence each added one. One relay could also add several.
2. The phone's usual lag was learnt from the `Date` fields that it had seen, even if one server gave them all.
3. Gateways passed envelopes to a node that their own manifest had revoked.

**Fix.** `question/opinion.go` counts servers, and only those that gave a view. Three settle a doubtful view at once. Two do once the
others have failed, or have had 2 s. One never does, unless the trust root lists no other, so the question ends in `stale-log`. Requests
to slow servers stay open meanwhile. The clock is learnt only from two servers or more.

A view that is doubted only for its `Age`, with cosignatures under 30 s old, is still used once three servers have been asked.
Any relay could have shown it as sound, and every election in the log makes such views, so waiting would cost all users and protect none.
It becomes doubtful again when its cosignatures are 30 s old.

A gateway refuses new envelopes for a node whose quote its manifest has withdrawn, and still passes on resumes. A manifest shows
a retired seat only as out, so the gateway refuses a seat that is out if its quote is from before the last withdrawal. A node that has seen more of the
log than the gateway is never refused, or a gateway that has lost the log would stop every new release.

**Wrong steps.** The gateway at first withheld such a node's bundle too. That only hid from phones, and from `e2e.TestPhonesRefuseTheWrongSoftware`,
what the node runs. The phone's first version left the agreeing relays shunned after the poll. With the log down and one relay silent, the question
then went to the silent one, with a patience that the poll had doubled, and took 7 s in place of 2.

**Tests.** `TestOnlyAnotherServersViewIsASecondOpinion`, `TestQuestionsFlowWithTheLogAndRelaysDown`, `question/testdata/views.txt` and
`gateway.TestNoQuestionStartsOnARevokedReleaseOrARetiredSeat`.

**The promise that this broke.** A review by a model found that a phone now needed two relays once the log had been down for 30 s, where questions are promised for 10 minutes.
From one relay's word alone that cannot be mended: an outage of the log and a hidden revocation look the same. But the relay carries sealed requests to gateways, and cannot forge their replies.
So when no other relay answers, the phone asks a gateway for its log's size, and uses the view if that is no larger. A reply counts only within 5 s, or the relay could keep one from before a revocation.
Asking an issuer was rejected, since it would time an account against a question. Tests: the two cases with two relays down, and `gateway.TestAGatewayTellsHowMuchOfTheLogItHasSeen`.

**What is left.** A hostile relay with a gateway that is hostile or cut off from the log can hide a revocation from a phone that hears no other relay, until its view expires. That history is the same,
byte for byte, as one in which the log and the other relays are down, so no client can answer in one and refuse in the other. A gateway of `04e153e` gives no size, and the phone then refuses.

**Costs.** While the log has been down for over 30 s, a question waits 2 s if a relay is silent. If only one answers, it also waits five round trips. Gateways have one more path.

## Wrong clocks and a single source

**Found by** an independent test of the clients, by a model. Over two minutes after a retirement, 12 of the 15 phones that asked one stale relay sealed to the retired seat.

**Causes.** A slow clock added its whole error to the 30 s, since the usual lag could not be negative. A stored lead outlived the clock's correction, and excused a view of that age.
And with one URL under `views`, one opinion was enough, even if it came from a relay that was not that source. Reading the count showed a fourth way: a relay that is also listed under `views` had two voices.

**Fix.** The lead may be negative, which one cosigned view proves. More than 30 s of it is neither stored nor kept once the wall clock has left the steady one. Opinions are counted by host, among the sources and whoever else has given one.

**Rejected.** Dropping a lead when a much younger view comes: the relay chooses the view's age, and would match the lead. Storing none: every phone that is 20 s fast would often ask three relays as its app starts.

**Tests.** `TestOneRelayCannotHideARevocationFromAWrongClock`, `TestAClockThatWasSlowIsBelievedAgainOnceItIsRight`, and `question.TestWhoseOpinionsSettleAView`.

**Costs, and what is left.** A phone whose clock is a minute or more fast asks three relays after each start or sleep, and needs a gateway's word if only one answers. The `clock` record has a version 2.
A clock that is set back is trusted until a current view shows it, and a corrected one gives a relay 30 s more.

**What that fix broke.** An independent test of it, by a model, paused two relays under phones that were 90 s fast and asked four questions at once. 31 of 48 failed.
Such phones now poll after each start, which exposed an older fault: when one call settled the view, the others forgot their polls and left the good relay shunned. They now close them as the first does.
`TestCallsThatDoubtOneViewAllGoOnOnceItIsSettled` and a story in `views.txt` show it.

The same test found that such a phone is refused if one relay is in reach and the gateways are of `04e153e`, which give no opinion. So is one whose slow clock has been set right.
What it sees is the same as when that relay hides a revocation, so this stays: `TestKnownIssueAFastClockNeedsTwoRelaysBeforeOldGateways`.

It also found that counting by host let one of two sources on a host pass for all: 11 of 20 phones used its old view. "All" now means every URL. `question.TestWhoseOpinionsSettleAView` has the cases.
