# Answers that outlive their connections

## The problem

An answer was keyed by its envelope and ended with its stream. On separate machines three faults of a relay or a gateway broke 9,724 answers, and
a 2.5 s pause of a phone's link broke one too. A model of the protocol had already chosen the form of the cure: every message is a resume, and
carries the envelope and the token until the first byte. This entry is about what the model left open.

## What was built

`wire/envelope` has the bytes, `phone/seal` the phone's end, and `node/held` the node's rules with no I/O and no clock. The gateway's tests run the
real phone codec, gateway and node on a simulated clock. Each of the model's 16 counterexamples is a story in `gateway/resume_test.go`.

**Heartbeats are ordinary chunks.** The other way was a signal outside the answer, which does not fix the nonce. But then every resend during a long
think carries the envelope again and asks the ledger again. As chunks they cost 280 bytes each 300 ms, and the first one turns later messages into 62 bytes.
The price is one more case for the phone: if the node then loses the answer, it forgets the padding that it took and pays again.

**The same framing as version 1.** A last chunk that runs to the end of the message looks wrong for a stream that may be cut, but the outer layer
authenticates the end, so the inner opener never sees a false one. That leaves one opener for both versions, and `Downgrade` is a few lines.
It is needed: an upgraded deployment runs its logged node release, which knows only version 1, until someone rolls out another.

**The early body is a request of its own.** The sketch had the key follow on the same stream.

| | One stream | A separate part (shipped) |
|---|---|---|
| A relay that buffers requests | The body does not travel early | It does |
| The connection is lost after the upload | Upload again | Nothing |
| A hedge before the first byte | Carries the photo | Under 4 KB |
| The caption is typed after the photo is chosen | Needs the photo to be a prefix | Any stretch of the body |
| Unpaid memory | At the gateway | At the node, in a budget of its own |

These were reasoned, and only the second was built.

**Three levels of load, not two.** A node is busy at 40 ms of expected wait unless the question is patient. A phone of version 1 cannot say that, and the
simulation of a lost zone fails 4.8% of questions with the 40 ms alone. So version 1 keeps its limit of a second.

**A stopping node waits after any answer**, not only after one whose reader was lost. A chunk that went to a phone whose link has paused looks sent.
The wait ends early when no gateway is linked, so stopping a whole deployment is as quick as before.

## The spend, overlapped with the forwarding

The gateway sends a message of one chunk while the ledger votes, without its end. The node decapsulates meanwhile, and can open nothing until the end
comes, which is the ledger's yes (`experiments/pacing/spend-overlap.patch`). Two runs, each side by side with the shipped code, at 360 questions a second on 8 virtual cores:

| | Median wait, ms | p99, ms | Node, µs an answer | Gateway |
|---|---|---|---|---|
| Spend, then forward | 2.41, 2.06 | 4.14, 3.42 | 919, 775 | 729, 604 |
| Overlapped | 2.22, 1.86 | 4.29, 3.20 | 983, 847 | 751, 632 |

It hides the decapsulation, 0.2 ms, and nothing else: the yes still has to travel to the node. It costs a packet and a wake-up, about 90 µs, and shows
nodes envelopes that nobody has paid for. On a 60 ms link nobody could notice the gain. Not shipped.

Spending during the phone's fetch of the bundle would hide the whole spend, about 1.6 ms. It needs a voucher that any gateway accepts, which is a ledger
that says yes twice, and burns a token for each bundle that is refused. It was not built.

## Back-pressure on links

200 photos of 2 MiB through one relay lost 196: each stream kept to its window, and together they passed the limit at which a link took its peer for dead.
A link now congests large streams while 2 MiB wait to be written, and shrinks windows to 256 KiB while 16 MiB are uncredited. That is the amount at which the old
receivers already give credit, so no frame changed. The same 200 photos then lost none, in three runs on an overloaded machine.

## What went wrong

- **A question ran twice** in a drill. Its part failed four times, so the phone sent it whole, under a new secret, since the node still held the old one. A copy of the
  part then arrived. The model has no parts. Now a newly paid envelope takes the place of one that waits for its part, and the phone keeps its secret.
- Only finished parts were put out for lack of room, so eight uploads that never ended could have shut out all others.
- One node's pause stretched the gateway's patience with every node, up to 1.25 s. Slow peers can now only double it, and only the gateway's own lateness does more.
