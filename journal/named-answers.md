# An answer that outlives its app

## The problem

An app that was killed in mid-answer asked again and got another answer. With `linger` the orphan kept its slot too, so one user held two.
A resume needs only the question's secret and a rising counter, and both died with the process.

## What is stored

| Option | Verdict |
|---|---|
| In the state's record | Refused: every question rewrites that, and a receipt takes several kilobytes |
| Pages by digest, as for ties | Refused: an expired secret would stay until its page was next touched, and it opens a gateway's recording for ever |
| One small list of secrets, and a record for each receipt | Chosen. Any write erases all that has expired. A named question costs two more saves before its envelope leaves, and an unnamed one none |
| The token too | Not done. It would save a token only when the old envelope is slower than a new process's first three round trips |

The counter is not saved with each message. Each call takes the next 65,536, which is over four hours of resumes at their highest rate.

## Reading again

We first meant to resume inside the ordinary call. That claims a seat, so reading an answered question again would have used up a draw, or a prepared one.
So a recall is a call of its own, which begins as if a chunk had come. Wherever an ordinary call would start again or move, it is lost, and an ordinary call follows. No new rule judges a seat, and a splice cannot be expressed.

- "Not held" may come while the killed app's envelope is still at the ledger. With a new secret the model then runs twice. So for 25 s the retry keeps the secret. It does not for longer, since a node that holds an answer without its start would refuse every paid envelope under that secret.
- A killed app leaves its request on record as unanswered. A recall that ignored that would hold the same words to that seat for a day, so it takes the record up and ends it.
- A cancel cannot stop a named answer. When a Python app dies, its proxy sees only a closed connection, and would have cancelled the very answer that was to outlive it.
- An engine used to wait once 256 KiB were unread, which a padded chat reaches in under a minute. A named answer would have held its slot for ten minutes, so it runs ahead while the extra budget has room.

In the simulated fleet, 20 kills at random points each gave the next process the same bytes, with one sealed token and one run. In one such run 12 came before the first byte, and 6 in mid-answer.

## What a second reading found

| Case, in the simulated fleet | What happened | Now |
|---|---|---|
| The model fails in mid-answer, or its server crashes, and the user asks again as the error advises | Each retry read the same half answer and the same error, for ten minutes | The device erases the secret at any error that the node has sealed. The node could not do it: the first call may have yet to learn of a crash, and would send its question again |
| A backup is restored after three more readings | Its counter was behind, so each of the next calls failed after 60 s | The counter also follows the clock |
| A second call under the same name | The first is refused as `replayed` until its patience ends, after 30 to 64 s. Two that began within 150 ms both ran | A gateway can say `replayed` too, so the first call cannot stop at that word. It [now asks its storage](app-check.md#faults) |
| A question that moves seats; 30 apps that come back during a rollout | Each got the same answer, or a whole new one once its node had gone | Tests hold that |

## A call's own times

A pause of 1.5 s at the gateways gave the same details as a fast question. Stages overlap, so timing each request would not add up.
The call instead gives each wait to the one thing that holds it up, and all else to the device. The five stages therefore sum to the call's time exactly, which a test holds.

Servers could have reported their own times, which would tell the ledger from the gateway. But they could lie, and each field would be a new way to mark a device. So the gateway's stage ends at the node's first sealed chunk, and includes up to 300 ms of the model.
The times are not in an error's text, since apps send such texts to crash reporters.
