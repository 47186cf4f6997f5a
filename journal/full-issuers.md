# Issuers that are the bottleneck

## The problem

On 44 real hosts, at 12,900 questions a second, three issuers without AVX-512 IFMA were about 10% short of CPU. Within 20 s the fleet answered 1% of its load, and it stayed there.
The issuers' hosts took 170,000 packets a second, and 1.27 million questions ended `unavailable` after 30 s. A run with a break of the ledger ended the same way, with issuers at 1.3 GB that missed their ledger's replies.

No workload had ever made the issuers the bottleneck. `empty-wallets.json` does: no phone has a token, and the issuers are stopped for 27 ms in each 30.

There were three causes, and the last was in the drill.

1. **An issuer refused only after the handshake.** Its gate judged requests, and its listener took every connection, also from phones that had left. A handshake, with its HTTP, is a good part of a whole visit's cost. So refusals took the CPU that the gate freed, and the gate answered by admitting less.
2. **A phone's load did not fall.** Three resets ended a visit, but its question came back for three more after 1 to 2 s, for 27 s.
3. **Light phones did not visit as the client does.** They sent one request with a limit of 5 s, and took even a 503 for an outage. So they never obeyed a wait or a final refusal, and ended `unavailable`. That explains the error's name on the real hosts, and may have deepened that collapse. It did not cause it: with the client's own visits the old issuer collapses too, as the table shows.

## The cure

An issuer now has the relay's listener, which moved to `server/door`. It asks the same gate before the handshake, and a connection that passes has paid for its first request. A refusal is an accept, three queries and a close. A phone that left while it was queued gets no handshake.

A reset names no wait, so the phone must choose one.

| Option | |
|---|---|
| Come back after each visit, with a doubling wait | Up to 24 connections for a refused question, and its user waits 30 s for the refusal. Kept only for a question whose seat is drawn, which no server may end |
| **Three resets are final, as at relays** | Chosen. 3 connections, and no handshake |
| Two resets | Not built. With a zone's balancers resetting, one question in nine would meet two of them |
| A TLS alert that means "wait", and a reset that means "give up" | Not built. It would let a whole burst wait, but released phones take an alert for a lost signal |
| **While the gate's book is open, a fifth of the rate gets handshakes and a wait** | Chosen, since the relay has that bucket already. A small burst then costs only time |

**The trade.** A relay books a large burst, and an issuer does not: in a burst of over a tenth or so, most of the excess fails at once with `busy`. It touches only phones with empty wallets.

## Figures

These are from four cores of a busy guest, with the phones on the same cores. Both sides have the new light phones. Each cell has the second and third 5 s of its step.

| Answers a second | At capacity | Twice | Three times | Failures from 5 s after the load falls | Issuers' CPU an answer |
|---|---|---|---|---|---|
| Before | 289, 297 | 113, 73 | 45, 29 | 0.8%, and the median wait is still 11 s | 3.9 ms |
| Now | 291, 291 | 376, 370 | 352, 395 | None | 1.9 ms |
| Again, on a busier guest | 308, 285 | 308, 301 | 306, 307 | None | 2.1 ms |
| Now, with no IFMA and all three issuers on one core, never stopped | 321, 335 | 322, 337 | 297, 311 | None | 3.2 ms |
| Again | 337, 319 | 315, 321 | 313, 326 | None | 3.3 ms |

In the first run the generator shed 6,271 questions, so the old issuer met less than three times its capacity. One more run of each side on one core is left out: the guest's load was 600, and their generators shed a third. The issuer's change and the phone's were not played apart.

Before, the p99 of refusals was 19.7 s. On one core, from the overload's tenth second, it is now 0.2 to 0.5 s. Until then it is about 2 s, since some questions are asked to wait.
Real clients at first showed 2.3 s throughout. The likely cause is their kept connections: a final 503 was followed by two resets, and the last reset's 1 s replaced it. A reset after a final refusal is now final, and that tail is gone.
**The workload still fails its row of 1 s,** with 2.4 and 3.8 s. That row includes some of the first ten seconds, and issuers that stand still nine tenths of the time take about 1 s over three connections.

| Requests of one real client, on a simulated clock | Before | Now |
|---|---|---|
| Every issuer resets | Until it fails, after 26 s | 3, and it fails at once |
| The same, for a first question, whose seat is drawn | 54 | 24 |
| Every issuer asks for a wait of 1 s | 30 | 12 |

## What is not cured: a network that drops packets unseen

An issuer can refuse only what it knows of. In a namespace, `nft` dropped all but 450 packets a second on their way to the issuers, which carries about 83 visits. The issuers were idle, so no gate closed.

| Load | Answers a second | Packets offered a second |
|---|---|---|
| 1.2 times, for 25 s | 79 to 86. None failed | 2,300 |
| Twice, for 20 s | 88, falling to 65 | 6,000 |
| Then three times, for 20 s | 47 to 52 | 13,000 |

The refused ended `unavailable` at their deadlines, and the backlog took 30 s to go. Seven packets in ten were SYNs, about 40 for each question: a phone's hedges slow down, but the kernel repeats each one that stays open.
Closing all but two unconnected dials might halve that. It was not tried. On the real hosts the tunnel took the issuers' own cores, which their gates do see.

## Is the drill's pool a fair stand-in for wallets?

- **It runs dry far sooner.** It holds 2 s of load, and a real wallet at least four questions, which is hours. Issuers that are 10% short would fail real users only after a long time. It stays so, since it finds such faults in a minute.
- **Once dry, it is kinder.** A dry phone's batch of eight feeds seven other phones. After a real break each phone would buy its own, which `empty_share` now plays.
- Its refills rest for 5 s after a refusal, and a wallet's for over 30. They now take a reset for a refusal, as wallets do.
- A buyer could lose its whole batch to other phones before it took one. It now keeps its first token.
- A light phone's `Prepare` visits no issuer. A real one may add three connections.
