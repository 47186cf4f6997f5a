# Spending four attempts

## The problem

The workloads allow four sealed attempts and almost no errors, while any hop is killed, paused or cut off. Retrying at
once uses all four in a few milliseconds of a five-second outage. Redrawing at each failure empties a budget that
takes 128 questions to refill. And a timeout short enough for a paused relay is too short for a slow model or link.

## What was chosen

**Find out with requests that are not attempts.** A view shows that a relay works, and a bundle that a seat does.
Both are safe to send twice, so they race over the relays. A question is sealed only when both have just succeeded.

**Blame the path first.** A gateway that is cut off says "seat unavailable" of a healthy seat. A second relay tells
the two cases apart, and costs no attempt when it refuses the bundle too.

**Spread the last attempts.** With the ledger down, views and bundles succeed and every attempt fails. With 30 s to go,
the four leave at 0, 0, 2.5 and 11.7 s, or the third at once if the first two failed differently. The price is that a question that meets a long outage waits up to 9 s longer
than it had to.

**Leave a stale relay, but do not need a fresh one.** A relay that is frozen or cut off admits it in `Age`. When the
log is down all do, so the client stops at three and takes the freshest.

`faults.json` at `small` then gave no error in 13,084 questions, of which 425 failed at the first attempt.

## Telling silence from slowness

| Design | Result |
|---|---|
| One timeout | Must exceed the slowest first output, so a paused relay costs that long |
| After 1.25 s, ask the same relay for a view on the side | Finds a paused relay in 2 s, and waits for a slow model. On HTTP/2 it tests the question's own connection |
| The same on HTTP/1.1 | **Failed** the test that changes networks: the side request opened a new connection and succeeded, while the question waited on the dead one to its deadline |
| TCP keep-alives | Not built. They miss unacknowledged data, and wake the radio on idle connections |
| The side request, and a chunk of padding from the node each second until its first output | Chosen. Silence is then never the model's, and costs nothing when output comes within a second |

The same test found that a race over dead idle connections never ended well, since each new round reused them.
A race in which every server is silent for 1.25 s now starts again on new connections.

## A wrong guess

At first only time limited a call. A question that made the engine fail was then sent again for 30 s, with a token
each time. A failure that the node itself seals now gets one more try, and any call stops at six tokens.
