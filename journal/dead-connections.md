# Connections that a firewall has dropped

## The problem

A firewall that loses its state drops every open connection's packets, and passes new ones. Open answers then froze for 7 s, which is close to the 8 s for which a node waits for a reader.

Each wait was there for a reason. A spender keeps a silent replica's link for 6 s if a spend hangs on it, since the disk may only be slow. A gateway that hears datagrams and no pongs takes that for its own queue, and waits up to 6 s more.
And it does not ping a link whose node sends datagrams. Shorter waits would break answers in a pause.

## Options

| Option | Verdict |
|---|---|
| Shorter patience, or `TCP_USER_TIMEOUT` | Not built. Neither tells a dead connection from a queue, and closing sound links in a queue is what [collapsed a fleet](own-queue.md) |
| Dial a second link, and take whichever answers | Not built. Every pause of a peer would cost handshakes, and seats and relays would each need two links |
| **Open a bare TCP connection, and close the link if that overtakes it** | Ships. It is evidence, and needs nothing of the peer, so it works against released servers |

A paused peer's kernel acknowledges. A cut or a queue holds the new SYN up as long as the old bytes. Only a connection that is dead by itself is overtaken, and still unacknowledged after its next retransmission.
A fair queue can let a new flow pass an old one, so a gateway that has measured a lag makes no check. Each silence gets one check, so a cut that ends later closes nothing.

## Measurements

The fleet's simulation, with 15 open answers and 15 new questions from phones 60 ms away. The figure is the longest that any user waited.

| | Runs | Usual, s | Worst, s |
|---|---|---|---|
| The check after 250 ms, with 450 for the retransmission | 16 | 1.7 | 2.01 |
| 200 and 350 | 20 | 1.55 | 1.98 |
| The same, counted from the fault, with a spender that probes after 300 ms and dials again at once | 36 | 1.5 | 2.25 |
| A stalled ledger makes a deaf gateway ping all nodes, and spenders probe after 200 ms | 63 | 1.48 | 2.58, and otherwise 1.63 |
| An earlier roll call does not put that one off: **ships** | 140 | 1.46 | 1.66 |

Links are back after about a second. The rest is the phones' own pause between tries, and their trips.

With real processes in network namespaces, and a firewall that passed only new connections, 99% of answers had no gap over 1.34 s, and 99% of first words came within 0.84 s. None of 689 questions failed, in one run. `3c689641` had 7 s and 5.6.

## Wrong guesses

- That a gateway could ping one streaming link whenever it heard no link. A lone answer then cost three pings a second, where a test holds it to none.
- That a relay's unacknowledged chunks are the sign to look for. They were, but only on gateways with open answers. An idle one found its dead links at the next question, 0.6 s later. The ledger's probes serve both.
- That the simulated network was ready for this. Its dials passed its queues by, so every queue looked like a firewall. They now wait their turn.

The calls to the log are HTTP, and still wait for their own timeouts. No answer needs them for those seconds.

## A survey took the firewall for a queue

A roll call of all links was made to open a survey of the lag, since a sudden queue had cost live nodes their links. Its author repeated the tests of queues. The firewall's story still passed, and only its logged times showed the cost.

Datagrams pass such a firewall, so the open survey gave every dead link patience. In a trace, gateways sent resumes into those links until the check closed them, at 0.9 s. Before, they had given them up at 0.55 s. The spread of the cuts and the phone's pause came on top.

| | Runs | Median, s | Over 1.8 s | Worst, s (the limit is 2) |
|---|---|---|---|---|
| No survey at a roll call | 67 | 1.54 | 2 | **2.30**, a failure that was not traced |
| A survey | 105 | 1.64 | 26 | 1.998 |
| A survey, whose patience a link loses if no link is heard and its check connects within 100 ms: **ships** | 280 | 1.53 | 0 | 1.643 |

In a queue the check's connection waits too. A draft with the same rule passed 321 more runs of this story, and 1,543 of 1,543 of the long queue's.
Going back would have failed that one in 8 runs of 221. Opening surveys only among many links would have passed both tests, and left real fleets slow.

A node that is over 100 ms away still gets the survey's patience behind a firewall. The rule has been played only in the simulated network.
