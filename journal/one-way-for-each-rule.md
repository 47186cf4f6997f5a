# One way for each of the phone's rules

## The problem

Independent tests, by a model, broke three of the five promises on the phone in 18 scripts. Each rule was kept by its callers, and recalls, waits for room and second requests had been added beside them.
So each rule now has one place that every call passes: `call/gate.go` for a question's bytes, `draw.Claim` for its seat, and `question/held.go` for an answer that a node may hold.
`question.Machine` went from 122 methods to 119, and `call.Call` from 106 to 103. The phone links about 500 more lines.

Only the chosen options were built. The others lost by reasoning, and have no figures.

## The gate

| Option | Verdict |
|---|---|
| Clear the flag `checked` at each new view | It mends one script. Parts, histories and a request that waits for its dial still pass unchecked |
| Check as each request starts | A photo takes a minute to go up, and the revocation comes in the middle |
| Check at each read of the body, and drop open uploads once a second | Chosen. The first covers a dial that outlasts the view. The second covers browsers, which read a body at once |

A part is gated by the releases that its key has been sealed to, and not by the seat's present one. Our first sketch sealed the same part again to the next release, which the revoked node could then still have read.
A doubtful view neither opens the gate nor shuts it. If it shut it, each view that is fetched during an outage of the log would end the upload.

The gate also says which tokens never left. The transport's own "nothing was sent" would have been simpler, but `net/http` dials again after a GOAWAY and reports only the dial's error. A token on two questions would link them.

## Which seal was opened

| Option | Verdict |
|---|---|
| A new secret for each key | No change of format, but a question runs twice whenever a handover overtakes it |
| The node names its key in the answer's head | Chosen. Old phones ignore the field |
| With no field, guess from the gateway's `unspent` | A gateway could then choose the receipt. The phone asks again under a new secret instead |

## A draw at a change of shift

The tester proposed that `Prepare` draw only if the phone's clock and the view agree on the shift. A draw that is made just before the change, or is pinned, still meets the servers' choice of view.
So the phone's clock alone decides, and a fresh view only shows that it is about right. Whoever sets that clock can drop one held draw, within the ten minutes for which a view is fresh, at each change.

## Waiting for an answer that a node may hold

The wait of 6.5 to 8 s now begins when an envelope leaves, and ends if a gateway says that its token is unspent, or that the node has no answer. So a seat that swallows an envelope in silence is left after 8 s, where the test allowed 3.
An app that allows 5 s would never have got a named answer away from a dead seat, since each call waits afresh. We first halved the wait of any retry that had gone unanswered, and [a pause of 4 s then replaced a polled answer](bugs/short-pause-replaces-polled-answer.md). Now the waits of short calls add up, by the tie's `FailingSince`. A call in a lost region still waits half of its time, if the whole wait does not fit.
