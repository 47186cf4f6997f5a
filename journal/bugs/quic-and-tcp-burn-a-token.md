# A message that went over both QUIC and TCP burned its token

**Found by** a model, in the script for [hedges that burn a token](hedges-burn-a-token.md). That and its control had failed on busy machines, which had been put down to the load. Script: `known-j18-hedges-burn-a-token`.

**How it showed.** With one ledger replica of each shard down, and relays that stalled for 0.2 s or were starved, 1 to 5 of about 2,700 questions with `MaxAttempts` 1 ended with their token spent and no answer, in each of four runs. With more attempts such a question takes a second token.

**Cause.** The phone's record of each failure had one message only, so the second copy was the transport's: QUIC's early data met a stalled relay, and TCP took over. That lost the token in two ways.

- The gateway spent as soon as it had a message's head. The first copy of a chat of 30 to 40 KB was then cut short, and no envelope ever reached the node. A relay that dies in mid-upload does the same.
- A whole first copy was still at the ledger when the second was told `token-spent`. The question waits for its own earlier copies, and knew nothing of this one.

**Fix.** A gateway acts on a message once it is whole, or past the 64 KiB that any request may hold unpaid. Larger bodies go as parts, which cost no token.
The transport tells its caller that it has repeated a request, and the question then asks with the same token for 2 s. The script had 0 of 10,908 fail, in three runs and a control.

**Wrong guesses.**

| Tried | Result |
|---|---|
| Waiting 2 s for the question's own silent copies, in place of one more try | 2, 2 and 4 failures. There were no such copies |
| The phone's half alone | 1, 2 and 1 failures, all large, and each now 2 s later. That showed the cut upload |

Checking the seat at the head and putting off only the spend was weighed. A relay could then replay half a message, and learn from an early refusal whether its seat is down.

**Tests.** `gateway.TestAnUploadThatIsCutShortCostsNoToken`, `transport.TestTheCallerLearnsThatTCPRepeatsEarlyData`, and a case of `question.TestScripts`.

**Costs.** The spend no longer overlaps an upload of up to 64 KiB, and a refusal of such a message waits for the upload's end. A token that really is dead costs 2 s more if its message went twice.
An upload that is cut after its first 64 KiB still costs its token (`gateway.TestKnownIssueAnUploadThatIsCutAfter96KiBCostsItsToken`): waiting for more would let a stranger who has paid nothing fill a gateway's memory. It was [tried](../lost-data-that-stays.md).
