# Showing a failing release, and signing a trial

## The problem

A release failed 1,250 of 2,500 questions while `status` said "failed 0". The node counted a question that its server failed twice as `rejected`, on purpose, so that
no user could blame a release. But only the node's own test halts a rollout, so that caution protected nothing and hid everything. An answer that broke its schema was the user's fault too.
And the documented trial, `rollout --except`, turned the public page red after ten minutes.

## What a count may reveal

Batches of 16 were the only guard, and the operator can ask 15 of the 16 itself. An exact sum of cached tokens would then tell it whether one question continued a chat.

| Option | For | Against |
|---|---|---|
| Exact counts in batches | Simple | Reveals the sixteenth question whole |
| Noise on every count | One rule | A sound release shows failures, and nobody trusts "failed 3" |
| Signed noisy sums | No bias, and the fleet's sum is precise soonest | A Prometheus counter cannot fall |
| A noisy sum that never falls | Fits a counter | Its running maximum is biased: by calculation, about 3% for a count that is truly zero, in a node's first batch |
| **Three exact sums. The rest have noise, and move only when five deviations clear of it** | Zero stays zero, and the long run has no bias | Rare events show late: by calculation, one in 100 needs 30,000 questions at a node |

Only the last was built. The exact sums are the questions that were finished, refused, and failed by the server. A gateway tells the first from the others by size and time.
It tells a refusal from a failure less surely: a failure follows two tries and two tests, or sends the phone to another seat. We judged that close enough, and did not measure it.
If that judgement is wrong, this one bit is what leaks, as it did in `3c689641`.

The noise is Laplace's, for each batch, as large as the most that one question could add. For tokens a fixed bound of 32,768 would drown short chats for thousands of batches,
so the bound is the power of two above the size that the gateway sees. In `TestABatchOfTheOperatorsOwnQuestionsHidesTheLast` the operator must guess no better than the 73% that this allows.
A question touches several sums, so guesses about several of its facts together are bounded less tightly. Counting costs about 0.1 µs a question (`BenchmarkTally`).

## Who carries the counts

Prometheus reads them from each platform, so the alerts cost the leader nothing. `status` has only the leader to ask. Twenty more numbers in every heartbeat would have
grown its decoding with the fleet. Phones draw a pool's seats evenly, so the first 16 seats of each pool and release are a fair sample, and each platform reads from the manifest whether it is one.
Answered and failed were in every heartbeat already, and stay exact.

The alert needs to know which release is the new one. A rule that compared each release with the best other would page for the old release while its fix rolls out. So the leader names the newest, in one series for each pool.

## Where a trial is signed

| Option | Against |
|---|---|
| A field of the approval | Released phones refuse it |
| A section of the annex | Phones refuse a section that they do not know, on purpose, since sections restrict the operator |
| **An extension with signatures of its own, over the approval's digest** | A second signature for each key holder, which `approval sign` adds unasked |

The operator can drop the extension, and gains only an alert. We did not make a trial a limit on its release, with an alert at once for any other seat: the full rollout would then need a second round of offline keys.

Excusing the trial's seats was not enough. The monitor judged only the last release that a seat had moved to, so a signed trial would have hidden a seat that was lent just before it.
It now looks at every release that is ahead of most seats. A first design counted seats that are behind too, which would have turned every trial red in a fleet with one straggler.
A seat gets one return for each approval, or moves to and fro could put off the ten minutes for ever.

## The monitor's proof

Green needed only fresh cosignatures, which deputies supply while the log is down. It now also needs a relay's word that it hears the log, and an outage is stored until a relay ends it.
The log shows no cosignature short of a quorum, so the monitor can blame the witnesses but cannot say which. With every gateway frozen, the controller held no seat to be unreached, since nobody reported. It now marks the manifest after 30 s without a report.

## What a run showed

One seat of 20 got a release that fails half of all questions, and 700 named chats followed. `status` gave 11 answered and 21 failed, beside 512 and 0, with its alert.
`ReleaseFailing` fired in a real Prometheus 97 s after the first question, and the page was still green over ten minutes later.
An earlier run shared its one core with another fleet. Its log stopped for three minutes, and the monitor said so and kept the line. Unnamed chats all go to one seat, so a trial's load must name its chats.
