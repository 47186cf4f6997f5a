# Stalls are not overload

## The problem

[The new rules for overload](relay-overload.md) failed questions that `68e117b` answered late. While a host stole a fifth of the CPU in bursts, `peak.json` at 2,400 a second got 49,325 and 38,765 answers
of 54,661, on cores that were under half busy. `68e117b` answered all.

## Three causes

| Cause | Now |
|---|---|
| The limit on handshakes engaged after 0.4 s with 15 ms of lag, which any busy machine has. Refusing did not cure that lag, so it went on, and refused resumes too | It engages only in a flood: 4 s of over two refusals for each admission. The valve also rations no QUIC handshake before a flood or a lasting overload |
| After 2 s the gate took those refusals for a lasting overload, and told phones to give up | That takes 10 s |
| After a stall the gate's tick and the loops wake together, so the gate saw the longest wait each time | A loop that has emptied its socket since the last tick has no queue |

We played `mobile.json`'s short questions at 400 a second on nine nodes. For 16 s, all three relays were stopped and continued by signals. Each cell is one run of 8,076 questions, on a busy guest.

| Code | Failed, stopped for 60 ms in 75 | Failed, stopped for 200 ms in 260 | Its p99 wait |
|---|---|---|---|
| `68e117b` | Not run | 0 | 1.3 s |
| Before | 534 | 1,508 | |
| The first two fixes | 0 | 13 | 16 s |
| **All three** | Not run | 0 | 1.0 s |

With every server stopped for 200 ms in 300, no version failed a question. We did not repeat the run on the host that stole time.
`TestStallsAndShortBurstsCostNoAnswer` fails in all four cases on the earlier code.

## In real overload

`surge` and `stutter` passed at `small`, once each. `overload` needs 0.8 of its capacity, and its engine burns CPU. These are all its runs, on eight cores:

| Those cores also ran | Before | Now |
|---|---|---|
| `stutter` | 0.89, with the guest 52% busy | **0.735, which fails**, with the guest 62% busy |
| Nothing | Not run | 0.877 |
| The other version's `overload` | 0.81 | 0.808 |

We put that failure down to the shared cores, since the versions were equal side by side.

**On saturated cores we still lose to `68e117b`.** Both played `mobile.json` at 600 a second at once, on the same eight cores. Of 12,188 questions this version failed 3,068 and 3,605, and `68e117b` failed 2,013 and 72.
Nearly all of ours failed after 15 s, but in the second run answers had fallen to 123 a second before that, against 497. We have not found why. Either the valve closes too far, or the relay costs more when it is starved: 2,137 µs an answer, against 1,515.

The price is that users of a relay that is really overloaded hear `busy` after 4 to 20 s. The runs on one core at 2.7 times the capacity were not repeated.

## A burst that fills the nodes still fails its excess

`68e117b` left a shortage of nodes alone for 10 s, and a test held it to that. We put both back ([the patch](../experiments/relay/patient-shortage.patch), for `a1683c86`), and offered six nodes of one slot 40 questions a second from ten devices.

| A shortage is refused after | Answered | `busy` | `steering-suspected` |
|---|---|---|---|
| **About 1 s** | 293 | 961 | 0 |
| 10 s | 289 | 309 | 571 |

So we kept the early refusal. A relay could also ask phones to wait for those 10 s. We did not try that, since `overload.json` wants each failure within 250 ms from about 4 s into its overload.

## Wrong guesses

- **That the limit on handshakes was the whole cause.** With it held back, longer stalls still closed the valve.
- **That the median loop's lag should count, and not the worst.** New connections can be steered to a few of the loops, so the median may be idle in an overload. We dropped that without a run.

## What is left

[A later entry](priorities-in-overload.md) takes up this, the saturated cores and the burst.

A relay still cannot tell a resume from a new question before the handshake. So in a flood or a lasting overload, an answer that needs a new connection can break.
