# Keeping tokens so that the issuer cannot time a question

## The problem

The issuer knows the account. One that signed a single token a batch, and refused refills, had 30 of 30 questions reach the gateway at the instant that it chose.
Even an honest one timed every question of a user who asks less than daily, because tokens lasted one to two days. Only 22% of stale devices held a token,
and that also put an issuer's round trips into their wait.

## Options

| For | Option | Outcome |
|---|---|---|
| A reserve | A second key that lasts 30 days | Dropped on paper. It shows the gateway a bit, and the ledger must hold a month of its spends |
| | **Two tokens under each of the next 14 days' keys, and a quarter of a batch under the nearest two** | Chosen. A token leaves only on the day when everyone's does. It costs about 10 KB of state, and a daily user one more key's signing a day |
| When to refill | When the wallet is low, within 20 s | The first release. A keen user ran dry first, and a rare one's refill followed the question closely |
| | A stored due time | Dropped. A phone's process next runs because its user asks, so a due refill would leave with the question |
| | **When half a batch is left, at a random time within half of how long the rest would last at the user's pace, two minutes at most** | Chosen. The pace is taken from the app's calls, not from tokens used, since a gateway can burn those |
| A failed refill | Retry it | Dropped. The issuer would choose the time of the visit. The next question schedules another |

A question that does wait takes its token, pauses for up to 250 ms, and only then names a seat. The first draft fetched the bundle beside the tokens, as the
first release did. But the bundle's request names the seat, and the question follows it to that seat, so the pause would have hidden nothing.

## Numbers

On a simulated clock, with an issuer 100 ms away: a user who asks each 1 s, 20 s or hour never waits after first contact, in 400 questions and at most 30 batches.
One who asks ten times a second stops waiting once the batch has grown to 64. A phone that returns after 1 to 14 days has a token.

## Limits

A process that ends right after each question, as `blindlot ask` does, has no later time to refill in. `Close` then does it after a pause of up to 250 ms, about once in eight questions.
